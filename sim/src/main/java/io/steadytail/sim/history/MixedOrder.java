package io.steadytail.sim.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.sim.history.Operation.Group;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.SimWorld;
import io.steadytail.testkit.order.Action;
import io.steadytail.testkit.order.Serializability;
import io.steadytail.testkit.order.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The check of keys that have conditional writes, transactions or cuts. It says what an operation
 * on one key finds and leaves, and {@link Serializability} searches for an order.
 */
final class MixedOrder {
  /** The expiry of a write that gave a duration, until some operation has seen it. */
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** Stands for every value that uncertain appends can make, and whose bytes nobody saw. */
  private static final String UNSEEN = "an unseen value";

  private record State(
      @Nullable String value, long expiresAtMillis, long mayExpireAtNanos, ValueType type) {
    static final State ABSENT = new State(null, Item.NEVER, Operation.NEVER, ValueType.STRING);

    Content content(long until) {
      return value == null
          ? Content.ABSENT
          : new Content(value.getBytes(ISO_8859_1), value.length(), until, type);
    }
  }

  private final TreeSet<String> seenValues = new TreeSet<>();

  /** Takes the operations of each key. */
  static void check(Collection<List<Operation>> keys) {
    Serializability<State> search = new Serializability<>(State.ABSENT, State::mayExpireAtNanos);
    Map<Group, List<Part>> groups = new LinkedHashMap<>();
    for (List<Operation> operations : keys) {
      MixedOrder key = new MixedOrder(operations);
      for (Operation operation : operations) {
        Part part = key.new Part(operation);
        if (operation.group != null) {
          groups.computeIfAbsent(operation.group, _ -> new ArrayList<>()).add(part);
        } else if (part.counts()) {
          search.add(part);
        }
      }
    }
    groups.forEach((group, parts) -> add(group, parts, search));
    for (Serializability.DeadEnd<State> end : search.deadEnds()) {
      boolean alone = end.keys().size() == 1;
      throw new Violation(
          alone || end.action().keys().getFirst().contains("}")
              ? end.action().keys().getFirst()
              : "",
          (alone ? "not linearizable" : "not serializable")
              + (end.gaveUp() ? ", as far as searched" : "")
              + ": no order gets past "
              + end.action());
    }
  }

  private static void add(Group group, List<Part> parts, Serializability<State> search) {
    List<Part> counting = parts.stream().filter(Part::counts).toList();
    if (parts.stream().anyMatch(part -> part.operation.result == Result.REFUSED)) {
      if (parts.stream().anyMatch(Part::succeeded)) {
        throw new Violation("only some parts were refused: " + parts);
      }
    } else if (group.isCut()) {
      search.addCut(parts);
    } else if (!counting.isEmpty()) {
      search.add(new Transaction<>(counting));
    }
  }

  private MixedOrder(List<Operation> operations) {
    for (Operation operation : operations) {
      noteSeen(operation.found == null ? null : operation.found.value());
      for (Command command : operation.commands) {
        noteSeen(command.expected());
      }
    }
  }

  private void noteSeen(byte @Nullable [] value) {
    if (value != null) {
      seenValues.add(new String(value, ISO_8859_1));
    }
  }

  private final class Part implements Action<State> {
    private final Operation operation;

    Part(Operation operation) {
      this.operation = operation;
    }

    boolean counts() {
      return succeeded() || operation.mayHaveWritten();
    }

    @Override
    public List<String> keys() {
      return List.of(operation.key);
    }

    @Override
    public long start() {
      return operation.startNanos;
    }

    @Override
    public long end() {
      return operation.endNanos;
    }

    @Override
    public boolean succeeded() {
      return operation.result == Result.OK;
    }

    @Override
    public @Nullable List<State> run(List<State> found) {
      State state = found.getFirst();
      return !succeeded() || fits(operation, state) ? List.of(after(operation, state)) : null;
    }

    @Override
    public boolean onlyLooked() {
      return !changes(operation);
    }

    @Override
    public boolean writes(String key, boolean changed) {
      return !succeeded() || operation.settles();
    }

    @Override
    public Object likeness() {
      return List.of(operation.key, operation.commands);
    }

    @Override
    public String toString() {
      return operation.toString();
    }
  }

  private static boolean fits(Operation operation, State state) {
    Content found = operation.found;
    if (found == null || !found.exists() || state.value == null) {
      return found == null || found.exists() == (state.value != null);
    }
    boolean sameValue =
        found.value() != null
            ? state.value.equals(new String(found.value(), ISO_8859_1))
            : state.value.equals(UNSEEN)
                || (state.value.length() == found.valueBytes() && !expects(operation, state.value));
    return sameValue
        && found.type() == state.type
        && (found.expiresAtMillis() == state.expiresAtMillis
            || (found.expires() && state.expiresAtMillis == UNKNOWN));
  }

  /** An answer leaves out the value only if that is none of the expected ones. */
  private static boolean expects(Operation operation, String value) {
    return operation.commands.stream()
        .map(Command::expected)
        .anyMatch(each -> each != null && value.equals(new String(each, ISO_8859_1)));
  }

  private static boolean changes(Operation operation) {
    return operation.found == null
        || Commands.apply(operation.commands, operation.found, operation.nowMillis).changes();
  }

  private State after(Operation operation, State state) {
    long expiredAt =
        operation.found == null ? state.expiresAtMillis : operation.found.expiresAtMillis();
    if (!changes(operation)) {
      return state.expiresAtMillis == UNKNOWN
          ? new State(state.value, expiredAt, state.mayExpireAtNanos, state.type)
          : state;
    }
    Content before = state.content(expiredAt);
    Content result = Commands.apply(operation.commands, before, operation.nowMillis).result();
    if (result.value() == null) {
      return State.ABSENT;
    }
    String value = new String(result.value(), ISO_8859_1);
    boolean guessed = operation.result != Result.OK && appends(operation);
    if (value.startsWith(UNSEEN) || (guessed && !startsASeenValue(value))) {
      value = UNSEEN;
    }
    long at = result.expiresAtMillis();
    if (at == expiredAt || !result.expires()) {
      return new State(
          value, at, result.expires() ? state.mayExpireAtNanos : Operation.NEVER, result.type());
    }
    // With no answer, the time of the write is zero, so a duration ends long before the world
    // began.
    boolean known = operation.found != null || at > SimWorld.START_WALL_MILLIS / 2;
    return new State(value, known ? at : UNKNOWN, operation.mayExpireAtNanos, result.type());
  }

  private static boolean appends(Operation operation) {
    return operation.commands.stream().anyMatch(Command.Append.class::isInstance);
  }

  private boolean startsASeenValue(String value) {
    String next = seenValues.ceiling(value);
    return next != null && next.startsWith(value);
  }
}
