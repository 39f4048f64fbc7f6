package io.steadytail.replica.serve;

import io.steadytail.core.ByteQueue;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.partition.ShardContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Holds reads of large values back until their links have room for the replies. A waiter holds no
 * value, and is looked up afresh. Links take turns, so a slow reader delays only itself.
 */
final class ReplyLine {
  private static final long LOOK_AGAIN_NANOS = 1_000_000;

  private final ShardContext shard;
  private final Holdups holdups;
  private final Map<Link, ByteQueue<Waiter>> waiting = new LinkedHashMap<>();
  private boolean lookDue;
  private boolean serving;

  private record Waiter(int valueBytes, long deadlineNanos, Runnable then) {}

  ReplyLine(ShardContext shard, Holdups holdups) {
    this.shard = shard;
    this.holdups = holdups;
  }

  /** Whether a read may go on to a value, when so many bytes of others are on their way. */
  boolean admits(Link link, int valueBytes, long comingBytes) {
    return valueBytes < Bulky.LARGE_BYTES
        || link.isLocal()
        || ((serving || waiting.isEmpty()) && link.hasRoomFor(valueBytes + comingBytes));
  }

  /** Runs {@code lookUp} once there may be room, or says "busy" if that is too late. */
  void await(Link link, Request.Read read, int valueBytes, long arrivedNanos, Runnable lookUp) {
    long deadlineNanos = arrivedNanos + read.budgetMicros() * 1000L;
    if (shard.now() - deadlineNanos >= 0 || !link.isUp()) {
      Holdups.decline(link, read.id(), Reason.BUSY);
    } else {
      holdups.awaitTurn(
          link, read.id(), then -> join(link, new Waiter(valueBytes, deadlineNanos, then)), lookUp);
    }
  }

  private void join(Link link, Waiter waiter) {
    waiting
        .computeIfAbsent(
            link, _ -> new ByteQueue<>(bytes -> !link.isUp() || link.hasRoomFor(bytes)))
        .join(waiter, waiter.valueBytes);
    lookLater();
  }

  private void lookLater() {
    if (!lookDue && !waiting.isEmpty()) {
      lookDue = true;
      shard.loop().schedule(LOOK_AGAIN_NANOS, this::look);
    }
  }

  private void look() {
    long now = shard.now();
    serving = true;
    for (Link link : List.copyOf(waiting.keySet())) {
      ByteQueue<Waiter> line = Objects.requireNonNull(waiting.get(link));
      Waiter first = Objects.requireNonNull(line.first());
      if (now - first.deadlineNanos >= 0 ? line.leave(first) : line.admitOne() != null) {
        waiting.remove(link);
        if (!line.isEmpty()) {
          waiting.put(link, line);
        }
        first.then.run();
      }
    }
    serving = false;
    lookDue = false;
    lookLater();
  }
}
