package com.example.rides;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.Expiry;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.UncertainException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Where drivers are now, and which ride each has. A driver has at most one at a time. */
public final class Drivers {
  /** A driver whose ride is never finished is free again after this. */
  private static final Expiry LONGEST_RIDE = Expiry.after(Duration.ofHours(4));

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

  /** The nearest candidate that is working, free or not. */
  public Optional<String> nearest(Position rider, List<String> candidates) {
    return byDistance(rider, candidates).stream().findFirst();
  }

  /**
   * Gives a ride the nearest candidate that is working and free.
   *
   * @param ride an id that no other ride has
   */
  public Optional<String> assign(String ride, Position rider, List<String> candidates) {
    for (String driver : byDistance(rider, candidates)) {
      if (claim(driver, ride.getBytes(UTF_8))) {
        return Optional.of(driver);
      }
    }
    return Optional.empty();
  }

  /** Frees the driver, unless another ride has them by now. Repeating it is harmless. */
  public void finish(String ride, String driver) {
    store.compareAndDelete(rideKey(driver), ride.getBytes(UTF_8));
  }

  /** A claim with no known outcome is made again. The ride's id shows whether the first one won. */
  private boolean claim(String driver, byte[] ride) {
    byte[] key = rideKey(driver);
    try {
      return store.putIfAbsent(key, ride, LONGEST_RIDE);
    } catch (UncertainException unknown) {
      return store.putIfAbsent(key, ride, LONGEST_RIDE) || Arrays.equals(store.get(key), ride);
    }
  }

  /** Reads all the candidates at once. */
  private List<String> byDistance(Position rider, List<String> candidates) {
    List<byte[]> positions = lookups.getAll(candidates.stream().map(Drivers::key).toList());
    return IntStream.range(0, candidates.size())
        .filter(i -> positions.get(i) != null)
        .boxed()
        .sorted(Comparator.comparingDouble(i -> Position.decode(positions.get(i)).metresTo(rider)))
        .map(candidates::get)
        .toList();
  }

  private static byte[] rideKey(String driver) {
    return ("ride-of/" + driver).getBytes(UTF_8);
  }

  private static byte[] key(String driver) {
    return ("driver/" + driver).getBytes(UTF_8);
  }
}
