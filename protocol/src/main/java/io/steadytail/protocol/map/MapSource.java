package io.steadytail.protocol.map;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One loop's view of the map. It is called, and calls back, on that loop. */
public interface MapSource {
  /** Null until the first map arrives. Versions only rise, but may skip. */
  @Nullable ClusterMap current();

  /** Hears of the current map within this call, if there is one, and then of each newer one. */
  void subscribe(Consumer<ClusterMap> subscriber);

  /** Hints that a newer map may exist. It is cheap enough to call for every request. */
  void suspectStale();
}
