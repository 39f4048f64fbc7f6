package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.ScanPage;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A client that talks to replicas directly. It is thread-safe, and an application needs only one.
 *
 * <p>Each operation on one key is linearizable, and ends within its timeout. It fails with a {@link
 * RefusedException} or a {@link ForbiddenException} if it was not applied, and with an {@link
 * UncertainException} if it may have been.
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
    try {
      long deadlineNanos = System.nanoTime() + settings.connectTimeout().toNanos();
      Lanes lanes = Lanes.connect(settings);
      var client =
          new SteadytailClient(new HandOff(lanes, false, false), settings.timeout().toNanos());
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
    return new SteadytailClient(new HandOff(operations.lanes(), true, false), timeoutNanos);
  }

  /** Returns null if the key is absent. */
  public byte @Nullable [] get(byte[] key) {
    return this.<byte @Nullable []>await(view -> view.getAsync(key));
  }

  public CompletableFuture<byte @Nullable []> getAsync(byte[] key) {
    var promise =
        new Promise<@Nullable Found, byte @Nullable []>(
            found -> found == null ? null : found.value());
    operations.read(key, true, deadline(), promise);
    return promise.future;
  }

  /** Returns the value with its expiry, or null if the key is absent. */
  public @Nullable Found lookUp(byte[] key) {
    return this.<@Nullable Found>await(view -> view.lookUpAsync(key));
  }

  public CompletableFuture<@Nullable Found> lookUpAsync(byte[] key) {
    var promise = new Promise<@Nullable Found, @Nullable Found>(found -> found);
    operations.read(key, true, deadline(), promise);
    return promise.future;
  }

  /**
   * Returns each key's value, or null, in order. The keys are read one by one, not as a snapshot.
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

  /** Returns whether the key seemed to exist just before. Two racing deletes may both say so. */
  public boolean delete(byte[] key) {
    return await(view -> view.deleteAsync(key));
  }

  public CompletableFuture<Boolean> deleteAsync(byte[] key) {
    var promise = new Promise<Boolean, Boolean>(existed -> existed);
    operations.delete(key, deadline(), promise);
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
    var promise = new Promise<ScanPage, ScanPage>(page -> page);
    operations.scan(cursor, count, deadline(), promise);
    return promise.future;
  }

  /** The callback form, for any thread. Its deadlines are on {@link System#nanoTime}. */
  public Operations operations() {
    return operations;
  }

  public List<Lane> lanes() {
    return operations.lanes().all();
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

  /** Fails the operations in progress, and closes the client with all its views. */
  @Override
  public void close() {
    operations.lanes().close();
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
      var blocking = new HandOff(operations.lanes(), operations.background(), true);
      return operation.apply(new SteadytailClient(blocking, timeoutNanos)).join();
    } catch (CompletionException wrapped) {
      if (wrapped.getCause() instanceof SteadytailException failure) {
        throw failure.traceHere();
      }
      throw wrapped;
    }
  }

  private static final class Promise<T extends @Nullable Object, R extends @Nullable Object>
      implements Outcome<T> {
    final CompletableFuture<R> future = new CompletableFuture<>();
    private final Function<T, R> convert;

    Promise(Function<T, R> convert) {
      this.convert = convert;
    }

    @Override
    public void succeeded(T result) {
      future.complete(convert.apply(result));
    }

    @Override
    public void failed(Failure failure, String reason) {
      future.completeExceptionally(SteadytailException.of(failure, reason));
    }
  }
}
