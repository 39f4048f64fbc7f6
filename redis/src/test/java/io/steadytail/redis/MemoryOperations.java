package io.steadytail.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.client.Expiry;
import io.steadytail.client.Operations;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.client.Operations.Timed;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.quorum.ScanCursor;
import io.steadytail.core.Loop;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.change.Sequence;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.redis.script.Workers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A store whose operations take effect after a random delay, so that concurrent ones race. */
@SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole key.
final class MemoryOperations implements Operations {
  static final int PARTITIONS = 64;

  /** All tests share it, and a busy machine makes it refuse nothing. */
  static final Interpreter SCRIPTS = new Workers(1, Duration.ofMinutes(1));

  /** Stands for every scan among the {@link #failures}. */
  static final String SCANS = "(scans)";

  final Map<String, byte[]> values = new ConcurrentSkipListMap<>();
  volatile boolean lastScanWasToDelete;

  /** Only tests set these. The store never knows the time, as if its clocks disagreed. */
  final Map<String, Long> expiries = new ConcurrentHashMap<>();

  final Map<String, Failure> failures = new ConcurrentHashMap<>();
  final Map<String, Failure> writeFailures = new ConcurrentHashMap<>();
  final Set<String> refusedOnce = ConcurrentHashMap.newKeySet();
  final Set<String> promptKeys = ConcurrentHashMap.newKeySet();
  final Set<Integer> silentNodes = ConcurrentHashMap.newKeySet();

  /** Their silence goes unnoticed until they are probed. */
  final Set<Integer> unaskedNodes = ConcurrentHashMap.newKeySet();

  final AtomicInteger started = new AtomicInteger();
  final AtomicInteger mostAtOnce = new AtomicInteger();

  /** Whether a write is refused once its caller has gone, as a coordinator does. */
  volatile boolean asksForCallers;

  /** Whether it refuses a write that gives a life, as replicas do while their clocks disagree. */
  volatile boolean refusesLives;

  volatile boolean watchesHold;

  /** As while reads go by proxy. */
  volatile boolean refusesWatches;

  /** What runs the scripts of its changes. */
  volatile Interpreter scripts = SCRIPTS;

  /** Whether scans count as slow. */
  volatile boolean holdsScans;

  private final Loop loop;
  private int running;

  /** By the identity of a value's array. */
  private final Map<Object, ValueType> types = new WeakHashMap<>();

  /** While it is set, operations on keys that begin with "slow" wait in it. */
  private List<Runnable> held;

  MemoryOperations(Loop loop) {
    this.loop = loop;
  }

  @Override
  public boolean seemsDown(int nodeId) {
    return silentNodes.contains(nodeId) && !unaskedNodes.contains(nodeId);
  }

  @Override
  public Optional<Boolean> probe(int nodeId) {
    unaskedNodes.remove(nodeId);
    return Optional.of(true);
  }

  @Override
  public void read(byte[] key, boolean withValue, long deadline, Outcome<Found> outcome) {
    later(text(key), outcome, () -> outcome.succeeded(found(key)));
  }

  /** There are no versions here, so every watched write aborts, unless {@link #watchesHold}. */
  @Override
  public void watch(byte[] key, boolean withValue, long deadlineNanos, Outcome<Watched> outcome) {
    if (refusesWatches) {
      outcome.failed(Failure.REFUSED, "injected");
      return;
    }
    var watch = new Watch(Version.ABSENT, false, 0);
    later(text(key), outcome, () -> outcome.succeeded(new Watched(watch, found(key), 0)));
  }

  @Override
  public void readWithTime(byte[] key, long deadlineNanos, Outcome<Timed> outcome) {
    later(text(key), outcome, () -> outcome.succeeded(new Timed(found(key), 0)));
  }

  private Found found(byte[] key) {
    Content held = contentOf(key);
    return held.exists()
        ? Found.at(0, held.value(), held.valueBytes(), held.expiresAtMillis(), held.type())
        : null;
  }

  private Content contentOf(byte[] key) {
    byte[] value = values.get(text(key));
    return value == null
        ? Content.ABSENT
        : new Content(
            value,
            value.length,
            expiries.getOrDefault(text(key), 0L),
            types.getOrDefault(value, ValueType.STRING));
  }

  @Override
  public void put(
      byte[] key, byte[] value, Expiry expiry, long deadline, Outcome<Boolean> outcome) {
    if (refusesLives && expiry instanceof Expiry.After) {
      outcome.failed(Failure.REFUSED, Time.DISPUTED);
      return;
    }
    if (outcome.holdsUpReads()) {
      promptKeys.add(text(key));
    }
    write(key, outcome, () -> outcome.succeeded(values.put(text(key), value) != null));
  }

  @Override
  public void delete(byte[] key, long deadline, Outcome<Boolean> outcome) {
    whileAwaited(key, outcome, () -> outcome.succeeded(values.remove(text(key)) != null));
  }

