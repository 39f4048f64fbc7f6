package io.steadytail.replica.peer;

import io.steadytail.core.Version;
import io.steadytail.protocol.quorum.Time;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a slot's home and its peers say to each other. */
public sealed interface ChainMessage {
  /** From the home. */
  sealed interface Call extends ChainMessage {
    int slot();
  }

  /**
   * What a new entry's result for one key was worked out from (S3).
   *
   * @param pastBar whether a second has already said what it knew, so that reservations don't count
   * @param mortal whether it has an expiry or is one of a transaction's, so that any newer version
   *     counts even then
   * @param liveUntilMillis the expiry that was taken not to have come, or zero
   * @param nowMillis the most that the second's clock may show, for the time that commands went by
   *     not to be behind, or zero if there is nothing to compare
   * @param record the rank of the key's record, if that had to show that no round ran a request
   */
  record Base(
      byte[] key,
      Version version,
      boolean pastBar,
      boolean mortal,
      long liveUntilMillis,
      long nowMillis,
      @Nullable Version record) {}

  /**
   * @param adopts the ballot of the intent that it offers again, unchanged and unchecked
   * @param fence the home's stamp, which unlike a ballot shows a seal too
   * @param gate the generation of the home's gate (R16)
   * @param flush the last {@link Flushed} of the receiver that the home knew of as it drafted
   * @param settled the floor above which its results on absent keys rank (C9)
   * @param records for a slot's first entry, the sum of the home's records (S14)
   * @param pulled null unless records still matter to the entry
   */
  record Offer(
      Intent intent,
      @Nullable Ballot adopts,
      long fence,
      long gate,
      long flush,
      long settled,
      long records,
      @Nullable Pulled pulled,
      List<Base> bases)
      implements Call {
    @Override
    public int slot() {
      return intent.entry().slot();
    }

    /** The copy for one peer. */
    public Offer with(long itsFlush, @Nullable Pulled itsPulled) {
      return new Offer(intent, adopts, fence, gate, itsFlush, settled, records, itsPulled, bases);
    }
  }

  /**
   * Shows that home and second have had each other's records, though one may have purged some.
   *
   * @param lastRecord the home's have no higher sequence number
   * @param cursor how far the home has pulled the second's log
   */
  record Pulled(long lastRecord, long cursor) {}

  /**
   * Answered by {@link Holds}. If the entries leave a gap, and the sender has no others, they are
   * left out, and the receiver pulls.
   *
   * @param seconded in place of the entry at {@code upTo}, the ballot under which the receiver has
   *     it
   */
  record Decided(
      int slot, List<ChainEntry> entries, @Nullable Ballot seconded, long upTo, long fence)
      implements Call {}

  /**
   * From a home that has lost to a rival. The answer says nothing.
   *
   * @param tryNanos about what its next draft and offer will take
   */
  record AskTurn(int slot, long waitedNanos, long tryNanos) implements Call {}

  /** The peer can't take part. It may have accepted an earlier copy of the offer. */
  record Abstains() implements ChainMessage {}

  /** Asks that new plain writes of these keys wait a moment, for a transaction. */
  record GiveWay(int slot, List<byte[]> keys, List<Long> awaited) implements Call {}

  /** The second remembers the offer. */
  record Seconded() implements ChainMessage {}

  /** The second refuses, since the home may not know what some round did (S14). */
  record OtherRecords() implements ChainMessage {}

  /** The second has listed its keys for a flush, and refuses drafts that may be older (S15). */
  record Flushed(long flush) implements ChainMessage {}

  record Outbid(long number) implements ChainMessage {}

  /** The second has an intent at that position, which must be offered first. */
  record Unfinished(Intent intent) implements ChainMessage {}

  /**
   * The second refuses some bases.
   *
   * @param known one for each base
   */
  record Objection(List<Known> known, Time time) implements ChainMessage {}

  /** What a second holds of a key, and the highest version that it holds or has reserved. */
  record Known(Version held, Version highest) {}

  /** Where a replica stands in the slot. As the answer to an offer, it is a refusal. */
  record Holds(long position, long durablePosition, long fence) implements ChainMessage {}
}
