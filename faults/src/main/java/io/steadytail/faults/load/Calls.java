package io.steadytail.faults.load;

import io.steadytail.faults.history.Call;
import io.steadytail.faults.history.Op.Outcome;
import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.history.Step;
import io.steadytail.faults.history.Step.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses, sends and records conditional writes, and the plain operations that race with them.
 * Clients crowd a key and move on, and now and then return to an old one, which may have expired or
 * been purged. Thread-safe.
 *
 * <ul>
 *   <li>{@code call-text}, {@code call-long}, {@code call-wide}: every command but INCRBY, on
 *       values from 8, 320 and 20,000 bytes.
 *   <li>{@code call-count}: every command but APPEND, on numbers.
 *   <li>{@code call-log}: only appended to, so the last read shows how often each call was applied.
 *   <li>{@code call-lease}: put, and renewed just as it expires.
 * </ul>
 */
final class Calls {
  /** Writes in flight and of unknown outcome, on one key. The search can't afford many more. */
  private static final int MOST_OPEN = 9;

  private static final int TURNS_PER_KEY = 24;
  private static final int TURNS_PER_LOG = 200;
  private static final List<String> FAMILIES =
      List.of("text", "count", "long", "text", "count", "long", "count", "wide");
  private static final List<Verb> PLAIN = List.of(Verb.GET, Verb.GET, Verb.SET, Verb.DEL);
  private static final List<Verb> ALL = List.of(Verb.values());

  private static final class Key {
    final Semaphore room = new Semaphore(MOST_OPEN);
    volatile String likelyValue = "0";
  }

  private final Recorder recorder;
  private final Sender sender;
  private final String prefix;
  private final Map<String, Key> keys = new ConcurrentHashMap<>();
  private final AtomicLong ids = new AtomicLong();
  private final AtomicLong values = new AtomicLong(1_000_000);
  private final AtomicInteger turns = new AtomicInteger();
  private final AtomicInteger logTurns = new AtomicInteger();

  Calls(Recorder recorder, Sender sender, String prefix) {
    this.recorder = recorder;
    this.sender = sender;
    this.prefix = prefix + "call-";
  }

  /** One call or a short pipeline. Returns whether none failed. */
  boolean takeTurn(Route route, boolean conditional, RandomGenerator random) {
    if (conditional && random.nextInt(5) == 0) {
      return appendToLog(route, random);
    }
    int number = pick(turns.getAndIncrement() / TURNS_PER_KEY, 3, random);
    String name = prefix + FAMILIES.get(number % FAMILIES.size()) + "/" + number;
    Key key = keys.computeIfAbsent(name, _ -> new Key());
    int depth = conditional && route.speaksRedis() && random.nextInt(8) == 0 ? 3 : 1;
    if (!key.room.tryAcquire(depth)) {
      return read(route, name);
    }
    List<Request> requests =
        Stream.generate(() -> request(name, key, conditional, random)).limit(depth).toList();
    List<Call> calls = send(route, requests);
    for (Call call : calls) {
      if (!(call.writes() && call.outcome().isUnknown())) {
        key.room.release();
      }
      learn(key, call);
    }
    return noneFailed(calls);
  }

  boolean appendToLog(Route route, RandomGenerator random) {
    String name = prefix + "log/" + pick(logTurns.getAndIncrement() / TURNS_PER_LOG, 20, random);
    keys.computeIfAbsent(name, _ -> new Key());
    if (random.nextInt(10) == 0) {
      return read(route, name);
    }
    return noneFailed(
        send(
            route,
            Stream.generate(
                    () -> Request.call(name, List.of(new Step(Verb.APPEND, token(), "", 0))))
                .limit(route.speaksRedis() && random.nextInt(8) == 0 ? 4 : 1)
                .toList()));
  }

  /** Renews a new key just as its life ends, and reads it without a pause meanwhile. */
  void renewAtTheLastMoment(Route holder, Route reader, RandomGenerator random) {
    String name = prefix + "lease/" + ids.incrementAndGet();
    keys.put(name, new Key());
    long lifeMillis = random.nextLong(20, 200);
    long start = recorder.now();
    send(holder, List.of(Request.call(name, List.of(new Step(Verb.SET, token(), "", lifeMillis)))));
    // A renewal takes a few times as long as that put did.
    long lead = random.nextLong(3 * (recorder.now() - start));
    LockSupport.parkNanos(start + lifeMillis * 1_000_000 - lead - recorder.now());
    Step renewal =
        random.nextBoolean()
            ? new Step(Verb.PERSIST, "", "", 0)
            : new Step(Verb.GETEX, "", "", 5_000);
    var renewing =
        CompletableFuture.runAsync(
            () -> send(holder, List.of(Request.call(name, List.of(renewal)))),
            Thread::startVirtualThread);
    while (read(reader, name) && !renewing.isDone()) {
      LockSupport.parkNanos(500_000);
    }
    renewing.join();
    read(reader, name);
  }

