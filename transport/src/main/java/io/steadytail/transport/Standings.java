package io.steadytail.transport;

import io.netty.channel.Channel;
import io.steadytail.core.Loop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Closes native connections whose user or certificate is no longer trusted, and with a trunk its
 * datagrams. A listener has one for those that it accepted, and each loop for those that it
 * dialled.
 */
final class Standings {
  private static final long SWEEP_NANOS = 250_000_000;

  /** After a change of authority every peer dials again, and they should not all do so at once. */
  private static final int SWEEPS_TO_CLOSE_ALL = 12;

  private final Loop loop;
  private final Map<Channel, BooleanSupplier> standings = new LinkedHashMap<>();

  /** The most that have waited to be closed at once, since none did. It sets the pace. */
  private int mostDue;

  Standings(Loop loop) {
    this.loop = loop;
  }

  void watch(Channel channel, BooleanSupplier standing) {
    if (standings.isEmpty()) {
      loop.schedule(SWEEP_NANOS, this::sweep);
    }
    standings.put(channel, standing);
  }

  private void sweep() {
    standings.keySet().removeIf(channel -> !channel.isOpen());
    List<Channel> due =
        standings.entrySet().stream()
            .filter(each -> !each.getValue().getAsBoolean())
            .map(Map.Entry::getKey)
            .toList();
    mostDue = due.isEmpty() ? 0 : Math.max(mostDue, due.size());
    due.stream().limit(Math.ceilDiv(mostDue, SWEEPS_TO_CLOSE_ALL)).forEach(Sockets::cut);
    if (!standings.isEmpty()) {
      loop.schedule(SWEEP_NANOS, this::sweep);
    }
  }
}
