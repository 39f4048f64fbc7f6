package io.steadytail.faults.check;

import io.steadytail.faults.history.Op;
import io.steadytail.faults.history.Op.Kind;
import io.steadytail.faults.history.Op.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Checks one key's operations. The simple checks come first because they name the promise and need
 * only two or three operations as evidence. The search for an order then finds whatever is left.
 */
final class KeyCheck {
  private final List<Op> reads = new ArrayList<>();

  /** Writes that surely took effect, by their end. An uncertain put ends with its first read. */
  private final List<Op> writes = new ArrayList<>();

  private final Map<Long, Op> puts = new HashMap<>();

  /** From each of these times on, an uncertain write may remove the key, once. */
  private final List<Long> possibleRemovals = new ArrayList<>();

  KeyCheck(List<Op> ops) {
    Map<Long, Long> firstRead = new HashMap<>();
    for (Op op : ops) {
      if (op.kind() == Kind.GET && op.ok()) {
        reads.add(op);
        firstRead.merge(op.value(), op.end(), Math::min);
      }
    }
    for (Op op : ops) {
      if (op.writes()) {
        addWrite(op, firstRead);
      }
    }
    writes.sort(Comparator.comparingLong(Op::end));
  }

  private void addWrite(Op write, Map<Long, Long> firstRead) {
    boolean put = write.kind() == Kind.PUT;
    if (write.ok()) {
      writes.add(write);
    } else if (write.outcome().isUnknown()) {
      Long seen = put ? firstRead.get(write.value()) : null;
      if (seen != null) {
        write = write.during(write.start(), Math.max(write.start(), seen));
        writes.add(write);
      } else if (!put) {
        possibleRemovals.add(write.start());
      } else if (write.ttlMillis() > 0) {
        possibleRemovals.add(Math.max(write.start(), Lifetime.earliestEnd(write)));
      }
    }
    if (put && puts.put(write.value(), write) != null) {
      throw new IllegalArgumentException("a value was written twice: " + write);
    }
  }

  Optional<Violation> firstViolation() {
    // For each time, the write that began last among those that had ended by then.
    TreeMap<Long, Op> newest = new TreeMap<>();
    for (Op write : writes) {
      if (newest.isEmpty() || write.start() > newest.lastEntry().getValue().start()) {
        newest.put(write.end(), write);
      }
    }
    return reads.stream()
        .filter(read -> read.value() != Op.ABSENT)
        .flatMap(read -> check(read, newest).stream())
        .findFirst()
        .or(() -> new OrderSearch(reads, writes, possibleRemovals).deadEnd().map(this::explain));
  }

  private Optional<Violation> check(Op read, NavigableMap<Long, Op> newest) {
    Op put = puts.get(read.value());
    if (put == null || put.start() > read.end()) {
      return violation(Promise.NOTHING_INVENTED, "nobody had sent this value", read);
    }
    if (put.outcome() == Outcome.REFUSED || put.outcome() == Outcome.MOVED) {
      return violation(Promise.REFUSED_NOT_APPLIED, "a refused value was read", put, read);
    }
    if (read.start() > Lifetime.latestEnd(put)) {
      return violation(Promise.DELETES_STAY, "an expired value was read", put, read);
    }
    Map.Entry<Long, Op> before = newest.lowerEntry(read.start());
    if (before == null || before.getValue().start() <= put.end()) {
      return Optional.empty();
    }
    Op later = before.getValue();
    return later.kind() == Kind.DELETE
        ? violation(Promise.DELETES_STAY, "a deleted value was read", put, later, read)
        : violation(Promise.WRITES_SURVIVE, "an overwritten value was read", put, later, read);
  }

  private Violation explain(Op stuck) {
    List<Op> all = new ArrayList<>(reads);
    all.addAll(writes);
    all.sort(Comparator.comparingLong(Op::end));
    int at = all.indexOf(stuck);
    List<Op> around = List.copyOf(all.subList(Math.max(0, at - 12), Math.min(all.size(), at + 8)));
    return stuck.kind() == Kind.GET && stuck.value() == Op.ABSENT
        ? new Violation(
            Promise.WRITES_SURVIVE, "nothing had removed the key before " + stuck, around)
        : new Violation(Promise.LINEARIZABLE, "no order has a place for " + stuck, around);
  }

  private static Optional<Violation> violation(Promise promise, String reason, Op... evidence) {
    return Optional.of(new Violation(promise, reason, List.of(evidence)));
  }
}
