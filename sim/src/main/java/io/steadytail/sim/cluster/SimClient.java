package io.steadytail.sim.cluster;

import io.steadytail.client.Coordinator;
import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.client.Operations.Watched;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.map.MapFollower;
import io.steadytail.protocol.net.Network;
import io.steadytail.sim.history.History;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Kind;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.sim.history.Violation;
import io.steadytail.testkit.SimLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One life of an application: a production coordinator whose every call goes in the history. */
public final class SimClient {
  private final String name;
  private final SimCluster cluster;
  private final History history;
  private final SimLoop loop;
  private final MapFollower maps;
  private final Coordinator coordinator;
  private final Map<String, byte[]> lastSeen = new HashMap<>();
  private final Set<Operation> awaitedWrites = new LinkedHashSet<>();
  private int unanswered;

  SimClient(String name, SimCluster cluster, CoordinatorSettings settings, boolean knowsChains) {
    this.name = name;
    this.cluster = cluster;
    history = cluster.history();
    loop = cluster.world().newLoop();
    Network network = cluster.network().attach(loop, name);
    maps = new MapFollower(loop, network, cluster.seeds());
    coordinator =
        new Coordinator(
            loop,
            network,
            knowsChains ? maps : new MapsBeforeChains(maps),
            settings.withInterpreter(SimScripts.INTERPRETER));
  }

  public String name() {
    return name;
  }

  public SimLoop loop() {
    return loop;
  }

  public boolean hasMap() {
    return maps.current() != null;
  }

  public boolean isIdle() {
    return unanswered == 0 || !loop.isAlive();
  }

  /** Its callers give up on their writes, as those of a gateway do by closing their connections. */
  public void walkAway() {
    for (Operation write : awaitedWrites) {
      history.end(write, Result.UNCERTAIN);
      write.remark("its caller went away");
    }
    awaitedWrites.clear();
  }

  /** Ends in order, as a gateway or a node's Redis port does at SIGTERM. */
  public void close() {
    loop.execute(
        () -> {
          coordinator.close();
          crash();
        });
  }

  public void crash() {
    walkAway();
    loop.kill();
    cluster.network().reset(name);
  }

  public Operation get(String key, boolean withValue, Duration timeout, Runnable then) {
    Operation read = history.begin(name, Kind.GET, key, null);
    Outcome<@Nullable Found> outcome =
        this.<@Nullable Found>recording(read, found -> endRead(read, found, withValue), then);
    loop.execute(() -> coordinator.read(Values.encode(key), withValue, deadline(timeout), outcome));
    return read;
  }

  /** A read of a collection that a replica may answer from its pages. */
  public Operation query(
      String key, ValueType type, List<Command> commands, Duration timeout, Runnable then) {
    Operation read = history.begin(name, Kind.GET, key, null);
    List<Command> sent = new ArrayList<>(commands);
    sent.addFirst(Listings.commandFor(type));
    Consumer<@Nullable Found> success =
        found -> {
          if (found == null || found.type() != ValueType.REPLY) {
            endRead(read, found, true);
            return;
          }
          cluster.coverage().count("client: reads answered from pages");
          List<Answer> answers = Commands.lookAt(sent, found.content());
          Content held = Listings.foundBy(type, answers.getFirst());
          checkedResult(key, sent, held, answers);
          var whole =
              new Found(
                  held.value(),
                  held.valueBytes(),
                  held.expiresAtMillis(),
                  found.ttlMillis(),
                  held.type());
          endRead(read, whole, true);
        };
    Outcome<@Nullable Found> outcome = this.<@Nullable Found>recording(read, success, then);
    loop.execute(() -> coordinator.query(Values.encode(key), sent, deadline(timeout), outcome));
    return read;
  }

  /** A read that begins a watch. {@code then} is given that, or null after a failure. */
  public Operation watch(String key, Duration timeout, Consumer<@Nullable Watching> then) {
    Operation read = history.begin(name, Kind.GET, key, null);
    List<Watching> begun = new ArrayList<>();
    Outcome<Watched> outcome =
        recording(
            read,
            watched -> {
              endRead(read, watched.found(), true);
              begun.add(new Watching(read, watched.watch()));
            },
            () -> then.accept(begun.isEmpty() ? null : begun.getFirst()));
    loop.execute(() -> coordinator.watch(Values.encode(key), true, deadline(timeout), outcome));
    return read;
  }

  /** A watch, and the read that began it. */
  public record Watching(Operation read, Watch watch) {}

  void endRead(Operation read, @Nullable Found found, boolean withValue) {
    saw(read, found == null ? Content.ABSENT : found.content(), 0);
    if (found != null && found.ttlMillis() >= 0) {
      cluster.expiries.wasTold(read, found.expiresAtMillis() - found.ttlMillis());
    }
    history.endRead(read, Values.nameOf(read.key(), found, withValue));
  }

