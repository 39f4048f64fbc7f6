package io.steadytail.replica.catchup;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.Position;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.Standing;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A partition in a {@link Convoy}.
 *
 * <p>Invariant: its pages are finished in order, and none after one that failed. So the cursor
 * passes nothing that was left out.
 */
final class Rider {
  final Partition partition;
  final Work work;

  /** Where its next page starts, which is up to two pages past its cursor. */
  Position listedTo;

  boolean isListedToHead;

  private final int source;
  private final List<Integer> lenders;
  private final BooleanSupplier wanted;
  private final Consumer<Boolean> done;
  private boolean hasProgressed;
  private boolean hasLeft;

  Rider(
      Partition partition,
      Work work,
      int source,
      List<Integer> lenders,
      BooleanSupplier wanted,
      Consumer<Boolean> done) {
    this.partition = partition;
    this.work = work;
    this.source = source;
    this.lenders = lenders;
    this.wanted = wanted;
    this.done = done;
    listedTo = partition.state.cursorInto(source).position();
  }

  /** One whose catch-up has started over leaves as it is asked. */
  boolean isAboard() {
    if (!wanted.getAsBoolean()) {
      leave(false);
    }
    return !hasLeft;
  }

  void call(Body body, Consumer<@Nullable Exchange> answered) {
    partition.call(source, body, answered);
  }

  /** Has a {@link Pull} fetch what was not shipped, and move the cursor. */
  void finishPage(Standing shown, Body.Listing rest, boolean atHead, Runnable then) {
    Consumer<@Nullable Standing> ended =
        passed -> {
          hasProgressed |= passed != null;
          if (passed == null) {
            fail();
          } else if (atHead) {
            leave(false);
          }
          then.run();
        };
    new Pull(partition, source, work, null, false, this::isAboard, ended)
        .takeOnePage(shown, rest, lenders);
  }

  void fail() {
    leave(hasProgressed);
  }

  void leave(boolean rejoins) {
    if (!hasLeft) {
      hasLeft = true;
      partition.shard.loop().execute(() -> done.accept(rejoins));
    }
  }
}
