package io.steadytail.client.tail;

import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Request.Release;
import java.util.ArrayDeque;

/**
 * Gets releases to one shard, though its link may be down, full or about to break. One that is lost
 * can hold up a key's conditional writes for as long as a node is away.
 *
 * <p>A release has no reply, and a datagram may pass it on a stream that has broken. So it is kept
 * until a call is answered that was made so much later that the link would have noticed.
 */
final class Releases {
  /** The oldest matter most: no reservation is made on a link that takes nothing. */
  private static final int MOST = 4096;

  /** A link that has sent something finds out within two seconds that its stream has broken. */
  private static final long BREAK_NOTICED_NANOS = 5_000_000_000L;

  private record Sent(long nanos, Release release) {}

  private final Loop loop;
  private final ArrayDeque<Release> unsent = new ArrayDeque<>(0);
  private final ArrayDeque<Sent> unconfirmed = new ArrayDeque<>(0);

  Releases(Loop loop) {
    this.loop = loop;
  }

  void add(Release release) {
    if (unsent.size() < MOST) {
      unsent.addLast(release);
    }
  }

  void send(Link link) {
    while (!unsent.isEmpty() && link.send(unsent.getFirst())) {
      Release release = unsent.removeFirst();
      if (unconfirmed.size() < MOST) {
        unconfirmed.addLast(new Sent(loop.nowNanos(), release));
      }
    }
  }

  void onAnswered(Call call) {
    while (!unconfirmed.isEmpty()
        && call.sentNanos - unconfirmed.getFirst().nanos() >= BREAK_NOTICED_NANOS) {
      unconfirmed.removeFirst();
    }
  }

  void onLinkLost() {
    unconfirmed.forEach(sent -> add(sent.release()));
    unconfirmed.clear();
  }
}
