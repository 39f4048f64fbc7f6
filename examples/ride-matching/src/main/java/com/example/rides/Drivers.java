package com.example.rides;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.Expiry;
import io.steadytail.client.SteadytailClient;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Where drivers are now.
 *
 * <p>It only suggests a driver. Two riders may get the same suggestion, because the store has no
 * conditional writes. Something else, such as the driver's acceptance, must decide between them.
 */
public final class Drivers {
  private final SteadytailClient store;
  private final SteadytailClient lookups;
  private final Expiry freshness;

  /**
   * @param freshness how long a driver who stops reporting is still suggested
   * @param lookupBudget how long a rider's request may wait for the store
   */
  public Drivers(SteadytailClient store, Duration freshness, Duration lookupBudget) {
    this.store = store;
    this.lookups = store.withTimeout(lookupBudget);
    this.freshness = Expiry.after(freshness);
  }

  /** A failed report needs no retry: the next one replaces it. */
  public CompletableFuture<Void> report(String driver, Position position) {
    return store.putAsync(key(driver), position.encode(), freshness);
  }

  /** Once this returns, no lookup finds the driver until the next report. */
  public void signOff(String driver) {
    store.delete(key(driver));
  }

  /** Reads all the candidates at once, and returns the nearest that is working. */
  public Optional<String> nearest(Position rider, List<String> candidates) {
    List<byte[]> positions = lookups.getAll(candidates.stream().map(Drivers::key).toList());
    return IntStream.range(0, candidates.size())
        .filter(i -> positions.get(i) != null)
        .boxed()
        .min(Comparator.comparingDouble(i -> Position.decode(positions.get(i)).metresTo(rider)))
        .map(candidates::get);
  }

  private static byte[] key(String driver) {
    return ("driver/" + driver).getBytes(UTF_8);
  }
}
