package io.steadytail.client.tail;

import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Request.Release;
import java.util.ArrayDeque;

/**
 * Gets releases to one shard, though its link may be down, full or about to break. One that is lost
 * can hold up a key's conditional writes for as long as a node is away.
 *
 * <p>A release has no reply, so the reply to any later call stands for one.
 */
final class Releases {
  /** The oldest matter most: no reservation is made on a link that takes nothing. */
  private static final int MOST = 4096;

  private record Sent(Release release, long nextCall) {}

  private final ArrayDeque<Release> unsent = new ArrayDeque<>(0);
  private final ArrayDeque<Sent> unconfirmed = new ArrayDeque<>(0);

  void add(Release release) {
    if (unsent.size() < MOST) {
      unsent.addLast(release);
    }
  }

  void send(Link link, long nextCall) {
    while (!unsent.isEmpty() && link.send(unsent.getFirst())) {
      Release release = unsent.removeFirst();
      if (unconfirmed.size() < MOST) {
        unconfirmed.addLast(new Sent(release, nextCall));
      }
    }
  }

  void onReply(long call) {
    while (!unconfirmed.isEmpty() && call - unconfirmed.getFirst().nextCall() >= 0) {
      unconfirmed.removeFirst();
    }
  }

  void onLinkLost() {
    while (!unconfirmed.isEmpty()) {
      unsent.addFirst(unconfirmed.removeLast().release());
    }
  }
}
