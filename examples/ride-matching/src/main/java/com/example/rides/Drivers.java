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
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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

  /** Up to 50 of each cell's working drivers within reach, free or not, the nearest first. */
  public List<String> near(Place rider) {
    return search(rider, CANDIDATES_PER_CELL).drivers();
  }

  /**
   * Gives a ride the nearest driver who is working and free.
   *
   * @param ride an id that no other ride has
   */
  public Optional<String> assign(String ride, Place rider) {
    Set<String> tried = new HashSet<>();
    for (int perCell = CANDIDATES_PER_CELL; ; perCell *= 2) {
      int limit = perCell;
      Candidates found = Retry.run(() -> search(rider, limit));
      for (String driver : found.drivers()) {
        if (tried.add(driver) && claim(driver, ride.getBytes(UTF_8))) {
          return Optional.of(driver);
        }
      }
      if (found.areAll()) {
        return Optional.empty();
      }
    }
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

  private record Candidates(List<String> drivers, boolean areAll) {}

  private Candidates search(Place rider, int perCell) {
    List<Nearby> working = new ArrayList<>();
    boolean areAll = true;
    for (byte[] cell : Cells.around(rider, REACH_METERS)) {
      List<Nearby> found = lookups.run(cell, Geo.nearest(rider, REACH_METERS, perCell));
      areAll &= found.size() < perCell;
      working.addAll(workingAmong(found, cell));
    }
    working.sort(Comparator.comparingDouble(Nearby::meters));
    return new Candidates(working.stream().map(Drivers::nameOf).toList(), areAll);
  }

  /** A cell's members don't expire. Each driver's own key does, and names the cell that counts. */
  private List<Nearby> workingAmong(List<Nearby> found, byte[] cell) {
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