  public Operation put(String key, int leastBytes, Expiry expiry, Duration timeout, Runnable then) {
    byte[] value = cluster.values.next(key, leastBytes);
    Operation put = history.begin(name, Kind.PUT, key, Values.name(value.length));
    put.does(new Command.Put(value, Expiry.lifeOf(expiry), Command.When.ALWAYS, null, false));
    lastSeen.put(key, value);
    cluster.expiries.track(put, Expiry.lifeOf(expiry));
    Outcome<Boolean> outcome = recording(put, _ -> history.end(put, Result.OK), then);
    loop.execute(
        () -> coordinator.put(Values.encode(key), value, expiry, deadline(timeout), outcome));
    return put;
  }

  public Operation delete(String key, Duration timeout, Runnable then) {
    Operation delete = history.begin(name, Kind.DELETE, key, null);
    delete.does(new Command.Delete(null, false));
    Outcome<Boolean> outcome =
        recording(
            delete,
            existed -> {
              delete.count(existed);
              history.end(delete, Result.OK);
            },
            then);
    loop.execute(() -> coordinator.delete(Values.encode(key), deadline(timeout), outcome));
    return delete;
  }

  /** A conditional write. At most one of its commands may set an expiry. */
  public Operation change(String key, List<Command> commands, Duration timeout, Runnable then) {
    return change(key, null, commands, timeout, then);
  }

  /** The same, under a watch if there is one. If that aborts it, it counts as a read. */
  public Operation change(
      String key,
      @Nullable Watching watching,
      List<Command> commands,
      Duration timeout,
      Runnable then) {
    return send(key, watching, null, commands, false, timeout, then);
  }

  /** A change of a collection, which learns what it found by {@link Listings}. */
  public Operation changeListed(
      String key, ValueType type, List<Command> commands, Duration timeout, Runnable then) {
    return send(key, null, type, commands, false, timeout, then);
  }

  /** A conditional write whose commands are run by a script. */
  public Operation script(String key, List<Command> commands, Duration timeout, Runnable then) {
    cluster.coverage().count("client: scripts");
    return send(key, null, null, commands, true, timeout, then);
  }

  private Operation send(
      String key,
      @Nullable Watching watching,
      @Nullable ValueType listed,
      List<Command> commands,
      boolean asScript,
      Duration timeout,
      Runnable then) {
    Operation change = beginChange(key, commands);
    // The checker needs the value that the commands found, which few of them return.
    List<Command> sent = new ArrayList<>(commands);
    if (watching != null) {
      sent.addFirst(new Command.IfUnchanged(watching.watch(), commands.size()));
      change.remark("if unchanged");
    }
    if (watching != null || Commands.readValue(commands)) {
      sent.addFirst(listed == null ? new Command.Look(true) : Listings.commandFor(listed));
    }
    Consumer<List<Answer>> success =
        answers -> {
          endChange(change, sent, commands.size(), listed, answers);
          if (watching != null) {
            cluster
                .coverage()
                .count("client: watches " + (isAborted(answers) ? "aborted" : "held"));
            history.endWatch(watching.read(), change, !isAborted(answers));
          }
        };
    Outcome<List<Answer>> recorded = recording(change, success, then);
    List<Command> request = asScript ? List.of(SimScripts.of(sent)) : sent;
    Outcome<List<Answer>> outcome = asScript ? SimScripts.unpacking(recorded) : recorded;
    submit(key, request, timeout, outcome);
    return change;
  }

  public SimTransaction transaction() {
    return new SimTransaction(this, cluster);
  }

  void submit(String key, List<Command> request, Duration timeout, Outcome<List<Answer>> outcome) {
    loop.execute(() -> coordinator.change(Values.encode(key), request, deadline(timeout), outcome));
  }

  Operation beginChange(String key, List<Command> commands) {
    Operation change = history.beginChange(name, key, commands);
    cluster.values.compute(key);
    for (Command command : commands) {
      change.remark(() -> cluster.values.describe(key, command));
      if (command instanceof Command.Put put) {
        cluster.expiries.track(change, put.life());
      } else if (command instanceof Command.Expire expire) {
        cluster.expiries.track(change, expire.life());
      }
    }
    return change;
  }

  /** The last {@code own} of those that were sent are the operation's. */
  void endChange(
      Operation change,
      List<Command> sent,
      int own,
      @Nullable ValueType listed,
      List<Answer> answers) {
    Answer first = answers.getFirst();
    Content found = listed == null ? first.before() : Listings.foundBy(listed, first);
    saw(change, found, first.nowMillis());
    remember(change.key(), checkedResult(change.key(), sent, found, answers));
    change.endLivesAsAnswered(
        answers.subList(sent.size() - own, sent.size()), cluster.world().wallMillis());
    boolean done = answers.stream().anyMatch(Answer::isDone);
    cluster.coverage().count("client: conditional writes " + (done ? "done" : "skipped"));
    history.end(change, Result.OK);
  }

