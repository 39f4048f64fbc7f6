package io.steadytail.faults.check;

import io.steadytail.faults.history.Call;
import io.steadytail.faults.history.Step;
import io.steadytail.faults.history.Step.Verb;
import io.steadytail.testkit.order.Action;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One key's calls, as actions for the search.
 *
 * <p>Texts that never grow into one that a call names differ only in their length. Where nothing
 * can replace them before the last read, they are dead ends.
 */
final class KeyCalls {
  /**
   * What the record's releases promise about failed writes.
   *
   * @param from those that began earlier may land at any time
   * @param withoutChange whether a conditional write that changes nothing rules them out too
   */
  record Settling(long from, boolean withoutChange) {}

  private final Settling settling;
  private final Map<Long, Part> parts = new LinkedHashMap<>();
  private final NavigableSet<String> named = new TreeSet<>();
  private final boolean counts;
  private final boolean growsUntilRead;

  KeyCalls(List<Call> calls, Settling settling) {
    this.settling = settling;
    for (Call call : calls) {
      if (parts.put(call.id(), new Part(call)) != null) {
        throw new IllegalArgumentException("two calls on one key share an id: " + call);
      }
    }
    for (Call call : counting().toList()) {
      named.addAll(call.replies());
      call.steps().forEach(step -> named.add(step.expected()));
    }
    counts = verbs().anyMatch(verb -> verb == Verb.INCRBY);
    long lastRead = successes(false).mapToLong(Call::start).max().orElse(-1);
    growsUntilRead =
        verbs().allMatch(verb -> verb == Verb.GET || verb == Verb.APPEND)
            && successes(true).allMatch(write -> write.end() < lastRead);
  }

  Stream<Part> parts() {
    return parts.values().stream();
  }

  private Stream<Call> counting() {
    return parts().filter(Part::counts).map(part -> part.call);
  }

  private Stream<Verb> verbs() {
    return counting().flatMap(call -> call.steps().stream()).map(Step::verb);
  }

  private Stream<Call> successes(boolean writes) {
    return counting().filter(call -> call.ok() && call.writes() == writes);
  }

  final class Part implements Action<Cell> {
    final Call call;

    private Part(Call call) {
      this.call = call;
    }

    /** A refused call has no place in the order, and nor has a failed read. */
    boolean counts() {
      return call.ok() || (call.outcome().isUnknown() && call.writes());
    }

    @Override
    public List<String> keys() {
      return List.of(call.key());
    }

    @Override
    public long start() {
      return call.start();
    }

    @Override
    public long end() {
      return call.ok() || call.start() >= settling.from() ? call.end() : Long.MAX_VALUE;
    }

    @Override
    public boolean succeeded() {
      return call.ok();
    }

    @Override
    public @Nullable List<Cell> run(List<Cell> found) {
      Cell cell = found.getFirst();
      if (cell.life() != null && cell.life().latestEnd() < call.start()) {
        return null;
      }
      for (int i = 0; i < call.steps().size(); i++) {
        Cell.Result result = cell.after(call.steps().get(i), call);
        if (call.ok() && !result.reply().equals(call.replies().get(i))) {
          return null;
        }
        cell = result.cell();
      }
      String next = named.ceiling(cell.value());
      if (counts || !cell.exists() || (next != null && next.startsWith(cell.value()))) {
        return List.of(cell);
      }
      return growsUntilRead
          ? null
          : List.of(new Cell("*".repeat(cell.value().length()), cell.life()));
    }

    @Override
    public boolean onlyLooked() {
      return call.ok()
          && IntStream.range(0, call.steps().size())
              .allMatch(
                  i ->
                      call.steps().get(i).verb() == Verb.GET
                          || call.replies().get(i).equals(Step.NO));
    }

    @Override
    public boolean writes(String key, boolean changed) {
      return call.writes() && (changed || call.isPlain() || settling.withoutChange());
    }

    @Override
    public List<Action<Cell>> follows() {
      Part ahead = parts.get(call.follows());
      return ahead == null ? List.of() : List.of(ahead);
    }

    @Override
    public String toString() {
      return call.toString();
    }
  }
}
