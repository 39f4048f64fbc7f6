package io.steadytail.bench.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.bench.result.Latency;
import io.steadytail.client.Geo;
import io.steadytail.client.Op;
import io.steadytail.client.SteadytailClient;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;

/** One key that holds the places of a thousand drivers, who move while riders look for them. */
final class Cell {
  private static final int DRIVERS = 1000;
  private static final int NEAREST = 10;
  private static final double RADIUS_METERS = 2000;

  /** About five kilometres. */
  private static final double SIDE_DEGREES = 0.05;

  private final byte[] key = ("cell:" + System.nanoTime()).getBytes(UTF_8);
  private final List<SteadytailClient> clients;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Recorder moves = new Recorder(Latency.FAILED_MICROS, Latency.DIGITS);
  private final Recorder searches = new Recorder(Latency.FAILED_MICROS, Latency.DIGITS);
  private final AtomicInteger running = new AtomicInteger();
  private final AtomicInteger wrong = new AtomicInteger();

  record Outcome(Latency moves, Latency searches, int wrongAnswers) {}

  Cell(List<SteadytailClient> clients) {
    this.clients = clients;
    IntStream.range(0, DRIVERS)
        .mapToObj(driver -> clients.getFirst().runAsync(key, move(driver)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Poisson arrivals of as many searches as moves, each timed from when it was due. */
  Outcome play(int movesASecond, int seconds) throws InterruptedException {
    long dueNanos = System.nanoTime();
    for (int call = 0; call < 2 * movesASecond * seconds; call++) {
      dueNanos += (long) (random.nextExponential() * 1e9 / (2 * movesASecond));
      while (System.nanoTime() - dueNanos < 0) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      if (call % 2 == 0) {
        call(move(random.nextInt(DRIVERS)), isNew -> !isNew, moves, dueNanos);
      } else {
        call(Geo.nearest(place(), RADIUS_METERS, NEAREST), Cell::areNear, searches, dueNanos);
      }
    }
    while (running.get() > 0) {
      Thread.sleep(10);
    }
    return new Outcome(
        Latency.of(moves.getIntervalHistogram()),
        Latency.of(searches.getIntervalHistogram()),
        wrong.get());
  }

  private <T> void call(Op<T> op, Predicate<T> isRight, Recorder micros, long dueNanos) {
    running.incrementAndGet();
    var _ =
        clients
            .get(random.nextInt(clients.size()))
            .runAsync(key, op)
            .whenComplete(
                (answer, error) -> {
                  long tookMicros = (System.nanoTime() - dueNanos) / 1000;
                  micros.recordValue(error == null ? tookMicros : Latency.FAILED_MICROS);
                  wrong.addAndGet(error == null && !isRight.test(answer) ? 1 : 0);
                  running.decrementAndGet();
                });
  }

  private static boolean areNear(List<Geo.Nearby> found) {
    return found.size() == NEAREST && found.stream().allMatch(one -> one.meters() <= RADIUS_METERS);
  }

  private Op<Boolean> move(int driver) {
    return Geo.put(("driver:" + (1_000_000 + driver)).getBytes(UTF_8), place());
  }

  private Geo.Place place() {
    return new Geo.Place(
        13.4 + random.nextDouble(SIDE_DEGREES), 52.5 + random.nextDouble(SIDE_DEGREES));
  }
}
