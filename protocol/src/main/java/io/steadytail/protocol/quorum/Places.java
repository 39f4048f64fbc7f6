package io.steadytail.protocol.quorum;

import io.steadytail.protocol.net.Link;
import java.util.HashSet;
import java.util.Set;

/**
 * Shares the places in a shard's queue among the clients that it has lately heard from. No client
 * can know whether it is alone or one of a thousand.
 */
final class Places {
  /** So few operations are no overload, however slow the shard is. */
  private static final int IN_ALL = 256;

  /** With one, a quiet client's calls would wait through a stall one after another. */
  private static final int LEAST = 2;

  private static final long SPAN_NANOS = 1_000_000_000;

  private final Set<Link> clients = new HashSet<>();
  private int earlierClients;
  private long spanStartNanos;

  Places(long now) {
    spanStartNanos = now;
  }

  void askedBy(Link client, long now) {
    if (now - spanStartNanos >= SPAN_NANOS) {
      earlierClients = clients.size();
      clients.clear();
      spanStartNanos = now;
    }
    if (clients.size() < IN_ALL / LEAST) {
      clients.add(client);
    }
  }

  int ofEach() {
    return IN_ALL / Math.max(1, Math.max(earlierClients, clients.size()));
  }
}
