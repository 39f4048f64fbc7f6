package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.latency.Latencies;
import io.steadytail.core.Preload;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Command.When;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.collection.Table;
import io.steadytail.protocol.collection.WholeValues;
import io.steadytail.protocol.quorum.Time;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client that talks to replicas directly. It is thread-safe, and an application needs only one.
 *
 * <p>Each operation on one key is linearizable, and ends within its timeout. It fails with a {@link
 * RefusedException} or a {@link ForbiddenException} if it was not applied, and with an {@link
 * UncertainException} if it may have been. A conditional write applies at most once, and fails with
 * a {@link WrongValueException} if it does not suit the key's value.
 *
 * <p>Futures complete on the client's threads. What is chained to them should not block: other
 * calls then wait for up to 100 ms, or two fifths of the shortest timeout in use. An array must not
 * change until its operation has ended.
 */
public final class SteadytailClient implements AutoCloseable {
  private final HandOff operations;
  private final long timeoutNanos;

  private SteadytailClient(HandOff operations, long timeoutNanos) {
    this.operations = operations;
    this.timeoutNanos = timeoutNanos;
  }

  /**
   * Returns once it has the cluster's map, and has read from the nodes that are up.
   *
   * @throws RefusedException if no seed answers, or they turn the client down
   */
  public static SteadytailClient connect(ClientSettings settings) {
    Preload.forClient();
    try {
      long deadlineNanos = System.nanoTime() + settings.connectTimeout().toNanos();
      Lanes lanes = Lanes.connect(settings);
      var client =
          new SteadytailClient(
              new HandOff(Keeper.of(lanes), false, false), settings.timeout().toNanos());
      Rehearsal.run(client, lanes.map(), deadlineNanos);
      lanes.countFromNow();
      return client;
    } catch (SteadytailException failure) {
      throw failure.traceHere();
    }
  }

  /** A view of this client with another timeout. It is cheap enough to make for one call. */
  public SteadytailClient withTimeout(Duration timeout) {
    return new SteadytailClient(operations, ClientSettings.checkTimeout(timeout).toNanos());
  }

  /**
   * A view for bulk work, which nodes delay in favour of other requests. Give it a long timeout.
   */
  public SteadytailClient background() {
    return new SteadytailClient(new HandOff(operations.keeper(), true, false), timeoutNanos);
  }

  /** Returns null if the key is absent. */
  public byte @Nullable [] get(byte[] key) {
    return this.<byte @Nullable []>await(view -> view.getAsync(key));
  }

  public CompletableFuture<byte @Nullable []> getAsync(byte[] key) {
    var promise = new Promise<@Nullable Found, byte @Nullable []>(Conditionals::stringOf);
    operations.read(key, true, deadline(), promise);
    return promise.future;
  }

  /**
   * Returns the value with its type and expiry, or null if the key is absent. It is refused if the
   * replicas' clocks disagree on what is left of the value's life.
   */
  public @Nullable Found lookUp(byte[] key) {
    return this.<@Nullable Found>await(view -> view.lookUpAsync(key));
  }

  public CompletableFuture<@Nullable Found> lookUpAsync(byte[] key) {
    var promise = new Promise<@Nullable Found, @Nullable Found>(SteadytailClient::withKnownTtl);
    operations.read(key, true, deadline(), promise);
    return promise.future;
  }

  private static @Nullable Found withKnownTtl(@Nullable Found found) {
    if (found != null && found.ttlMillis() == Found.UNKNOWN_TTL) {
      throw SteadytailException.of(Failure.REFUSED, Time.DISPUTED);
    }
    return found;
  }

  /**
   * Returns each key's string, or null if it has none, in order. Keys that all share a slot are
   * seen at one moment, within a transaction's limits. Others are read one by one.
   */
  public List<byte @Nullable []> getAll(List<byte[]> keys) {
    return await(view -> view.getAllAsync(keys));
  }

  public CompletableFuture<List<byte @Nullable []>> getAllAsync(List<byte[]> keys) {
    var promise = new Promise<List<byte @Nullable []>, List<byte @Nullable []>>(values -> values);
    operations.readAll(keys, deadline(), promise);
    return promise.future;
  }

  /** Returns once two replicas have the value on disk. */
  public void put(byte[] key, byte[] value) {
    put(key, value, Expiry.NEVER);
  }

  public void put(byte[] key, byte[] value, Expiry expiry) {
    this.<@Nullable Void>await(view -> view.putAsync(key, value, expiry));
  }