  boolean read(Route route, String key) {
    return noneFailed(send(route, List.of(Request.call(key, List.of(Step.GET)))));
  }

  /** The newest key, or one time in {@code odds} an older one. */
  private static int pick(int newest, int odds, RandomGenerator random) {
    int span = random.nextBoolean() ? Math.min(newest, 30) : newest;
    return random.nextInt(odds) == 0 ? newest - random.nextInt(span + 1) : newest;
  }

  private Request request(String name, Key key, boolean conditional, RandomGenerator random) {
    int steps = conditional && random.nextInt(8) == 0 ? random.nextInt(2, 5) : 1;
    boolean counts = name.contains("-count/");
    return Request.call(
        name,
        Stream.generate(() -> step(verb(conditional, counts, random), counts, key, random))
            .limit(steps)
            .toList());
  }

  private static Verb verb(boolean conditional, boolean counts, RandomGenerator random) {
    int dice = random.nextInt(5);
    List<Verb> choices = !conditional || dice == 0 ? PLAIN : ALL;
    Verb verb = choices.get(random.nextInt(choices.size()));
    boolean grows = (conditional && dice == 1) || verb == Verb.APPEND || verb == Verb.INCRBY;
    return !grows ? verb : counts ? Verb.INCRBY : Verb.APPEND;
  }

  private Step step(Verb verb, boolean counts, Key key, RandomGenerator random) {
    String value = counts ? values.getAndIncrement() + "000000" : token();
    long life = random.nextInt(4) == 0 ? timeToLive(random) : 0;
    return switch (verb) {
      case GET, DEL, GETDEL, PERSIST -> new Step(verb, "", "", 0);
      case SET, SET_NX, SET_XX, SET_GET -> new Step(verb, value, "", life);
      case SET_XX_KEEPTTL, APPEND -> new Step(verb, value, "", 0);
      case SET_IFEQ -> new Step(verb, value, key.likelyValue, life);
      case DELIFEQ -> new Step(verb, "", key.likelyValue, 0);
      case INCRBY -> new Step(verb, "" + random.nextInt(1, 10_000), "", 0);
      case EXPIRE, EXPIRE_NX, GETEX -> new Step(verb, "", "", timeToLive(random));
    };
  }

  private String token() {
    return values.getAndIncrement() + ",";
  }

  /** Many lives end while their key is still crowded, and so during a conditional write. */
  private static long timeToLive(RandomGenerator random) {
    return random.nextBoolean() ? random.nextLong(1, 40) : Workload.timeToLive(random);
  }

  private static void learn(Key key, Call call) {
    for (int i = 0; i < call.replies().size(); i++) {
      Step step = call.steps().get(i);
      String reply = call.replies().get(i);
      String left =
          switch (step.verb()) {
            case GET, GETEX, INCRBY -> reply;
            case APPEND -> "";
            default -> reply.equals(Step.NO) ? "" : step.value();
          };
      if (left.matches("[0-9,]+")) {
        key.likelyValue = left;
      }
    }
  }

  private List<Call> send(Route route, List<Request> requests) {
    long start = recorder.now();
    List<Answer> answers = route.send(requests);
    long end = recorder.now();
    var calls = new ArrayList<Call>();
    long lastWrite = 0;
    long last = 0;
    for (int i = 0; i < requests.size(); i++) {
      Request request = requests.get(i);
      Answer answer = answers.get(i);
      // Two reads have no order.
      boolean reads = request.steps().stream().allMatch(Step.GET::equals);
      var call =
          new Call(
              ids.incrementAndGet(),
              reads ? lastWrite : last,
              request.keys().getFirst(),
              request.steps(),
              answer.outcome(),
              answer.replies(),
              start,
              end,
              route.name());
      if (call.ok()) {
        last = call.id();
        lastWrite = reads ? lastWrite : last;
      }
      recorder.add(call);
      sender.noteOutcome(route, answer, start);
      calls.add(call);
    }
    return calls;
  }

  private static boolean noneFailed(List<Call> calls) {
    return calls.stream().noneMatch(call -> call.outcome().isFailure());
  }

  boolean owns(String key) {
    return key.startsWith(prefix);
  }

  List<String> allKeys() {
    return List.copyOf(keys.keySet());
  }

  /** Records what a backup or the feed shows of a key, as a read from {@code start} to now. */
  void recordSaved(String key, byte @Nullable [] value, long start, String via) {
    List<String> replies = List.of(Texts.of(key).text(value));
    long id = ids.incrementAndGet();
    recorder.add(
        new Call(id, 0, key, List.of(Step.GET), Outcome.OK, replies, start, recorder.now(), via));
  }
}
