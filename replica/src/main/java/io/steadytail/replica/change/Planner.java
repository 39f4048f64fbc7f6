package io.steadytail.replica.change;

import io.steadytail.core.Invariant;
import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Seen;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.change.Receipts.Receipt;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.Ballot.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.KeyCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rules that turn two promises and a batch into a {@link Plan}. It has no side effects. */
final class Planner {
  /** No plain write has a lower writer, so none ranks between the floor and the result (C9). */
  private static final long LOWEST_WRITER = Long.MIN_VALUE;

  private final Opening opening;
  private final Eras eras;
  private final int era;
  private final long nowMillis;
  private final @Nullable KeyRecord record;
  private final Item item;

  /**
   * What a round knew before its prepare. Only that may make a base expired (C8), and only requests
   * from before it are sure to find every write that preceded them (C4).
   *
   * @param knownExpiry the newest expiry tombstone, or {@link Version#ABSENT}
   */
  record Opening(
      byte[] key,
      Ballot ballot,
      List<Request.Change> batch,
      long agreedMillis,
      Version knownExpiry) {}

  Planner(Opening opening, Body.Promise one, Body.Promise other) {
    Invariant.check(one.stamp().combinesWith(other.stamp()), "promises combine");
    this.opening = opening;
    this.eras = one.eras().inheriting(other.eras());
    this.era = Math.min(one.stamp().era(), other.stamp().era());
    this.nowMillis = Math.max(one.nowMillis(), other.nowMillis());
    KeyCopy a = one.copy();
    KeyCopy b = other.copy();
    Item higher = (a.rank().isAtLeast(b.rank()) ? a : b).record();
    Item newer = (a.version().isAtLeast(b.version()) ? a : b).item();
    this.record = higher == null ? null : KeyRecord.decode(higher);
    this.item = newer == null ? Item.tombstone(opening.key(), Version.ABSENT) : newer;
    Invariant.check(
        record == null || !record.ballot().isAtLeast(opening.ballot()),
        "a promise is for a ballot above the record's");
  }

  Plan plan(int mostReceipts) {
    if (opening.batch().isEmpty() && record == null) {
      return new Plan.Refuse();
    }
    if (opening.batch().isEmpty() && record != null && record.bounds().isClosedBy(item.version())) {
      // Nothing is left to decide, so this only copies what the promises showed.
      return new Plan.Steps(List.of(commit(item, record)), List.of());
    }
    Item base = base();
    Version version = base.version();
    boolean expired =
        (base.expiresAtMillis() != Item.NEVER && base.expiresAtMillis() <= opening.agreedMillis())
            || version.expired().equals(opening.knownExpiry());
    if (version.isExpiry() && !expired) {
      return new Plan.PrepareAgain(version);
    }
    Content found = expired ? Content.ABSENT : Content.of(base.value(), base.expiresAtMillis());
    if (isTooLarge(found) || (version.equals(Version.ABSENT) && !eras.hasSettledItsPurges())) {
      return new Plan.Refuse();
    }
    return propose(base, found, mostReceipts);
  }

  private Item base() {
    if (record == null || item.version().isAtLeast(record.item().version())) {
      return item;
    }
    Invariant.check(!record.stage().isSpent(), "a spent record's item has been reached");
    return record.item();
  }

  private Plan propose(Item base, Content found, int mostReceipts) {
    List<Body.Step> steps = new ArrayList<>();
    Receipts earlier = record == null ? new Receipts() : record.receipts();
    Version pin = record == null ? Version.ABSENT : record.pin();
    if (found.expires()) {
      pin = base.version();
      steps.add(accept(new KeyRecord(opening.ballot(), Stage.PIN, base, pin, earlier)));
    }
    Batch batch = new Batch(base.version(), found, earlier.copy());
    List<Optional<Seen>> answers = opening.batch().stream().map(batch::apply).toList();
    batch.receipts.trim(mostReceipts, batch.result);
    batch.receipts.shedValues(batch.result, nowMillis);
    Item result =
        new Item(
            opening.key(), batch.result, batch.content.expiresAtMillis(), batch.content.value());
    var proposal = new KeyRecord(opening.ballot(), Stage.PROPOSAL, result, pin, batch.receipts);
    steps.add(accept(proposal));
    steps.add(commit(result, proposal));
    return new Plan.Steps(steps, answers);
  }

  private Body.Step accept(KeyRecord proposed) {
    return new Body.Accept(proposed.encode(), era, eras.settled());
  }

  private Body.Step commit(Item result, KeyRecord closed) {
    return new Body.Commit(new KeyCopy(result, closed.spent().encode()), era);
  }

  /**
   * No plain write can rank between a base and this (C2, C9). A tombstone that others may have
   * purged counts as absent, or the result would look as old as the key that it ended (R11).
   */
  private Version after(Version base, Content found) {
    return !found.exists() && base.counter() <= eras.settled()
        ? new Version(eras.settled() + 1, LOWEST_WRITER, 2)
        : new Version(base.counter(), base.writer(), base.expired().step() + 1);
  }

  private static boolean isTooLarge(Content content) {
    return content.valueBytes() > Limits.MAX_CHANGED_VALUE_BYTES;
  }

  /** Applies requests one after another. */
  private final class Batch {
    private final Version base;
    private final Version result;
    private final Receipts receipts;
    private Content content;
    private boolean changed;

    Batch(Version base, Content found, Receipts receipts) {
      this.base = base;
      this.result = after(base, found);
      this.receipts = receipts;
      this.content = found;
    }

    Optional<Seen> apply(Request.Change request) {
      Receipt last = receipts.of(request.coordinator());
      if (last != null && last.number() >= request.number()) {
        return last.number() == request.number() ? Optional.of(last.seen()) : Optional.empty();
      }
      if (receipts.mayHaveForgotten(request.mark()) || !eras.admits(request.era())) {
        return Optional.empty();
      }
      Content next = Commands.apply(request.commands(), content, nowMillis).result();
      Invariant.check(!isTooLarge(next), "commands keep a value within the limit");
      boolean isMark = !changed && content.exists() && base.equals(request.mark());
      Seen seen = Seen.of(request.commands(), content, nowMillis, isMark);
      receipts.add(
          request.coordinator(),
          new Receipt(request.number(), result, seen.forReceiptOf(request.commands())));
      changed |= !next.equals(content);
      content = next;
      return Optional.of(seen);
    }
  }
}
