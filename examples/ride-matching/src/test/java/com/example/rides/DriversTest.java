package com.example.rides;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.Geo.Place;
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
    var rider = new Place(13.401, 52.52);
    drivers.report("ada", new Place(13.41, 52.52)).join();
    drivers.report("bo", new Place(13.399, 52.52)).join(); // In the next cell.
    drivers.report("cy", new Place(13.402, 52.52)).join();
    drivers.report("cy", new Place(13.6, 52.52)).join();
    assertEquals(List.of("bo", "ada"), drivers.near(rider));

    drivers.signOff("bo");
    assertEquals(List.of("ada"), drivers.near(rider));
  }

  /** With -Dvictim=PID, that node is killed meanwhile. */
  @Test
  void racingRidersGetEachDriverOnceAndPayOnce() throws Exception {
    var station = new Place(11.558, 48.14);
    String fleet = UUID.randomUUID() + "/";
    List<String> candidates = IntStream.range(0, 20).mapToObj(i -> fleet + i).toList();
    candidates.forEach(driver -> drivers.report(driver, station).join());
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
                () -> {
                  Optional<String> driver = service.assign(ride, station);
                  if (driver.isPresent()) {
                    driverOf.put(ride, driver.get());
                    new Fares(store).charge(fleet, ride, 1250);
                    killTheVictim();
                    new Fares(other).charge(fleet, ride, 1250);
                  }
                }));
      }
      for (Future<?> rider : riders) {
        rider.get();
      }
    }
    assertEquals(candidates.size(), driverOf.size());
    assertEquals(Set.copyOf(candidates), Set.copyOf(driverOf.values()));
    assertEquals(1250L * candidates.size(), new Fares(store).owedBy(fleet));

    var first = driverOf.entrySet().iterator().next();
    drivers.finish("another ride", first.getValue());
    assertEquals(Optional.empty(), drivers.assign("late", station));
    drivers.finish(first.getKey(), first.getValue());
    assertEquals(Optional.of(first.getValue()), drivers.assign("late", station));
  }

  @Test
  void aFreeDriverIsFoundBehindManyBusyOnes() {
    var airport = new Place(8.571, 50.037);
    String fleet = UUID.randomUUID() + "/";
    for (int i = 0; i < 50; i++) {
      drivers.report(fleet + i, new Place(8.571, 50.037 + (50 - i) * 1e-5)).join();
      assertTrue(drivers.assign("ride-" + i, airport).isPresent());
    }
    drivers.report(fleet + "far", new Place(8.571, 50.038)).join();
    assertEquals(Optional.of(fleet + "far"), drivers.assign("last", airport));
  }

  @Test
  void aDriverWhoStopsReportingDropsOut() throws InterruptedException {
    var rider = new Place(9.99, 53.55);
    drivers.report("far", new Place(9.97, 53.55)).join();
    new Drivers(store, Duration.ofMillis(300), BUDGET).report("near", rider).join();
    Thread.sleep(Duration.ofSeconds(1));
    assertEquals(List.of("far"), drivers.near(rider));
  }

  private static void killTheVictim() {
    Optional.ofNullable(Long.getLong("victim"))
        .flatMap(ProcessHandle::of)
        .ifPresent(ProcessHandle::destroyForcibly);
  }
}