  public CompletableFuture<@Nullable Void> putAsync(byte[] key, byte[] value) {
    return putAsync(key, value, Expiry.NEVER);
  }

  public CompletableFuture<@Nullable Void> putAsync(byte[] key, byte[] value, Expiry expiry) {
    var promise = new Promise<Boolean, @Nullable Void>(ignored -> null);
    operations.put(key, value, Objects.requireNonNull(expiry), deadline(), promise);
    return promise.future;
  }

  /**
   * Replaces the key with a collection of over 1 MiB or 65,535 members, as the feed gave it, in one
   * step. Allow the timeout a second for every few megabytes. Nobody may change the arrays.
   */
  public CompletableFuture<Boolean> putLargeAsync(
      byte[] key, ValueType type, byte[] value, Expiry expiry) {
    if (!Table.isValueOfAnySize(type, value) || !WholeValues.needsParts(type, value)) {
      throw new IllegalArgumentException("the value is no large " + type.redisName());
    }
    var promise = new Promise<Boolean, Boolean>(existed -> existed);
    operations.copy(key, value, type, expiry, deadline(), promise);
    return promise.future;
  }

  /** Returns whether the key seemed to exist just before. Two racing deletes may both say so. */
  public boolean delete(byte[] key) {
    return await(view -> view.deleteAsync(key));
  }

  public CompletableFuture<Boolean> deleteAsync(byte[] key) {
    var promise = new Promise<Boolean, Boolean>(existed -> existed);
    operations.delete(key, deadline(), promise);
    return promise.future;
  }

  /** Puts the value only if the key is absent, and returns whether it did. */
  public boolean putIfAbsent(byte[] key, byte[] value, Expiry expiry) {
    return await(view -> view.putIfAbsentAsync(key, value, expiry));
  }

  public CompletableFuture<Boolean> putIfAbsentAsync(byte[] key, byte[] value, Expiry expiry) {
    return apply(
        key, Conditionals.put(value, Expiry.lifeOf(expiry), When.ABSENT, false), Answer::isDone);
  }

  /** Puts the value only if the key exists, and returns whether it did. */
  public boolean putIfPresent(byte[] key, byte[] value, Expiry expiry) {
    return await(view -> view.putIfPresentAsync(key, value, expiry));
  }

  public CompletableFuture<Boolean> putIfPresentAsync(byte[] key, byte[] value, Expiry expiry) {
    return apply(
        key, Conditionals.put(value, Expiry.lifeOf(expiry), When.PRESENT, false), Answer::isDone);
  }

  /** Puts the value only if the key has the expected one, where null means absent. */
  public boolean compareAndSet(
      byte[] key, byte @Nullable [] expected, byte[] value, Expiry expiry) {
    return await(view -> view.compareAndSetAsync(key, expected, value, expiry));
  }

  public CompletableFuture<Boolean> compareAndSetAsync(
      byte[] key, byte @Nullable [] expected, byte[] value, Expiry expiry) {
    return apply(key, Conditionals.swap(expected, value, Expiry.lifeOf(expiry)), Answer::isDone);
  }

  /** Deletes the key only if it has the expected value, and returns whether it did. */
  public boolean compareAndDelete(byte[] key, byte[] expected) {
    return await(view -> view.compareAndDeleteAsync(key, expected));
  }

  public CompletableFuture<Boolean> compareAndDeleteAsync(byte[] key, byte[] expected) {
    return apply(key, new Command.Delete(expected.clone(), false), Answer::isDone);
  }

  /** Puts the value, and returns the one that it replaced, or null. */
  public byte @Nullable [] getAndPut(byte[] key, byte[] value, Expiry expiry) {
    return this.<byte @Nullable []>await(view -> view.getAndPutAsync(key, value, expiry));
  }

  public CompletableFuture<byte @Nullable []> getAndPutAsync(
      byte[] key, byte[] value, Expiry expiry) {
    return this.<byte @Nullable []>apply(
        key,
        Conditionals.put(value, Expiry.lifeOf(expiry), When.ALWAYS, true),
        Conditionals::oldValue);
  }

  /** Deletes the key, and returns its value, or null. Only one of racing callers gets it. */
  public byte @Nullable [] getAndDelete(byte[] key) {
    return this.<byte @Nullable []>await(view -> view.getAndDeleteAsync(key));
  }

  public CompletableFuture<byte @Nullable []> getAndDeleteAsync(byte[] key) {
    return this.<byte @Nullable []>apply(
        key, new Command.Delete(null, true), Conditionals::oldValue);
  }

