package io.steadytail.sim.cluster;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Command.Atomically.Mode;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gathers one request on several keys. The history gets an operation for each key. */
public final class SimTransaction {
  private final SimClient client;
  private final SimCluster cluster;
  private final Map<String, List<Command>> parts = new LinkedHashMap<>();
  private final Map<String, SimClient.Watching> watches = new LinkedHashMap<>();
  private boolean asScript;

  SimTransaction(SimClient client, SimCluster cluster) {
    this.client = client;
    this.cluster = cluster;
  }

  /** At most one of a key's commands may set an expiry. With none, the key is only read. */
  public SimTransaction on(String key, List<Command> commands) {
    parts.put(key, commands);
    return this;
  }

  public SimTransaction watching(SimClient.Watching watching) {
    parts.putIfAbsent(watching.read().key(), List.of());
    watches.put(watching.read().key(), watching);
    return this;
  }

  /** A script then runs the commands, and declares only the first key. */
  public SimTransaction asScript() {
    asScript = true;
    return this;
  }

  /** Returns its operations, in the order of their keys. */
  public List<Operation> send(Duration timeout, Runnable then) {
    List<Operation> operations = new ArrayList<>();
    List<Command> body = new ArrayList<>();
    parts.forEach(
        (key, commands) -> {
          operations.add(
              commands.isEmpty()
                  ? cluster.history().begin(client.name(), Operation.Kind.GET, key, null)
                  : client.beginChange(key, commands));
          body.add(on(key));
          body.add(new Command.Look(true));
          body.addAll(commands);
        });
    cluster.history().declareTransaction(operations);
    boolean writes = operations.stream().anyMatch(Operation::isWrite);
    List<Command> request = new ArrayList<>();
    request.add(new Command.Atomically(writes ? Mode.AS_IN_REDIS : Mode.READ, Answers.MAX_BYTES));
    watches.forEach(
        (key, watching) ->
            request.addAll(List.of(on(key), new Command.IfUnchanged(watching.watch(), 0))));
    String first = operations.getFirst().key();
    request.addAll(asScript ? List.of(on(first), SimScripts.of(body)) : body);
    Outcome<List<Answer>> recorded =
        client.recording(operations, answers -> end(operations, answers), then);
    client.submit(first, request, timeout, unpacking(recorded, body.size()));
    return operations;
  }

  private static Command on(String key) {
    return new Command.On(List.of(Values.encode(key)));
  }

  /** An aborted transaction shows nothing, so it counts as refused. */
  private Outcome<List<Answer>> unpacking(Outcome<List<Answer>> caller, int commands) {
    return new Outcome<>() {
      @Override
      public void succeeded(List<Answer> answers) {
        Answer.Status status = answers.getFirst().status();
        if (status == Answer.Status.FAILED && !Transactions.isOverLimit(answers)) {
          throw new Violation("a transaction met a bug");
        } else if (status != Answer.Status.SKIPPED) {
          cluster.coverage().count("client: transactions " + status);
          caller.failed(Failure.REFUSED, "it was " + status);
        } else if (asScript) {
          SimScripts.unpacking(caller).succeeded(List.of(answers.getLast()));
        } else {
          caller.succeeded(answers.subList(answers.size() - commands, answers.size()));
        }
      }

      @Override
      public void failed(Failure failure, String reason) {
        caller.failed(failure, reason);
      }

      @Override
      public boolean isAwaited() {
        return caller.isAwaited();
      }
    };
  }

  private void end(List<Operation> operations, List<Answer> answers) {
    int from = 0;
    for (Operation operation : operations) {
      List<Command> sent = new ArrayList<>(Objects.requireNonNull(parts.get(operation.key())));
      sent.addFirst(new Command.Look(true));
      List<Answer> own = answers.subList(from + 1, from + 1 + sent.size());
      from += 1 + sent.size();
      if (operation.isWrite()) {
        client.endChange(operation, sent, sent.size() - 1, null, own);
      } else {
        client.endRead(operation, foundIn(own.getFirst()), true);
      }
      SimClient.Watching watching = watches.get(operation.key());
      if (watching != null) {
        cluster.history().endWatch(watching.read(), operation, true);
      }
    }
    boolean wrote = operations.stream().anyMatch(Operation::isWrite);
    cluster.coverage().count("client: transactions that " + (wrote ? "write" : "read"));
  }

  private static @Nullable Found foundIn(Answer look) {
    Content held = look.before();
    return held.exists()
        ? Found.at(0, held.value(), held.valueBytes(), held.expiresAtMillis(), held.type())
        : null;
  }
}
