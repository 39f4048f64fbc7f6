package io.steadytail.client.tail;

import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request.Release;
import java.util.ArrayDeque;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Gets releases to one shard, though its link may be down, full or about to break. One that is lost
 * can hold up a key's conditional writes for as long as a node is away.
 *
 * <p>A release has no reply, so the reply to any later call stands for one.
 */
final class Releases {
  /** The oldest matter most: no reservation is made on a link that takes nothing. */
  private static final int MOST = 4096;

  private record Watch(long call, boolean mayBeDeclined, Runnable ifLost) {}

  private final ArrayDeque<Release> unsent = new ArrayDeque<>(0);
  private final PriorityQueue<Watch> watches =
      new PriorityQueue<>(1, (one, other) -> Long.signum(one.call() - other.call()));

  void add(Release release) {
    if (unsent.size() < MOST) {
      unsent.addLast(release);
    }
  }

  void send(Link link, long nextCall) {
    while (!unsent.isEmpty() && link.send(unsent.getFirst())) {
      Release release = unsent.removeFirst();
      watch(new Watch(nextCall, false, () -> add(release)));
    }
  }

  void unlessTaken(long call, Runnable release) {
    watch(new Watch(call, true, release));
  }

  void hear(Reply reply) {
    while (!watches.isEmpty() && reply.id() - watches.element().call() >= 0) {
      Watch watch = watches.remove();
      if (watch.mayBeDeclined() && watch.call() == reply.id() && reply instanceof Reply.Declined) {
        watch.ifLost().run();
      }
    }
  }

  void onLinkLost() {
    List<Watch> lost = List.copyOf(watches);
    watches.clear();
    lost.forEach(watch -> watch.ifLost().run());
  }

  private void watch(Watch watch) {
    if (watches.size() < MOST) {
      watches.add(watch);
    }
  }
}
