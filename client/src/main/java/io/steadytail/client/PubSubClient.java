package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.pubsub.Inbox;
import io.steadytail.client.pubsub.Messenger;
import io.steadytail.core.ClusterVersion;
import io.steadytail.protocol.pubsub.Broker;
import io.steadytail.protocol.pubsub.Topic;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Publishes and subscribes, on the same channels as Redis's {@code PUBLISH} and {@code SUBSCRIBE}.
 * A message arrives at most once, and in order for each publisher and channel. Subscriptions
 * outlast any failure of the nodes, though messages may be lost meanwhile.
 *
 * <p>It is thread-safe, and has a thread and connections of its own. Arrays are copied.
 */
public final class PubSubClient implements AutoCloseable {
  /**
   * Calls end sooner, unless an {@link Error} has ended the loop or a slow link holds up a
   * subscription.
   */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_QUEUED_BYTES = 64 << 20;
  private static final int CALL_BYTES = 256;

  /**
   * @param pattern the one that matched, or null for a subscription to the channel itself
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Message(byte[] channel, byte @Nullable [] pattern, byte[] payload) {}

  private final Lanes lanes;
  private final Messenger messenger;
  private final long patienceNanos;
  private final Semaphore room = new Semaphore(MAX_QUEUED_BYTES);
  private boolean closed;

  private PubSubClient(Lanes lanes, Duration timeout) {
    this.lanes = lanes;
    Lane lane = lanes.all().getFirst();
    messenger = new Messenger(lane.loop(), lane.network(), timeout.toNanos());
    patienceNanos = timeout.toNanos() + GRACE_NANOS;
    messenger.offer(lanes.map());
    lane.loop().execute(() -> lane.maps().subscribe(messenger::offer));
  }

  /**
   * @throws RefusedException if no seed answers, or the cluster has not been upgraded
   */
  public static PubSubClient connect(ClientSettings settings) {
    Lanes lanes = Lanes.connect(settings.withLoops(1));
    if (lanes.map().clusterVersion() < ClusterVersion.RELEASE_0_6) {
      lanes.close();
      throw new RefusedException(Messenger.NOT_UPGRADED).traceHere();
    }
    var client = new PubSubClient(lanes, settings.timeout());
    try {
      var unused = client.subscribers(new byte[0]); // The first dial loads code for a long time.
    } catch (RefusedException unreachable) {
      // Other channels have other nodes.
    }
    return client;
  }

  /**
   * Returns how many subscriptions in the whole cluster it was sent to.
   *
   * @throws IllegalArgumentException if the channel is over 1 KiB, or the payload over 4 MiB
   * @throws RefusedException if it was not sent
   * @throws UncertainException if it may have been
   * @throws ForbiddenException if the user may not write
   */
  public long publish(byte[] channel, byte[] payload) {
    return await(send(channel, payload));
  }

  /** Messages keep the order of their calls. The futures complete in the common pool. */
  public CompletableFuture<Long> publishAsync(byte[] channel, byte[] payload) {
    return send(channel, payload)
        .whenCompleteAsync((count, failure) -> {}, ForkJoinPool.commonPool());
  }

