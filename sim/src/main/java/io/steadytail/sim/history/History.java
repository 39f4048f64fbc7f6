package io.steadytail.sim.history;

import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.sim.history.Operation.Kind;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.SimWorld;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The record of one run: every operation and scan, and notes on the faults between them. */
public final class History {
  /** Matches no key, so that only the notes are printed. */
  public static final String NO_KEY = " ";

  private record Line(long nanos, String key, Object text) {}

  private final SimWorld world;
  private final Map<String, List<Operation>> byKey = new TreeMap<>();
  private final Set<String> excused = new HashSet<>();
  private final Set<String> observers = new HashSet<>();
  private final List<Scan> scans = new ArrayList<>();
  private final List<Line> lines = new ArrayList<>();
  private int groups;

  public History(SimWorld world) {
    this.world = world;
  }

  public Operation begin(String client, Kind kind, String key, @Nullable String value) {
    Operation operation = new Operation(client, kind, key, value, world.nowNanos());
    byKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(operation);
    lines.add(new Line(world.nowNanos(), key, operation));
    return operation;
  }

  public Operation beginChange(String client, String key, List<Command> commands) {
    Operation change = begin(client, Kind.CHANGE, key, null);
    change.commands = commands;
    return change;
  }

  /** Records what the feed showed of a key, as a read that began earlier and ends now. */
  public Operation observe(String consumer, String key, long startNanos, @Nullable String value) {
    Operation read = new Operation(consumer, Kind.GET, key, value, startNanos);
    end(read, Result.OK);
    observers.add(consumer);
    lines.add(new Line(world.nowNanos(), key, read));
    read.remark(() -> "since " + time(startNanos));
    if (!hasExcused(key)) {
      List<Operation> operations = byKey.computeIfAbsent(key, _ -> new ArrayList<>());
      operations.add(read);
      operations.sort(Comparator.comparingLong(Operation::startNanos)); // As the checkers need.
    }
    return read;
  }

  /** Declares that operations on different keys take effect at one moment, or not at all. */
  public void declareTransaction(List<Operation> parts) {
    group(parts, false);
  }

  /** Declares that these {@link #observe observed} keys hold no half of a transaction. */
  public void declareCut(List<Operation> reads) {
    group(reads, true);
  }

  private void group(List<Operation> parts, boolean isCut) {
    Operation.Group group = new Operation.Group(++groups, isCut);
    for (Operation part : parts) {
      part.group = group;
      part.remark((isCut ? "cut " : "transaction ") + group.number());
    }
  }

  /** Whether a client's operation on the key has succeeded since then. */
  public boolean hasNewsSince(String key, long nanos) {
    return byKey.getOrDefault(key, List.of()).reversed().stream()
        .anyMatch(
            o -> o.result == Result.OK && o.endNanos >= nanos && !observers.contains(o.client));
  }

  public void end(Operation operation, Result result) {
    if (operation.hasEnded()) {
      throw new Violation(operation.key, "answered twice: " + operation);
    }
    operation.result = result;
    operation.endNanos = world.nowNanos();
  }

  public void endRead(Operation read, @Nullable String value) {
    end(read, Result.OK);
    read.value = value;
  }

  /**
   * A conditional write under a watch has ended. If that held, it must have found what the read
   * did, and no write may have come wholly between them.
   */
  public void endWatch(Operation read, Operation change, boolean held) {
    if (!held) {
      change.commands = List.of(new Command.Look(true));
      change.remark("aborted");
      return;
    }
    Content then = Objects.requireNonNull(read.found);
    Content now = Objects.requireNonNull(change.found);
    boolean overtaken =
        byKey.getOrDefault(read.key, List.of()).stream()
            .anyMatch(
                o ->
                    o.result == Result.OK
                        && o.startNanos > read.endNanos
                        && o.endNanos < change.startNanos
                        && surelyWrote(o));
    if (!hasExcused(read.key)
        && (overtaken
            || !Arrays.equals(then.value(), now.value())
            || then.expiresAtMillis() != now.expiresAtMillis())) {
      throw new Violation(read.key, "the key changed between " + read + " and " + change);
    }
  }

  private static boolean surelyWrote(Operation ended) {
    return ended.kind == Kind.PUT
        || (ended.kind == Kind.CHANGE
            && ended.found != null
            && Commands.apply(ended.commands, ended.found, ended.nowMillis).changes());
  }

  /** Records a whole scan that ends now. */
  public void scanned(String client, long startNanos, Set<String> keys) {
    Scan scan = new Scan(client, startNanos, world.nowNanos(), keys);
    scans.add(scan);
    note(scan);
  }

  /** Forgets a key's past, once an operator has accepted that it may be lost. */
  public void excuseLoss(String key) {
    byKey.remove(key);
    scans.replaceAll(scan -> scan.without(key));
    excused.add(key);
  }

  public boolean hasExcused(String key) {
    return excused.contains(key);
  }

  public void note(Object text) {
    lines.add(new Line(world.nowNanos(), "", text));
  }

  public Collection<String> keys() {
    return byKey.keySet();
  }

  public long count(Result result) {
    return byKey.values().stream().flatMap(List::stream).filter(o -> o.result == result).count();
  }

  /** Throws a {@link Violation} unless the record keeps every promise. */
  public void check() {
    check(byKey);
    scans.forEach(scan -> scan.check(byKey));
  }

  private static void check(Map<String, List<Operation>> keys) {
    List<List<Operation>> mixed = new ArrayList<>();
    keys.forEach(
        (key, operations) -> {
          if (operations.stream().anyMatch(o -> o.kind == Kind.CHANGE || o.group != null)) {
            mixed.add(operations);
          } else {
            Linearizability.check(key, operations);
          }
        });
    MixedOrder.check(mixed);
  }

  /** What a read might find under one key. The value is its name, or null if it is absent. */
  public record Sight(String key, @Nullable String value, Content found) {}

  /**
   * Whether one read at that time could have found all of these, by what clients had been told
   * until then. No write may have been under way.
   */
  public boolean couldHaveRead(long nanos, List<Sight> sights) {
    Operation.Group atOnce = sights.size() > 1 ? new Operation.Group(0, false) : null;
    Map<String, List<Operation>> withTheRead = new TreeMap<>();
    for (Sight sight : sights) {
      Operation read = new Operation("nobody", Kind.GET, sight.key, sight.value, nanos + 1);
      read.result = Result.OK;
      read.endNanos = read.startNanos;
      read.found = sight.found;
      read.group = atOnce;
      Stream<Operation> known =
          byKey.getOrDefault(sight.key, List.of()).stream()
              .filter(o -> (o.isWrite() ? o.startNanos : o.endNanos) <= nanos);
      withTheRead.put(sight.key, Stream.concat(known, Stream.of(read)).toList());
    }
    try {
      check(withTheRead);
      return true;
    } catch (Violation _) {
      return false;
    }
  }

  public boolean isInATransaction(String key) {
    return byKey.getOrDefault(key, List.of()).stream().anyMatch(o -> o.group != null);
  }

  /** The notes, and the operations of a key and those with its tag, or of all if it is empty. */
  public String print(String key) {
    return lines.stream()
        .filter(line -> key.isEmpty() || line.key.isEmpty() || tagOf(line.key).equals(tagOf(key)))
        .map(line -> String.format("%12s  %s%n", time(line.nanos), line.text))
        .collect(Collectors.joining());
  }

  private static String tagOf(String key) {
    return key.contains("}") ? key.substring(0, key.indexOf('}')) : key;
  }

  static String time(long nanos) {
    return String.format(Locale.ROOT, "%.3f ms", nanos / 1e6);
  }
}
