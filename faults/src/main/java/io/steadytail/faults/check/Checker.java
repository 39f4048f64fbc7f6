package io.steadytail.faults.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.steadytail.faults.history.Call;
import io.steadytail.faults.history.History;
import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Op;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Stream;

/** Checks a whole record against every promise. */
public final class Checker {
  private static final int SHOWN = 5;

  private final History history;
  private final long keys;
  private final long upgraded;
  private final LongAdder settledFailures = new LongAdder();
  private final List<Violation> violations = new ArrayList<>();

  public Checker(History history) {
    this.history = history;
    upgraded = notes(Note.Kind.UPGRADED).mapToLong(Note::time).max().orElse(0);
    Map<String, List<Op>> byKey = history.ops().stream().collect(groupingBy(Op::key));
    keys = byKey.size() + history.calls().stream().map(Call::key).distinct().count();
    var settling = new KeyCalls.Settling(upgraded, notes(Note.Kind.MIXED).findAny().isEmpty());
    violations.addAll(new CallSearch(history.calls(), settling).violations());
    violations.addAll(
        byKey.values().parallelStream()
            .flatMap(
                ops -> new KeyCheck(ops).firstViolation().or(() -> checkFailedWrites(ops)).stream())
            .toList());
    checkNotes();
  }

  private Optional<Violation> checkFailedWrites(List<Op> ops) {
    List<Op> failed = ops.stream().filter(op -> op.writes() && op.outcome().isUnknown()).toList();
    if (failed.isEmpty() || failed.stream().anyMatch(op -> op.start() < upgraded)) {
      return Optional.empty();
    }
    var check = new FailedWrites(ops);
    settledFailures.add(check.cases());
    return check.firstViolation();
  }

  /** At most one for each key. */
  public List<Violation> violations() {
    return List.copyOf(violations);
  }

  private void checkNotes() {
    Note planned = null;
    for (Note note : history.notes()) {
      if (note.kind() == Note.Kind.BROKEN) {
        violations.add(new Violation(Promise.HEALS, note.toString(), List.of()));
      } else if (note.kind() == Note.Kind.REFUSED_EARLY) {
        violations.add(new Violation(Promise.SHEDS_IN_ORDER, note.toString(), List.of()));
      } else if (note.kind() == Note.Kind.PLANNED) {
        planned = note;
      } else if (note.kind() == Note.Kind.PLANNED_END && planned != null) {
        checkNoFailure(planned, note.time());
      }
    }
    if (notes(Note.Kind.END).findAny().isEmpty()) {
      violations.add(new Violation(Promise.HEALS, "the record has no last reading", List.of()));
    }
  }

  private void checkNoFailure(Note change, long end) {
    List<?> failed =
        Stream.concat(
                history.ops().stream()
                    .filter(op -> op.outcome().isFailure())
                    .filter(op -> op.start() >= change.time() && op.end() <= end),
                history.calls().stream()
                    .filter(call -> call.outcome().isFailure())
                    .filter(call -> call.start() >= change.time() && call.end() <= end))
            .toList();
    if (!failed.isEmpty()) {
      violations.add(
          new Violation(
              Promise.PLANNED_CHANGES,
              failed.size() + " failed after " + change,
              failed.stream().limit(SHOWN).toList()));
    }
  }

  /** Prints what the record holds, and each promise's verdict. */
  public void report(PrintStream out) {
    out.printf("%,d operations on %,d keys%n", history.ops().size() + history.calls().size(), keys);
    out.println("Outcomes: " + count(history.ops().stream(), op -> op.kind() + " " + op.outcome()));
    out.println("Succeeded via: " + count(history.ops().stream().filter(Op::ok), Op::via));
    out.println(
        "Of large values: "
            + count(
                history.ops().stream().filter(op -> op.key().contains("/large")),
                op -> op.kind() + " " + op.outcome()));
    List<Call> conditional = history.calls().stream().filter(call -> !call.isPlain()).toList();
    out.printf(
        "%,d conditional writes: %s%n",
        conditional.size(), count(conditional.stream(), call -> call.outcome().name()));
    out.println("Those succeeded via: " + count(conditional.stream().filter(Call::ok), Call::via));
    out.println("Faults: " + count(notes(Note.Kind.FAULT), note -> note.text().split(" ", 2)[0]));
    out.println("Failed writes that were settled and then read: " + settledFailures);
    out.println("Planned changes: " + notes(Note.Kind.PLANNED).count());
    boolean hasTransactions =
        history.calls().stream().map(Call::id).distinct().count() < history.calls().size();
    for (Promise promise : Promise.values()) {
      if (promise == Promise.ATOMIC && !hasTransactions) {
        continue;
      }
      List<Violation> found = violations.stream().filter(v -> v.promise() == promise).toList();
      out.printf("%-12s %s%n", found.isEmpty() ? "held" : "BROKEN " + found.size(), promise.text());
      for (Violation violation : found.subList(0, Math.min(SHOWN, found.size()))) {
        out.println("  " + violation.reason());
        violation.evidence().forEach(op -> out.println("    " + op));
      }
    }
  }

  private Stream<Note> notes(Note.Kind kind) {
    return history.notes().stream().filter(note -> note.kind() == kind);
  }

  private static <T> Map<String, Long> count(Stream<T> items, Function<T, String> label) {
    return items.collect(groupingBy(label, TreeMap::new, counting()));
  }
}
