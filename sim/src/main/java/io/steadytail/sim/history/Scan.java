package io.steadytail.sim.history;

import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.sim.history.Operation.Kind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * A whole scan. It is no snapshot, and it may show a write that is still in flight. It promises to
 * list a key that exists from its start to its end, and not to list one that is absent throughout.
 */
record Scan(String client, long startNanos, long endNanos, Set<String> keys) {
  void check(Map<String, List<Operation>> byKey) {
    for (String key : keys) {
      if (!mayExist(byKey.getOrDefault(key, List.of()))) {
        throw new Violation(key, key + " was absent throughout, yet " + this);
      }
    }
    byKey.forEach(
        (key, operations) -> {
          if (!keys.contains(key) && !mayBeAbsent(operations)) {
            throw new Violation(key, key + " existed throughout, yet " + this);
          }
        });
  }

  Scan without(String key) {
    Set<String> rest = new TreeSet<>(keys);
    rest.remove(key);
    return new Scan(client, startNanos, endNanos, rest);
  }

  private boolean mayExist(List<Operation> operations) {
    return operations.stream().anyMatch(o -> mayLeave(o, true) && mayShow(o, operations));
  }

  private boolean mayBeAbsent(List<Operation> operations) {
    return !replacedBeforeStart(-1, operations)
        || operations.stream()
            .filter(o -> mayLeave(o, false) || o.mayExpireAtNanos <= endNanos)
            .anyMatch(o -> mayShow(o, operations));
  }

  /** A conditional write that has no answer may leave either. */
  private static boolean mayLeave(Operation write, boolean present) {
    if (write.kind != Kind.CHANGE) {
      return write.kind == (present ? Kind.PUT : Kind.DELETE);
    }
    if (write.found == null) {
      return true;
    }
    Content left = Commands.apply(write.commands, write.found, write.nowMillis).result();
    return left.exists() == present || (!present && left.expires());
  }

  private boolean mayShow(Operation write, List<Operation> operations) {
    return write.mayHaveWritten()
        && write.startNanos <= endNanos
        && !replacedBeforeStart(write.lastEffectNanos(), operations);
  }

  private boolean replacedBeforeStart(long afterNanos, List<Operation> operations) {
    return operations.stream()
        .filter(Operation::mayHaveWritten)
        .anyMatch(o -> o.startNanos > afterNanos && o.lastEffectNanos() < startNanos);
  }

  @Override
  public String toString() {
    return client + "'s SCAN from " + History.time(startNanos) + " listed " + keys;
  }
}