  /** Gives the key another expiry, and returns its value, or null if it is absent. */
  public byte @Nullable [] getAndExpire(byte[] key, Expiry expiry) {
    return this.<byte @Nullable []>await(view -> view.getAndExpireAsync(key, expiry));
  }

  public CompletableFuture<byte @Nullable []> getAndExpireAsync(byte[] key, Expiry expiry) {
    return this.<byte @Nullable []>apply(
        key, new Command.Expire(Expiry.lifeOf(expiry), 0, true), Conditionals::oldValue);
  }

  /** Gives the key another expiry, and returns whether it exists. */
  public boolean expire(byte[] key, Expiry expiry) {
    return await(view -> view.expireAsync(key, expiry));
  }

  public CompletableFuture<Boolean> expireAsync(byte[] key, Expiry expiry) {
    return apply(key, new Command.Expire(Expiry.lifeOf(expiry), 0, false), Answer::isDone);
  }

  /** Adds to an integer in decimal digits, or to zero if absent, and returns the sum. */
  public long increment(byte[] key, long amount) {
    return await(view -> view.incrementAsync(key, amount));
  }

  public CompletableFuture<Long> incrementAsync(byte[] key, long amount) {
    return apply(key, new Command.Add(amount), Conditionals::sum);
  }

  /** Adds bytes to the end of the value, and returns its new length. */
  public int append(byte[] key, byte[] suffix) {
    return await(view -> view.appendAsync(key, suffix));
  }

  public CompletableFuture<Integer> appendAsync(byte[] key, byte[] suffix) {
    return apply(key, new Command.Append(suffix.clone()), answer -> answer.after().valueBytes());
  }

  /** Runs an operation of {@link Hashes}, {@link Sets}, {@link SortedSets} or {@link Geo}. */
  public <T> T run(byte[] key, Op<T> op) {
    // A blocking call ends on a loop, where no function of the application's may run.
    try {
      return await(view -> view.submit(key, op, Function.<Supplier<T>>identity())).get();
    } catch (SteadytailException failure) {
      throw failure.traceHere();
    }
  }

  public <T> CompletableFuture<T> runAsync(byte[] key, Op<T> op) {
    return submit(key, op, Supplier::get);
  }

  /** Its keys must share a slot, as those with one tag do. */
  public <T> T run(Transaction<T> transaction) {
    try {
      return await(view -> view.submit(transaction, Function.<Supplier<T>>identity())).get();
    } catch (SteadytailException failure) {
      throw failure.traceHere();
    }
  }

  public <T> CompletableFuture<T> runAsync(Transaction<T> transaction) {
    return submit(transaction, Supplier::get);
  }

  private <T, R> CompletableFuture<R> submit(
      Transaction<T> transaction, Function<Supplier<T>, R> finish) {
    var promise =
        new Promise<List<Answer>, R>(answers -> finish.apply(() -> transaction.outcomeOf(answers)));
    operations.change(transaction.firstKey(), transaction.request(), deadline(), promise);
    return promise.future;
  }

  private <T, R> CompletableFuture<R> submit(
      byte[] key, Op<T> op, Function<Supplier<T>, R> finish) {
    if (Commands.onlyLook(op.commands)) {
      var promise = new Promise<@Nullable Found, R>(found -> finish.apply(() -> op.lookAt(found)));
      List<Command> query = op.request();
      operations.query(key, Commands.areQuery(query) ? query : List.of(), deadline(), promise);
      return promise.future;
    }
    var promise =
        new Promise<List<Answer>, R>(answers -> finish.apply(() -> op.outcomeOf(answers)));
    operations.change(key, op.request(), deadline(), promise);
    return promise.future;
  }

  /**
   * Reads the key, for an {@link Op#ifUnchanged} that is to apply only if no write comes between.
   */
  public Watched watch(byte[] key) {
    return await(view -> view.watchAsync(key));
  }

  public CompletableFuture<Watched> watchAsync(byte[] key) {
    var promise = new Promise<Watched, Watched>(watched -> watched);
    operations.watch(key, true, deadline(), promise);
    return promise.future;
  }

  /**
   * Runs commands on one key, in order and at one instant, and returns an answer for each. Nobody
   * may change the commands' or the answers' arrays, even afterwards.
   */
  public List<Answer> change(byte[] key, List<Command> commands) {
    return await(view -> view.changeAsync(key, commands));
  }

