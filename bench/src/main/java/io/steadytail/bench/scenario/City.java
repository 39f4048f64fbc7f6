package io.steadytail.bench.scenario;

import io.steadytail.bench.driver.Target;
import io.steadytail.bench.driver.TypedClients;
import io.steadytail.bench.result.Latency;
import io.steadytail.protocol.collection.Verb;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.HdrHistogram.Recorder;

/**
 * A ride service's live state: drivers' places in geo cells, a hash for each driver, a hash of
 * counters for each cell, and accounts of three keys. Busy cells get most of the traffic, and every
 * answer is checked.
 */
final class City {
  /** What is asked, and its share of the traffic in percent. */
  enum Call {
    PING(45),
    SEARCH(20),
    LOCATE(5),
    SET_STATE(10),
    GET_STATE(10),
    COUNT(5),
    CHARGE(5);

    private final int percent;

    Call(int percent) {
      this.percent = percent;
    }

    boolean reads() {
      return this == SEARCH || this == LOCATE || this == GET_STATE;
    }
  }

  private static final int NEAREST = 10;
  private static final int RADIUS_METERS = 3000;
  private static final int FILLED_AT_ONCE = 500;

  /** An outbox keeps so many, as if a relay were emptying it. */
  private static final int UNRELAYED_RIDES = 8;

  /** A cell is a square of about 5 km, with this many places along each side. */
  private static final int GRID = 1000;

  private static final double STEP_DEGREES = 0.00005;

  private final String prefix = "city" + System.nanoTime() + ":";
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Call, Recorder> micros = new EnumMap<>(Call.class);
  private final AtomicInteger running = new AtomicInteger();
  private final AtomicInteger wrong = new AtomicInteger();
  private final TypedClients clients;
  private final int cells;
  private final int cellSize;
  private final Register places;
  private final Register states;
  private final AtomicLongArray counted;
  private final AtomicLongArray countsSent;
  private final AtomicLongArray charged;
  private final AtomicLongArray chargesSent;

  /**
   * For each driver, the numbers of the last write that was acknowledged and the last that was
   * sent. A write that failed may take effect late, so that driver gets no more.
   */
  private static final class Register {
    final AtomicLongArray saved;
    final AtomicLongArray sent;

    Register(int drivers) {
      saved = new AtomicLongArray(drivers);
      sent = new AtomicLongArray(drivers);
    }

    /** Zero if the driver's last write is under way, or has failed. */
    long next(int driver) {
      return saved.get(driver) == sent.get(driver) ? sent.incrementAndGet(driver) : 0;
    }
  }

  City(TypedClients clients, int cells, int cellSize) {
    this.clients = clients;
    this.cells = cells;
    this.cellSize = cellSize;
    places = new Register(cells * cellSize);
    states = new Register(cells * cellSize);
    counted = new AtomicLongArray(cells);
    countsSent = new AtomicLongArray(cells);
    charged = new AtomicLongArray(cells * cellSize);
    chargesSent = new AtomicLongArray(cells * cellSize);
    for (Call call : Call.values()) {
      micros.put(call, new Recorder(Latency.FAILED_MICROS, Latency.DIGITS));
    }
  }

  /** Returns whether every driver was put into its cell. */
  boolean fill() throws InterruptedException {
    for (int from = 0; from < cellSize; from += FILLED_AT_ONCE) {
      for (int cell = 0; cell < cells; cell++) {
        List<String> words = new ArrayList<>();
        for (int i = from; i < Math.min(cellSize, from + FILLED_AT_ONCE); i++) {
          words.addAll(pingOf(cell * cellSize + i, 0));
        }
        awaitAtMost(8);
        send(Call.PING, cellOf(cell), Verb.GEOADD, words, System.nanoTime(), _ -> true);
      }
    }
    awaitAtMost(0);
    return takeLatency(Call.PING).failed() == 0;
  }

  /** Poisson arrivals, each timed from when it was due. It returns once all have been sent. */
  void play(int perSecond, int seconds) {
    long dueNanos = System.nanoTime();
    for (long left = (long) perSecond * seconds; left > 0; left--) {
      dueNanos += (long) (random.nextExponential() * 1e9 / perSecond);
      while (System.nanoTime() - dueNanos < 0) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      // A tenth of the cells get nearly half of the traffic.
      int cell = (int) (cells * Math.pow(random.nextDouble(), 3));
      ask(drawCall(), cell, cell * cellSize + random.nextInt(cellSize), dueNanos);
    }
  }

  void awaitAtMost(int calls) throws InterruptedException {
    while (running.get() > calls) {
      Thread.sleep(1);
    }
  }

  /** Of the calls that have ended since it was last taken. */
  Latency takeLatency(Call call) {
    return Latency.of(recorderOf(call).getIntervalHistogram());
  }

  int wrongAnswers() {
    return wrong.get();
  }

  private Recorder recorderOf(Call call) {
    return Objects.requireNonNull(micros.get(call));
  }

  private Call drawCall() {
    int left = random.nextInt(100);
    for (Call call : Call.values()) {
      left -= call.percent;
      if (left < 0) {
        return call;
      }
    }
    throw new AssertionError("the shares add up to 100");
  }

  private void ask(Call call, int cell, int driver, long dueNanos) {
    switch (call) {
      case PING -> ping(cell, driver, dueNanos);
      case SEARCH -> search(cell, dueNanos);
      case LOCATE -> locate(cell, driver, dueNanos);
      case SET_STATE -> setState(driver, dueNanos);
      case GET_STATE -> getState(driver, dueNanos);
      case COUNT -> count(cell, dueNanos);
      case CHARGE -> charge(driver, dueNanos);
    }
  }

