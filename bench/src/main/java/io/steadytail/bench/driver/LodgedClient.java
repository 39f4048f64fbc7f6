package io.steadytail.bench.driver;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.Coordinator;
import io.steadytail.client.CoordinatorStats;
import io.steadytail.core.Preload;
import io.steadytail.protocol.map.MapCodec;
import io.steadytail.protocol.map.MapFollower;
import io.steadytail.protocol.quorum.QuorumCodec;
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The parts of a one-loop {@code SteadytailClient}, on a loop that others use too. Its links, map,
 * estimates and budgets are its own. Call it on that loop.
 *
 * <p>The loop's flushes are not spaced, since that would go by the calls of all its clients. A real
 * client's are not either, at a crowd's rates on a quick network.
 */
final class LodgedClient extends QuorumTarget {
  private final Coordinator coordinator;

  private LodgedClient(Coordinator coordinator, ClientSettings settings, boolean hashes) {
    super(coordinator, settings.timeout(), hashes);
    this.coordinator = coordinator;
  }

  /** Returns once the map has arrived. */
  static LodgedClient connect(NettyLoop loop, ClientSettings settings, boolean hashes) {
    Preload.forClient();
    var network =
        new NettyNetwork(
            loop,
            List.of(new QuorumCodec(), new MapCodec()),
            ClusterId.unknown(),
            settings.security());
    var maps = new MapFollower(loop, network, settings.seeds());
    var coordinator = new Coordinator(loop, network, maps, settings.coordinator());
    var mapped = new CompletableFuture<Boolean>();
    loop.execute(() -> maps.subscribe(_ -> mapped.complete(true)));
    long patienceMillis = settings.connectTimeout().toMillis();
    if (!mapped.completeOnTimeout(false, patienceMillis, TimeUnit.MILLISECONDS).join()) {
      throw new IllegalStateException(
          Objects.requireNonNullElse(network.lastRefusal(), "no cluster answered at the seeds"));
    }
    return new LodgedClient(coordinator, settings, hashes);
  }

  @Override
  CoordinatorStats stats() {
    return coordinator.stats();
  }

  @Override
  public void close() {
    coordinator.close();
  }
}
