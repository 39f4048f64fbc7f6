package com.example.rides;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.Expiry;
import io.steadytail.client.Geo;
import io.steadytail.client.Geo.Nearby;
import io.steadytail.client.Geo.Place;
import io.steadytail.client.SortedSets;
import io.steadytail.client.SteadytailClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Where drivers are now, and which ride each has. A driver has at most one at a time. */
public final class Drivers {
  /** A driver whose ride is never finished is free again after this. */
  private static final Expiry LONGEST_RIDE = Expiry.after(Duration.ofHours(4));

  private static final double REACH_METERS = 3000;
  private static final int CANDIDATES_PER_CELL = 50;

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
  public CompletableFuture<Void> report(String driver, Place place) {
    byte[] cell = Cells.of(place);
    return CompletableFuture.allOf(
        store.putAsync(key(driver), cell, freshness),
        store.runAsync(cell, Geo.put(driver.getBytes(UTF_8), place)));
  }

  /** Once this returns, no lookup finds the driver until the next report. */
  public void signOff(String driver) {
    store.delete(key(driver));
  }

  /** The working drivers within reach, free or not, the nearest first. */
  public List<String> near(Place rider) {
    return Cells.around(rider, REACH_METERS).stream()
        .flatMap(cell -> workingIn(cell, rider).stream())
        .sorted(Comparator.comparingDouble(Nearby::meters))
        .map(Drivers::nameOf)
        .toList();
  }

  /**
   * Gives a ride the nearest driver who is working and free.
   *
   * @param ride an id that no other ride has
   */
  public Optional<String> assign(String ride, Place rider) {
    for (String driver : Retry.run(() -> near(rider))) {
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
    return Retry.run(
        () -> store.putIfAbsent(key, ride, LONGEST_RIDE) || Arrays.equals(store.get(key), ride));
  }

  /** A cell's members don't expire. Each driver's own key does, and names the cell that counts. */
  private List<Nearby> workingIn(byte[] cell, Place rider) {
    List<Nearby> found = lookups.run(cell, Geo.nearest(rider, REACH_METERS, CANDIDATES_PER_CELL));
    List<byte[]> cells = lookups.getAll(found.stream().map(each -> key(nameOf(each))).toList());
    List<Nearby> working = new ArrayList<>();
    for (int i = 0; i < found.size(); i++) {
      if (Arrays.equals(cells.get(i), cell)) {
        working.add(found.get(i));
      } else {
        // If this races with a report, the driver's next one mends it.
        store.runAsync(cell, SortedSets.remove(found.get(i).member()));
      }
    }
    return working;
  }

  private static String nameOf(Nearby driver) {
    return new String(driver.member(), UTF_8);
  }

  private static byte[] rideKey(String driver) {
    return ("ride-of/" + driver).getBytes(UTF_8);
  }

  private static byte[] key(String driver) {
    return ("driver/" + driver).getBytes(UTF_8);
  }
}