  /** The history keeps only what a request found, so its answers must follow from that. */
  private static Content checkedResult(
      String key, List<Command> commands, Content found, List<Answer> answers) {
    Answer first = answers.getFirst();
    if (first.status() == Answer.Status.FAILED) {
      throw new Violation(key, "a command on " + key + " met a bug");
    }
    // The coordinator ends a life at once if the clocks in its read had passed its time.
    for (List<Command> ran : List.of(commands, commands.stream().map(SimClient::ended).toList())) {
      Commands.Applied expected =
          Commands.apply(ran, found, first.nowMillis(), _ -> !isAborted(answers));
      if (Arrays.equals(Answers.encode(ran, expected.answers()), Answers.encode(ran, answers))) {
        return expected.result();
      }
    }
    throw new Violation(key, "answers about " + key + " don't follow from what was found");
  }

  private static boolean isAborted(List<Answer> answers) {
    return answers.getLast().status() == Answer.Status.ABORTED;
  }

  private static Command ended(Command command) {
    return switch (command) {
      case Command.Put put when put.life().kind() == Life.Kind.AT ->
          new Command.Put(put.value(), Life.at(0), put.when(), put.expected(), put.returnsOld());
      case Command.Expire expire when expire.life().kind() == Life.Kind.AT ->
          new Command.Expire(Life.at(0), expire.conditions(), expire.returnsOld());
      default -> command;
    };
  }

  /** A value of at least this length that the key has never been given. */
  public byte[] newValue(String key, int leastBytes) {
    return cluster.values.next(key, leastBytes);
  }

  /** The last value of the key that this client saw or put, to compare with. */
  public byte[] lastSeen(String key) {
    return lastSeen.getOrDefault(key, new byte[0]);
  }

  /** Scans every key, and gives up at the first page that fails. Gives the keys, or null. */
  public void scan(int pageKeys, Duration timeout, Consumer<@Nullable Set<String>> then) {
    long startNanos = loop.nowNanos();
    scan(
        pageKeys,
        false,
        timeout,
        keys -> {
          if (keys != null) {
            history.scanned(name, startNanos, keys);
            cluster.coverage().count("client: whole scans");
          }
          then.accept(keys);
        });
  }

  /** The same for the keys that {@code FLUSHDB} would delete, which need not exist. */
  public void scanToDelete(int pageKeys, Duration timeout, Consumer<@Nullable Set<String>> then) {
    scan(pageKeys, true, timeout, then);
  }

  private void scan(
      int pageKeys, boolean toDelete, Duration timeout, Consumer<@Nullable Set<String>> then) {
    Set<String> keys = new TreeSet<>();
    unanswered++;
    class Pages implements Outcome<ScanPage> {
      void ask(long cursor) {
        loop.execute(() -> coordinator.scan(cursor, pageKeys, toDelete, deadline(timeout), this));
      }

      @Override
      public void succeeded(ScanPage page) {
        page.keys().forEach(key -> keys.add(Values.decode(key)));
        if (page.nextCursor() != 0) {
          ask(page.nextCursor());
          return;
        }
        unanswered--;
        then.accept(keys);
      }

      @Override
      public void failed(Failure failure, String reason) {
        unanswered--;
        then.accept(null);
      }
    }
    new Pages().ask(0);
  }

  @Override
  public String toString() {
    return name;
  }

  private void saw(Operation operation, Content content, long nowMillis) {
    String key = operation.key();
    operation.found(content, nowMillis);
    cluster.expiries.saw(operation, content);
    if (nowMillis != 0) {
      cluster.expiries.wasTold(operation, nowMillis);
    }
    operation.remark(() -> "found " + cluster.values.describe(key, content));
    remember(key, content);
  }

  private void remember(String key, Content content) {
    if (content.value() != null) {
      lastSeen.put(key, content.value());
    }
  }

  private long deadline(Duration timeout) {
    return loop.nowNanos() + timeout.toNanos();
  }

  private <T extends @Nullable Object> Outcome<T> recording(
      Operation operation, Consumer<T> success, Runnable then) {
    return recording(List.of(operation), success, then);
  }

  /** For the operations of one request. */
  <T extends @Nullable Object> Outcome<T> recording(
      List<Operation> operations, Consumer<T> success, Runnable then) {
    unanswered++;
    List<Operation> writes = operations.stream().filter(Operation::isWrite).toList();
    awaitedWrites.addAll(writes);
    return new Outcome<T>() {
      private boolean answered;

      @Override
      public boolean isAwaited() {
        return awaitedWrites.containsAll(writes);
      }

      @Override
      public void succeeded(T result) {
        if (isHeard()) {
          success.accept(result);
        }
        unanswered--;
        then.run();
      }

      @Override
      public void failed(Failure failure, String reason) {
        if (failure == Failure.FORBIDDEN) {
          throw new Violation("forbidden although it had the right: " + operations);
        }
        Result result = failure == Failure.REFUSED ? Result.REFUSED : Result.UNCERTAIN;
        if (isHeard()) {
          operations.forEach(operation -> history.end(operation, result));
        }
        operations.forEach(operation -> operation.remark(reason));
        unanswered--;
        then.run();
      }

      // A second answer counts as heard, so that the history catches it.
      private boolean isHeard() {
        boolean repeated = answered;
        answered = true;
        return awaitedWrites.removeAll(writes) || writes.isEmpty() || repeated;
      }
    };
  }
}