  private CompletableFuture<Long> send(byte[] channel, byte[] payload) {
    if (payload.length > Broker.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "a message of " + payload.length + " bytes is over the limit of 4 MiB");
    }
    var topic = new Topic(Topic.Kind.CHANNEL, channel.clone());
    byte[] copy = payload.clone();
    return call(
        channel.length + copy.length, outcome -> messenger.publish(topic, copy, false, outcome));
  }

  /** Counts a channel's subscribers in the whole cluster, without those of patterns. */
  public long subscribers(byte[] channel) {
    var topic = new Topic(Topic.Kind.CHANNEL, channel.clone());
    return await(this.<Long>call(channel.length, outcome -> messenger.count(topic, outcome)));
  }

  /**
   * Returns once every node that serves the channels, and can be reached, knows of it.
   *
   * @throws RefusedException if this client or a node has reached its limit of subscriptions
   */
  public Subscription subscribe(byte[]... channels) {
    return subscribe(Topic.Kind.CHANNEL, channels);
  }

  /** The same for patterns, as in Redis: {@code *}, {@code ?}, {@code [a-z]} and {@code \}. */
  public Subscription subscribeToPatterns(byte[]... patterns) {
    return subscribe(Topic.Kind.PATTERN, patterns);
  }

  private Subscription subscribe(Topic.Kind kind, byte[][] names) {
    List<Topic> topics = Arrays.stream(names).map(name -> new Topic(kind, name.clone())).toList();
    var subscription = new Subscription();
    try {
      await(this.<Boolean>call(0, told -> messenger.subscribe(subscription.inbox, topics, told)));
    } catch (SteadytailException failure) {
      subscription.close();
      throw failure;
    }
    return subscription;
  }

  /** Ends its subscriptions. Messages on their way may be uncertain. */
  @Override
  public void close() {
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      messenger.loop().execute(messenger::close);
    }
    lanes.close();
  }

  private synchronized <T> CompletableFuture<T> call(int bytes, Consumer<Outcome<T>> request) {
    if (closed || lanes.isAbandoned()) {
      return CompletableFuture.failedFuture(ended());
    } else if (!room.tryAcquire(CALL_BYTES + bytes)) {
      return CompletableFuture.failedFuture(new RefusedException("64 MiB of calls are waiting"));
    }
    var future = new CompletableFuture<T>();
    var outcome =
        new Outcome<T>() {
          @Override
          public void succeeded(T result) {
            future.complete(result);
          }

          @Override
          public void failed(Failure failure, String reason) {
            future.completeExceptionally(SteadytailException.of(failure, reason));
          }
        };
    messenger
        .loop()
        .execute(
            () -> {
              room.release(CALL_BYTES + bytes);
              request.accept(outcome);
            });
    return future
        .orTimeout(patienceNanos, TimeUnit.NANOSECONDS)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure instanceof TimeoutException
                        ? new UncertainException(
                            "the client's thread has stopped, or is far behind")
                        : failure));
  }

  private RefusedException ended() {
    return new RefusedException(
        lanes.isAbandoned() ? "the client has failed: " + lanes.fault() : "the client is closed");
  }

  private static <T> T await(CompletableFuture<T> outcome) {
    try {
      return outcome.join();
    } catch (CompletionException wrapped) {
      throw wrapped.getCause() instanceof SteadytailException it ? it.traceHere() : wrapped;
    }
  }

  /** The messages of some channels or patterns. One thread polls it, and any may close it. */
  public final class Subscription implements AutoCloseable {
    private final Semaphore news = new Semaphore(0);
    private final Inbox inbox = messenger.newInbox(news::release);

    private Subscription() {}

    /**
     * Returns the next message, or null if none comes within the wait.
     *
     * @throws RefusedException if it is closed, or was cut off with 32 MiB of messages unread
     */
    public @Nullable Message poll(Duration wait) throws InterruptedException {
      long startNanos = System.nanoTime();
      long waitNanos = TimeUnit.NANOSECONDS.convert(wait);
      do {
        news.drainPermits();
        if (inbox.poll() instanceof Inbox.Delivery(Topic topic, Inbox.Parcel parcel)) {
          byte[] pattern = topic.kind() == Topic.Kind.PATTERN ? topic.name().clone() : null;
          return new Message(parcel.channel().clone(), pattern, parcel.payload().clone());
        } else if (inbox.ending() != null) {
          throw new RefusedException("the subscription has ended: " + inbox.ending()).traceHere();
        } else if (lanes.isAbandoned()) {
          throw ended().traceHere();
        }
      } while (news.tryAcquire(waitNanos - (System.nanoTime() - startNanos), TimeUnit.NANOSECONDS));
      return null;
    }

    @Override
    public void close() {
      messenger.loop().execute(() -> messenger.end(inbox, "it was closed"));
    }
  }
}
