package io.steadytail.replica.catchup;

import io.steadytail.core.pace.Work;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.Standing;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Spares routine repair its listing when a peer holds just what we do, as it nearly always does.
 *
 * <p>If the peer's fingerprint at its head is one that this copy has had, we durably hold all that
 * it held there, which is what a cursor says. See {@code journal/routine-repair.md}.
 */
final class Comparison {
  /** A write in flight makes them differ for about as long as a commit takes. */
  private static final int TRIES = 3;

  private static final long RETRY_NANOS = 2_000_000;

  private final Partition partition;
  private final int source;
  private final BooleanSupplier wanted;
  private final Runnable differs;
  private final Consumer<@Nullable Standing> done;
  private int tries;
  private long ownWhenAsked;

  /**
   * @param differs runs in place of {@code done}, if only a listing can tell
   * @param done as for a {@link Pull}
   */
  Comparison(
      Partition partition,
      int source,
      BooleanSupplier wanted,
      Runnable differs,
      Consumer<@Nullable Standing> done) {
    this.partition = partition;
    this.source = source;
    this.wanted = wanted;
    this.differs = differs;
    this.done = done;
  }

  void start() {
    tries++;
    ownWhenAsked = partition.fingerprint();
    partition.call(
        source,
        new Body.ListChanges(
            partition.state.cursorInto(source).position(), Work.REPAIR, Body.Purpose.COMPARE),
        this::onAnswer);
  }

  private void onAnswer(@Nullable Exchange answer) {
    if (answer == null
        || !wanted.getAsBoolean()
        || !(answer.body() instanceof Body.Summary summary)
        || partition.missedPurge(answer.standing())) {
      done.accept(null);
    } else if (summary.fingerprint() == ownWhenAsked
        || summary.fingerprint() == partition.fingerprint()) {
      partition.state.advanceCursor(source, summary.head(), answer.standing());
      partition.starvedOf.remove(source);
      done.accept(answer.standing());
    } else if (tries < TRIES) {
      partition.shard.loop().schedule(RETRY_NANOS, this::start);
    } else {
      differs.run();
    }
  }
}