  public CompletableFuture<List<Answer>> changeAsync(byte[] key, List<Command> commands) {
    var promise = new Promise<List<Answer>, List<Answer>>(answers -> answers);
    operations.change(key, commands, deadline(), promise);
    return promise.future;
  }

  /**
   * Lists about {@code count} keys, and maybe none. A scan starts at cursor zero and ends when it
   * is given zero again. It lists once each key that exists from its start to its end.
   */
  public ScanPage scan(long cursor, int count) {
    return await(view -> view.scanAsync(cursor, count));
  }

  public CompletableFuture<ScanPage> scanAsync(long cursor, int count) {
    return scanAsync(cursor, count, false);
  }

  /** As {@link #scan}, and also lists the absent keys that an unfinished write may yet create. */
  public ScanPage scanToDelete(long cursor, int count) {
    return await(view -> view.scanAsync(cursor, count, true));
  }

  private CompletableFuture<ScanPage> scanAsync(long cursor, int count, boolean toDelete) {
    var promise = new Promise<ScanPage, ScanPage>(page -> page);
    operations.scan(cursor, count, toDelete, deadline(), promise);
    return promise.future;
  }

  /** The callback form, for any thread. Its deadlines are on {@link System#nanoTime}. */
  public Operations operations() {
    return operations;
  }

  /** The client's loops, until it {@link #onRestart restarts} them. */
  public List<Lane> lanes() {
    return operations.lanes().all();
  }

  /**
   * Tells of each fault, such as an {@link Error} on a loop, that made the client replace its
   * {@link #lanes}. The old ones run no more tasks, and their calls fail.
   */
  public void onRestart(Consumer<Throwable> listener) {
    operations.keeper().onRestart(listener);
  }

  /**
   * The index in {@link #lanes} that serves a key for the fewest packets. Any lane can serve it.
   */
  public int laneOf(byte[] key) {
    return operations.lanes().indexOf(key);
  }

  public CoordinatorStats stats() {
    return operations.lanes().stats();
  }

  /**
   * How long the calls of this client and its views have taken, from the call until its outcome was
   * known. Calls that are made directly on a {@link Lane} are not counted.
   */
  public Latencies latencies() {
    return operations.lanes().latencies();
  }

  /**
   * Closes the client with all its views. Calls in progress fail, and writes among them may be
   * uncertain.
   */
  @Override
  public void close() {
    operations.keeper().close();
  }

  private <R extends @Nullable Object> CompletableFuture<R> apply(
      byte[] key, Command command, Function<Answer, R> convert) {
    var promise =
        new Promise<List<Answer>, R>(
            answers -> convert.apply(Conditionals.checked(command, answers.getFirst())));
    operations.change(key, List.of(command), deadline(), promise);
    return promise.future;
  }

  private long deadline() {
    return System.nanoTime() + timeoutNanos;
  }

  /** Waits through an interrupt, since the timeout bounds the wait and the outcome matters. */
  private <T extends @Nullable Object> T await(
      Function<SteadytailClient, CompletableFuture<T>> operation) {
    if (operations.lanes().inLoop()) {
      throw new IllegalStateException("a blocking call on the client's own thread would never end");
    }
    try {
      var blocking = new HandOff(operations.keeper(), operations.background(), true);
      return BlockingWait.join(
          operation.apply(new SteadytailClient(blocking, timeoutNanos)), timeoutNanos);
    } catch (CompletionException wrapped) {
      if (wrapped.getCause() instanceof SteadytailException failure) {
        throw failure.traceHere();
      }
      throw wrapped.getCause() instanceof WrongValueException wrong
          ? new WrongValueException(Objects.requireNonNull(wrong.getMessage()))
          : wrapped;
    }
  }

  private static final class Promise<T extends @Nullable Object, R extends @Nullable Object>
      implements Outcome<T>, OpenCall.Repeatable {
    final CompletableFuture<R> future = new CompletableFuture<>();
    private final Function<T, R> convert;

    Promise(Function<T, R> convert) {
      this.convert = convert;
    }

    @Override
    public void succeeded(T result) {
      R converted;
      try {
        converted = convert.apply(result);
      } catch (Throwable unusable) {
        // It may be the application's, and would only be thrown again if the telling were repeated.
        future.completeExceptionally(unusable);
        return;
      }
      future.complete(converted);
    }

    @Override
    public void failed(Failure failure, String reason) {
      future.completeExceptionally(SteadytailException.of(failure, reason));
    }
  }
}