  private void ping(int cell, int driver, long dueNanos) {
    long number = places.next(driver);
    if (number > 0) {
      Predicate<List<String>> moved =
          reply -> {
            places.saved.set(driver, number);
            return reply.equals(List.of("0"));
          };
      send(Call.PING, cellOf(cell), Verb.GEOADD, pingOf(driver, number), dueNanos, moved);
    }
  }

  private void search(int cell, long dueNanos) {
    List<String> words =
        List.of(
            "FROMLONLAT",
            "" + longitudeOf(random.nextInt(GRID)),
            "" + latitudeOf(random.nextInt(GRID)),
            "BYRADIUS",
            "" + RADIUS_METERS,
            "m",
            "ASC",
            "COUNT",
            "" + NEAREST,
            "WITHDIST");
    send(Call.SEARCH, cellOf(cell), Verb.GEOSEARCH, words, dueNanos, City::areNearestFirst);
  }

  private static boolean areNearestFirst(List<String> reply) {
    double last = 0;
    for (int i = 1; i < reply.size(); i += 2) {
      double meters = Double.parseDouble(reply.get(i));
      last = meters >= last ? meters : Double.NaN;
    }
    return reply.size() == 2 * NEAREST && last <= RADIUS_METERS;
  }

  private void locate(int cell, int driver, long dueNanos) {
    long least = places.saved.get(driver);
    Predicate<List<String>> isRecent =
        reply ->
            reply.size() == 2
                && LongStream.rangeClosed(least, places.sent.get(driver))
                    .mapToObj(number -> pingOf(driver, number))
                    .anyMatch(ping -> isAbout(ping, reply, 0) && isAbout(ping, reply, 1));
    send(Call.LOCATE, cellOf(cell), Verb.GEOPOS, List.of(nameOf(driver)), dueNanos, isRecent);
  }

  private static boolean isAbout(List<String> one, List<String> other, int word) {
    double apart = Double.parseDouble(one.get(word)) - Double.parseDouble(other.get(word));
    return Math.abs(apart) < STEP_DEGREES / 2;
  }

  private void setState(int driver, long dueNanos) {
    long number = states.next(driver);
    if (number > 0) {
      List<String> words =
          List.of("trip", "" + number, "status", "on the way", "car", "B-XY " + driver);
      Predicate<List<String>> isSet =
          reply -> {
            states.saved.set(driver, number);
            return reply.equals(List.of(number == 1 ? "3" : "0"));
          };
      send(Call.SET_STATE, prefix + nameOf(driver), Verb.HSET, words, dueNanos, isSet);
    }
  }

  private void getState(int driver, long dueNanos) {
    long least = states.saved.get(driver);
    Predicate<List<String>> isRecent =
        reply -> {
          long trip = reply.isEmpty() ? 0 : Long.parseLong(reply.get(1));
          return trip >= least && trip <= states.sent.get(driver);
        };
    send(Call.GET_STATE, prefix + nameOf(driver), Verb.HGETALL, List.of(), dueNanos, isRecent);
  }

  private void count(int cell, long dueNanos) {
    long before = counted.get(cell);
    countsSent.incrementAndGet(cell);
    Predicate<List<String>> isPlausible =
        reply -> {
          long sum = Long.parseLong(reply.getFirst());
          counted.incrementAndGet(cell);
          return sum > before && sum <= countsSent.get(cell);
        };
    send(
        Call.COUNT,
        cellOf(cell) + ":counts",
        Verb.HINCRBY,
        List.of("rides", "1"),
        dueNanos,
        isPlausible);
  }

  private void charge(int driver, long dueNanos) {
    long before = charged.get(driver);
    String ride = "ride-" + chargesSent.incrementAndGet(driver) % UNRELAYED_RIDES;
    Predicate<List<String>> isWhole =
        reply -> {
          long rides = Long.parseLong(reply.getLast());
          charged.incrementAndGet(driver);
          return reply.getFirst().equals("-" + rides)
              && rides > before
              && rides <= chargesSent.get(driver);
        };
    clients.charge(prefix + nameOf(driver), ride, timed(Call.CHARGE, dueNanos, isWhole));
  }

  private void send(
      Call call,
      String key,
      Verb verb,
      List<String> words,
      long dueNanos,
      Predicate<List<String>> isRight) {
    clients.run(key, verb, words, timed(call, dueNanos, isRight));
  }

  private Target.Answer<List<String>> timed(
      Call call, long dueNanos, Predicate<List<String>> isRight) {
    running.incrementAndGet();
    return new Target.Answer<>() {
      @Override
      public void succeeded(List<String> reply) {
        recorderOf(call).recordValue((System.nanoTime() - dueNanos) / 1000);
        wrong.addAndGet(isRight.test(reply) ? 0 : 1);
        running.decrementAndGet();
      }

      @Override
      public void failed(String reason, boolean mayApply) {
        recorderOf(call).recordValue(Latency.FAILED_MICROS);
        running.decrementAndGet();
      }
    };
  }

  /** A place follows from the driver and the ping's number, so a reader can tell which it found. */
  private static List<String> pingOf(int driver, long number) {
    var place = new SplittableRandom(driver + (number << Integer.SIZE));
    return List.of(
        "" + longitudeOf(place.nextInt(GRID)),
        "" + latitudeOf(place.nextInt(GRID)),
        nameOf(driver));
  }

  private static double longitudeOf(int steps) {
    return 13.4 + steps * STEP_DEGREES;
  }

  private static double latitudeOf(int steps) {
    return 52.5 + steps * STEP_DEGREES;
  }

  private static String nameOf(int driver) {
    return "driver:" + (1_000_000 + driver);
  }

  private String cellOf(int cell) {
    return prefix + "cell:" + cell;
  }
}
