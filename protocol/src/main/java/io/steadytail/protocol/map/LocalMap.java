package io.steadytail.protocol.map;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A map that is handed to a loop, so that many loops can share one {@link MapSource}. */
public final class LocalMap implements MapSource {
  private final List<Consumer<ClusterMap>> subscribers = new ArrayList<>();
  private final Runnable onSuspicion;
  private @Nullable ClusterMap current;

  public LocalMap() {
    this(() -> {});
  }

  public LocalMap(Runnable onSuspicion) {
    this.onSuspicion = onSuspicion;
  }

  /** Passes a map on to the subscribers, unless it is no newer than the last. */
  public void offer(ClusterMap map) {
    if (current == null || map.version() > current.version()) {
      current = map;
      List.copyOf(subscribers).forEach(subscriber -> subscriber.accept(map));
    }
  }

  @Override
  public @Nullable ClusterMap current() {
    return current;
  }

  @Override
  public void subscribe(Consumer<ClusterMap> subscriber) {
    subscribers.add(subscriber);
    if (current != null) {
      subscriber.accept(current);
    }
  }

  @Override
  public void suspectStale() {
    onSuspicion.run();
  }
}