  @Override
  public void change(
      byte[] key, List<Command> commands, long deadline, Outcome<List<Answer>> outcome) {
    if (refusesLives && Commands.countFromNow(commands)) {
      outcome.failed(Failure.REFUSED, Time.DISPUTED);
      return;
    }
    write(
        key,
        outcome,
        () -> {
          if (Transactions.isOne(commands)) {
            transact(key, commands, Transactions.keysOf(key, commands), outcome);
            return;
          }
          Consumer<Commands.Applied> store =
              applied -> {
                types.put(applied.result().value(), applied.result().type());
                values.compute(text(key), (_, _) -> applied.result().value());
                outcome.succeeded(applied.answers());
              };
          if (Commands.haveScript(commands)) {
            scripts.run(
                new Interpreter.Job(key, commands, contentOf(key), 0, Set.of()), loop, store);
          } else {
            Content base = contentOf(key);
            Commands.Applied tried = Commands.apply(commands, base, 0, _ -> watchesHold);
            store.accept(tried.changes() ? Answers.fitting(commands, base, tried) : tried);
          }
        });
  }

  private void transact(
      byte[] first, List<Command> commands, Set<ByteBuffer> keys, Outcome<List<Answer>> outcome) {
    Map<ByteBuffer, Content> bases = new HashMap<>();
    keys.forEach(key -> bases.put(key, contentOf(key.array())));
    Consumer<Commands.Applied> store =
        applied -> {
          if (keys.addAll(applied.missing())) {
            transact(first, commands, keys, outcome);
            return;
          }
          applied
              .changed()
              .forEach(
                  (key, left) -> {
                    types.put(left.value(), left.type());
                    values.compute(text(key.array()), (_, _) -> left.value());
                  });
          outcome.succeeded(applied.answers());
        };
    var job = Interpreter.Job.of(first, commands, bases, 0);
    if (!Transactions.watchesHold(first, commands, (_, _) -> watchesHold)) {
      store.accept(Transactions.aborted(commands));
    } else if (Commands.haveScript(commands)) {
      scripts.run(job, loop, store);
    } else {
      store.accept(job.apply(Sequence.Scripts.NONE));
    }
  }

  private void write(byte[] key, Outcome<?> outcome, Runnable effect) {
    Failure failure = writeFailures.get(text(key));
    if (failure == null) {
      whileAwaited(key, outcome, effect);
    } else {
      outcome.failed(failure, "injected");
    }
  }

  private void whileAwaited(byte[] key, Outcome<?> outcome, Runnable effect) {
    later(
        text(key),
        outcome,
        () -> {
          if (asksForCallers && !outcome.isAwaited()) {
            outcome.failed(Failure.REFUSED, Outcome.GONE);
          } else {
            effect.run();
          }
        });
  }

  @Override
  public void scan(
      long cursor, int count, boolean toDelete, long deadline, Outcome<ScanPage> outcome) {
    lastScanWasToDelete = toDelete;
    later(SCANS, outcome, () -> outcome.succeeded(page(ScanCursor.partitionOf(cursor), count)));
  }

  /** Whole partitions, until there are enough keys. */
  private ScanPage page(int first, int count) {
    Map<Integer, List<byte[]>> byPartition =
        values.keySet().stream()
            .map(key -> key.getBytes(ISO_8859_1))
            .collect(Collectors.groupingBy(key -> Slots.of(key) * PARTITIONS / Slots.COUNT));
    List<byte[]> keys = new ArrayList<>();
    int next = first;
    while (next < PARTITIONS && keys.size() < count) {
      keys.addAll(byPartition.getOrDefault(next++, List.of()));
    }
    return new ScanPage(
        keys,
        keys.stream().map(key -> contentOf(key).type()).toList(),
        next == PARTITIONS ? 0 : ScanCursor.startOf(next));
  }

  int running() {
    return running;
  }

  private void later(String key, Outcome<?> outcome, Runnable effect) {
    started.incrementAndGet();
    Failure failure = failures.get(key);
    if (failure != null) {
      outcome.failed(failure, "injected");
      return;
    }
    mostAtOnce.accumulateAndGet(++running, Math::max);
    Runnable end =
        () -> {
          running--;
          Failure late = refusedOnce.remove(key) ? Failure.REFUSED : failures.get(key);
          if (late == null) {
            effect.run();
          } else {
            outcome.failed(late, "injected");
          }
        };
    if (held != null && (key.startsWith("slow") || (holdsScans && key.equals(SCANS)))) {
      held.add(
          () -> {
            outcome.waited("the test held it");
            end.run();
          });
    } else {
      loop.schedule(loop.random().nextLong(500_000), end);
    }
  }

  /** Call it on the loop. It returns how many operations were being held. */
  int hold(boolean on) {
    List<Runnable> ended = held == null ? List.of() : held;
    held = on ? new ArrayList<>() : null;
    ended.forEach(Runnable::run);
    return ended.size();
  }

  private static String text(byte[] key) {
    return new String(key, ISO_8859_1);
  }
}
