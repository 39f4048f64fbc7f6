package io.steadytail.protocol.quorum;

import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Unhurried;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** From a replica to a coordinator. */
public sealed interface Reply extends Message {
  long id();

  /**
   * What a replica durably holds for a key.
   *
   * @param valueBytes -1 if the key is absent or deleted
   * @param value present if it was asked for and there is one
   * @param floor the least counter that a write must exceed (R1, R8); zero unless a write asked
   * @param reserved a newer version that may be stored elsewhere, if a write asked, or else {@link
   *     Version#ABSENT}
   */
  record Held(
      long id,
      Stamp stamp,
      Version version,
      long expiresAtMillis,
      int valueBytes,
      byte @Nullable [] value,
      Role role,
      long floor,
      Version reserved,
      Time time,
      Load load,
      ValueType type)
      implements Reply, Stamped, Bulky {
    /** What the reply counts for (R3). */
    public enum Role {
      VOTER,
      /** It holds every write that was acknowledged under this stamp or before. */
      SEALED,
      /** The same, and it votes for its stopped partner too, which holds this version. */
      PROXY,
      /** No vote, and no word on the key: it is left out, and knows of no later stamp. */
      SECONDER
    }

    /** Of a string, or of no value. */
    public Held(
        long id,
        Stamp stamp,
        Version version,
        long expiresAtMillis,
        int valueBytes,
        byte @Nullable [] value,
        boolean sealed,
        long floor,
        Version reserved,
        Time time,
        Load load) {
      this(
          id,
          stamp,
          version,
          expiresAtMillis,
          valueBytes,
          value,
          sealed ? Role.SEALED : Role.VOTER,
          floor,
          reserved,
          time,
          load,
          ValueType.STRING);
    }

    public boolean sealed() {
      return role == Role.SEALED || role == Role.PROXY;
    }

    public boolean expires() {
      return valueBytes >= 0 && expiresAtMillis != Item.NEVER;
    }

    @Override
    public Held withValue(byte @Nullable [] whole) {
      return new Held(
          id,
          stamp,
          version,
          expiresAtMillis,
          valueBytes,
          whole,
          role,
          floor,
          reserved,
          time,
          load,
          type);
    }
  }

  /** Every later write through this replica learns of the version. */
  record Reserved(long id, Stamp stamp) implements Reply, Stamped {}

  /** The replica durably holds the written version, or a newer one. */
  record Stored(long id, Stamp stamp) implements Reply, Stamped, Unhurried {}

  /** The request has been applied, once, and two replicas durably hold its result or a newer. */
  record Changed(long id, KeptAnswers answers) implements Reply {}

  /**
   * A replica holds a {@link Request.Change}, whose final reply is still to come.
   *
   * @param ticket names the request in a {@link Request.Confirm}
   * @param question rises with each round that asks; zero unless it is {@link Stage#ASKING}
   * @param mark with {@code era}, what this replica's copy of the request goes by (C12)
   * @param value that round's answers, if they are too long for a receipt
   */
  record Pending(
      long id,
      long ticket,
      Stage stage,
      int question,
      Version mark,
      int era,
      byte @Nullable [] value)
      implements Reply, Bulky {
    /** They come this often while the replica gets on with the request. */
    public static final long GAP_NANOS = 20_000_000;

    /** What the request waits for. */
    public enum Stage {
      /** Other keys' rounds fill the shard. */
      QUEUED,
      WORKING,
      /** A round has its promises, and proposes the request only if it is confirmed now (C3). */
      ASKING
    }

    @Override
    public Pending withValue(byte[] whole) {
      return new Pending(id, ticket, stage, question, mark, era, whole);
    }
  }

  /** Every key, tombstones included, from the mark asked for up to {@code next}. */
  record Keys(long id, Stamp stamp, List<Listed> keys, ScanMark next) implements Reply, Stamped {
    public static final long END = 1L << 48;
  }

  /** One key of a scan. */
  record Listed(byte[] key, long place, Version version, State state, ValueType type) {
    /** Of a string, or of no value. */
    public Listed(byte[] key, long place, Version version, State state) {
      this(key, place, version, state, ValueType.STRING);
    }

    public ScanMark mark() {
      return new ScanMark(place, key);
    }

    /** What the replica can say of the key. */
    public enum State {
      GONE,
      LIVE,
      /** It may have expired or been renewed, or an unfinished write may yet create it. */
      UNSURE
    }
  }

  /**
   * @param item the replica's present version, whose value is a patch with some of its pages
   * @param next the cursor of the next part, or empty if the client now has all of that version
   */
  record Part(long id, Item item, byte[] next) implements Reply {
    public boolean isLast() {
      return next.length == 0;
    }

    @Override
    public boolean needsStream() {
      return true;
    }
  }

  /** No vote. A declined {@link Request.Write} may have been stored all the same. */
  record Declined(long id, Reason reason) implements Reply {}

  /** Why a replica gave no vote. */
  enum Reason {
    /** It is not a voter of this partition: the coordinator's map may be old. */
    NOT_VOTER,
    /** It can't vouch for any key of this partition yet (R4). */
    CATCHING_UP,
    /** It can't vouch for this key, or can't read its value. */
    ABSTAINS,
    BUSY,
    DISK_FULL,
    INDEX_FULL,
    /** The write is based on replies from too long ago (R1, R7, C6). Retrying it can't help. */
    OLD_ERA,
    /** The version is implausibly far above the key's. */
    BAD_VERSION,
    /** The link's rights don't allow it. */
    FORBIDDEN,
    /** The version was reserved under another fence, and must be reserved again (R1). */
    UNRESERVED,
    /**
     * The answer needs a later version than the link's, as for a kind of value that the client's
     * release lacks. This is sent in its place, so that nothing is misread.
     */
    TOO_OLD,
    /** The command is off until the cluster version rises. */
    NOT_UPGRADED,
    /** The partition's gate does not admit this writer (R16). */
    READ_ONLY,
    /**
     * The change was confirmed here, but no entry can apply this copy of it. Links below version 5
     * carry {@link #ABSTAINS} in its place.
     */
    RELEASED
  }
}
