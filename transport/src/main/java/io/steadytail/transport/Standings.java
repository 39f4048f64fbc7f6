package io.steadytail.transport;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Closes native connections whose user or authority has been withdrawn, and with a trunk its
 * datagrams. It lives on the listener's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing can't fail in a way that matters.
final class Standings {
  private static final long SWEEP_NANOS = 250_000_000;

  /** After a change of authority every peer dials again, and they should not all do so at once. */
  private static final int SWEEPS_TO_CLOSE_ALL = 12;

  private final NettyLoop loop;
  private final Map<Channel, BooleanSupplier> standings = new LinkedHashMap<>();

  Standings(NettyLoop loop) {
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
    standings.entrySet().stream()
        .filter(each -> !each.getValue().getAsBoolean())
        .limit(1 + standings.size() / SWEEPS_TO_CLOSE_ALL)
        .forEach(each -> each.getKey().close());
    if (!standings.isEmpty()) {
      loop.schedule(SWEEP_NANOS, this::sweep);
    }
  }
}
