package io.steadytail.sim.cluster;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapSource;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hides the upgrade from a coordinator, which then reads before a change as release 0.5.0 does. */
final class MapsBeforeChains implements MapSource {
  private final MapSource real;
  private @Nullable ClusterMap last;
  private @Nullable ClusterMap shown;

  MapsBeforeChains(MapSource real) {
    this.real = real;
  }

  @Override
  public @Nullable ClusterMap current() {
    ClusterMap map = real.current();
    return map == null ? null : show(map);
  }

  @Override
  public void subscribe(Consumer<ClusterMap> subscriber) {
    real.subscribe(map -> subscriber.accept(show(map)));
  }

  @Override
  public void suspectStale() {
    real.suspectStale();
  }

  @SuppressWarnings("ReferenceEquality")
  private ClusterMap show(ClusterMap map) {
    if (shown == null || map != last) {
      last = map;
      shown = map.withHeader(map.header().withClusterVersion(Releases.PREVIOUS.newest()));
    }
    return shown;
  }
}
