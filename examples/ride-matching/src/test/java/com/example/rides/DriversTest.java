package com.example.rides;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Needs a running cluster, named by -Dseeds=HOST:PORT. */
@Timeout(60)
class DriversTest {
  private static final Position RIDER = new Position(0, 0);

  /** A busy test machine needs far more than the 10 ms of production. */
  private static final Duration BUDGET = Duration.ofSeconds(10);

  private final String seeds =
      Objects.requireNonNull(System.getProperty("seeds"), "name a cluster: -Dseeds=HOST:PORT");

  @AutoClose
  private final SteadytailClient store =
      SteadytailClient.connect(ClientSettings.of(seeds).withTimeout(BUDGET));

  private final Drivers drivers = new Drivers(store, Duration.ofMinutes(1), BUDGET);

  @Test
  void theNearestWorkingDriverIsSuggested() {
    List<String> candidates = List.of("ada", "bo", "never-reported");
    drivers.report("ada", new Position(900, 0)).join();
    drivers.report("bo", new Position(-30, 40)).join();
    assertEquals(Optional.of("bo"), drivers.nearest(RIDER, candidates));

    drivers.signOff("bo");
    assertEquals(Optional.of("ada"), drivers.nearest(RIDER, candidates));
  }

  @Test
  void racingRidersGetEachDriverOnce() throws Exception {
    String fleet = UUID.randomUUID() + "/";
    List<String> candidates = IntStream.range(0, 20).mapToObj(i -> fleet + i).toList();
    candidates.forEach(driver -> drivers.report(driver, RIDER).join());
    Map<String, String> driverOf = new ConcurrentHashMap<>();
    try (var other = SteadytailClient.connect(ClientSettings.of(seeds).withTimeout(BUDGET));
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var services = List.of(drivers, new Drivers(other, Duration.ofMinutes(1), BUDGET));
      List<Future<?>> riders = new ArrayList<>();
      for (int i = 0; i < 50; i++) {
        String ride = "ride-" + i;
        Drivers service = services.get(i % 2);
        riders.add(
            threads.submit(
                () ->
                    service
                        .assign(ride, RIDER, candidates)
                        .ifPresent(driver -> driverOf.put(ride, driver))));
      }
      for (Future<?> rider : riders) {
        rider.get();
      }
    }
    assertEquals(candidates.size(), driverOf.size());
    assertEquals(Set.copyOf(candidates), Set.copyOf(driverOf.values()));

    var first = driverOf.entrySet().iterator().next();
    drivers.finish("another ride", first.getValue());
    assertEquals(Optional.empty(), drivers.assign("late", RIDER, candidates));
    drivers.finish(first.getKey(), first.getValue());
    assertEquals(Optional.of(first.getValue()), drivers.assign("late", RIDER, candidates));
  }

  @Test
  void aDriverWhoStopsReportingDropsOut() throws InterruptedException {
    drivers.report("far", new Position(5000, 0)).join();
    new Drivers(store, Duration.ofMillis(300), BUDGET).report("near", RIDER).join();
    Thread.sleep(Duration.ofSeconds(1));
    assertEquals(Optional.of("far"), drivers.nearest(RIDER, List.of("near", "far")));
  }
}
