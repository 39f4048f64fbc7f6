package io.steadytail.replica.chain;

import io.steadytail.core.Version;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.change.Waiting;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.Receipt;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A request at its home. */
final class Pending {
  /** No write has this counter, so such a mark can carry a birth in place of a version. */
  private static final long NO_COUNTER = 0;

  final Waiting waiting;
  final long arrivedNanos;

  /** What a second's clock has shown since it arrived, or null until one spoke (S16). */
  @Nullable Time secondsTime;

  /** The home has found no receipt of it, and has seen every entry since (S6). */
  boolean isKnownNew;

  /** Its number among its drafter's requests, and when it was last asked about (S2). */
  long arrival;

  Confirmations.@Nullable Asked asked;

  /** On the request's own key. */
  final Bar bar;

  /** The home's count of unclear offers when it first went into a draft, or -1. */
  private int unclearOffers = -1;

  Pending(Waiting waiting, long arrivedNanos) {
    this.waiting = waiting;
    this.arrivedNanos = arrivedNanos;
    bar = new Bar(wasReadFirst() ? request().mark() : null);
  }

  Request.Change request() {
    return waiting.request();
  }

  boolean wasReadFirst() {
    return !request().isUnread() && !hasBirth(request());
  }

  static boolean hasBirth(Request.Change request) {
    Version mark = request.mark();
    return !request.isUnread() && mark.counter() == NO_COUNTER && !mark.equals(Version.ABSENT);
  }

  /**
   * Gives an unread request a mark that no other copy has. Its coordinator confirms under one mark
   * only, and sends that with each repeat. So an unread copy needs no look at the receipts (S6).
   *
   * @param birth the next position, before which it can't be applied
   */
  void bear(long birth, int era) {
    if (request().isUnread()) {
      waiting.mark(new Version(NO_COUNTER, waiting.ticket(), birth), era);
    }
  }

  /** Why its home must not run it now on these keys, or null. */
  @Nullable Reason obstacle(Home home, List<byte[]> keys) {
    Partition partition = home.partition;
    if (!home.log().mayVote() || (!partition.isWhole() && lacksAny(partition, keys))) {
      return Reason.CATCHING_UP;
    } else if (!partition.isOpenTo(waiting.link())) {
      return Reason.READ_ONLY;
    }
    return waiting.isAwaited(partition.shard.now()) ? null : Reason.BUSY;
  }

  private static boolean lacksAny(Partition partition, List<byte[]> keys) {
    return keys.stream()
        .anyMatch(key -> partition.lacks(key, partition.shard.store().get(partition.id, key)));
  }

  void noteDrafted(Home home) {
    unclearOffers = unclearOffers < 0 ? home.unclearOffers() : unclearOffers;
  }

  /** Whether it was confirmed, but no second can have accepted it. Ask only between drafts. */
  boolean mayBeReleased(Home home) {
    return waiting.wasEverConfirmed()
        && (unclearOffers < 0 || unclearOffers == home.unclearOffers());
  }

  void decline(Home home, Reason reason) {
    waiting.decline(mayBeReleased(home) ? Reason.RELEASED : reason);
  }

  /** Whether the time can't be known, since a second's clock has disagreed with the home's. */
  boolean isTimeDisputed() {
    return secondsTime != null && !secondsTime.settled();
  }

  /** The time that its commands go by, or zero if they need none or it is not known. */
  long nowMillis(DraftTime clock, boolean isTimed) {
    return !isTimed || isTimeDisputed() ? 0 : clock.time.knownMillis();
  }

  Receipt receipt(KeptAnswers answers) {
    return new Receipt(request().coordinator(), request().number(), answers.encode());
  }

  /**
   * Returns true if it has been applied, and is answered from its receipt. Otherwise this settles
   * {@link #isKnownNew} (S6).
   */
  boolean isAnsweredBy(Home home, LongSupplier birth) {
    if (isKnownNew || request().isUnread()) {
      isKnownNew = true;
      return false;
    }
    long position = birth.getAsLong();
    if (home.answersFromReceipt(waiting, position)) {
      return true;
    }
    isKnownNew = !home.log().mayHaveLostReceipt(position);
    return false;
  }

  /**
   * Whether it must wait for the chain to reach its birth, which this then sees to. A crash may
   * have undone the entries before that, and no repeat would look for a receipt below it (S6).
   */
  boolean awaitsItsBirth(Home home) {
    boolean isEarly = hasBirth(request()) && request().mark().step() > home.log().position() + 1;
    if (isEarly) {
      home.close();
    }
    return isEarly;
  }

  /** For one with a birth: whether a lost disk may have taken its receipt (S17). */
  boolean predatesALoss(Eras eras) {
    return !request().isUnread() && Stamp.suggestsALoss(eras.admission(), request().era());
  }
}
