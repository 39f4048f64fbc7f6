package io.steadytail.faults.check;

import io.steadytail.faults.history.Op;
import io.steadytail.faults.history.Op.Kind;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks on one key that a failed write never undoes an acknowledged one that began after its
 * error. Linearizability allows that, so this check is apart from the search, and assumes that the
 * search has passed.
 */
final class FailedWrites {
  private final List<Op> ops;
  private final Map<Long, Op> puts = new HashMap<>();

  /** By the time of their ends, the acknowledged write that began last. */
  private final NavigableMap<Long, Op> acknowledged;

  /** By the time from which they may remove the key, the write that was open for longest. */
  private final NavigableMap<Long, Op> removals;

  /** By the time of their errors. */
  private final NavigableMap<Long, Op> failed;

  FailedWrites(List<Op> ops) {
    this.ops = ops;
    writes().filter(op -> op.kind() == Kind.PUT).forEach(put -> puts.put(put.value(), put));
    acknowledged = greatestSoFar(writes().filter(Op::ok), Op::end, Op::start);
    removals = greatestSoFar(writes(), FailedWrites::firstRemoval, Op::end);
    failed = greatestSoFar(writes().filter(op -> op.outcome().isUnknown()), Op::end, Op::end);
  }

  Optional<Violation> firstViolation() {
    return reads().flatMap(read -> check(read).stream()).findFirst();
  }

  /** How often the promise was put to the test: a failure, the next write, and a read of that. */
  long cases() {
    return reads()
        .flatMap(read -> Stream.ofNullable(before(acknowledged, read.start())))
        .distinct()
        .filter(this::followsAFailure)
        .count();
  }

  private boolean followsAFailure(Op write) {
    Op failure = before(failed, write.start());
    Op previous = before(acknowledged, write.start());
    return failure != null && (previous == null || previous.start() < failure.end());
  }

  private Optional<Violation> check(Op read) {
    Op settled = before(acknowledged, read.start());
    Op cause =
        read.value() == Op.ABSENT ? before(removals, read.end() + 1) : puts.get(read.value());
    if (settled == null || cause == null || cause.end() >= settled.start()) {
      return Optional.empty();
    }
    return Optional.of(
        new Violation(
            Promise.SETTLED, "a failed write undid a later one", List.of(cause, settled, read)));
  }

  private static long firstRemoval(Op write) {
    return write.kind() == Kind.DELETE ? write.start() : Lifetime.earliestEnd(write);
  }

  private Stream<Op> writes() {
    return ops.stream().filter(op -> op.writes() && (op.ok() || op.outcome().isUnknown()));
  }

  private Stream<Op> reads() {
    return ops.stream().filter(op -> !op.writes() && op.ok());
  }

  private static NavigableMap<Long, Op> greatestSoFar(
      Stream<Op> ops, ToLongFunction<Op> time, ToLongFunction<Op> rank) {
    var greatest = new TreeMap<Long, Op>();
    for (Op op : ops.sorted(Comparator.comparingLong(time)).toList()) {
      if (greatest.isEmpty()
          || rank.applyAsLong(op) > rank.applyAsLong(greatest.lastEntry().getValue())) {
        greatest.put(time.applyAsLong(op), op);
      }
    }
    return greatest;
  }

  private static @Nullable Op before(NavigableMap<Long, Op> ops, long time) {
    Map.Entry<Long, Op> entry = ops.lowerEntry(time);
    return entry == null ? null : entry.getValue();
  }
}
