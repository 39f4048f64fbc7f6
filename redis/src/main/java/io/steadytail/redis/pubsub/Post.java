package io.steadytail.redis.pubsub;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.pubsub.Inbox;
import io.steadytail.client.pubsub.Messenger;
import io.steadytail.core.Loop;
import io.steadytail.protocol.pubsub.Topic;
import io.steadytail.redis.pipeline.Failures;
import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.route.Mailbox;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One loop's way to its process's messenger. Requests keep their order, and replies come later. */
public final class Post {
  /** As for any other command, it is below the shortest default timeout among stock clients. */
  public static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final Loop loop;
  private final Messenger messenger;
  private final Mailbox there;
  private final Mailbox back;

  public Post(Loop loop, Messenger messenger) {
    this.loop = loop;
    this.messenger = messenger;
    there = new Mailbox(loop, messenger.loop());
    back = new Mailbox(messenger.loop(), loop);
  }

  public void publish(Resp.Unsent.Message message, Consumer<Resp> reply) {
    Outcome<Long> outcome = replying(Resp::of, reply);
    there.post(
        () ->
            messenger.publish(message.channel(), message.payload(), message.isPatient(), outcome));
  }

  public void count(Topic topic, Consumer<Resp> reply) {
    there.post(() -> messenger.count(topic, this.<Long>replying(Resp::of, reply)));
  }

  public void search(Topic.Kind kind, byte @Nullable [] pattern, Consumer<Resp> reply) {
    Function<List<Topic>, Resp> format =
        found -> new Resp.Array(found.stream().map(topic -> Resp.of(topic.name())).toList());
    there.post(() -> messenger.search(kind, pattern, replying(format, reply)));
  }

  Inbox newInbox(Runnable onNews) {
    return messenger.newInbox(() -> loop.execute(onNews));
  }

  /** Its end comes through the inbox, ahead of the topics' messages. */
  void subscribe(Inbox inbox, List<Topic> topics, Runnable done, Consumer<Resp> refused) {
    var outcome =
        new Outcome<Boolean>() {
          @Override
          public void succeeded(Boolean subscribed) {
            inbox.mark(done);
          }

          @Override
          public void failed(Failure failure, String reason) {
            inbox.mark(() -> refused.accept(errorOf(failure, reason)));
          }
        };
    there.post(() -> messenger.subscribe(inbox, topics, outcome));
  }

  /** Its end comes through the inbox, behind the topics' messages. */
  void unsubscribe(Inbox inbox, List<Topic> topics, Runnable done) {
    there.post(() -> messenger.unsubscribe(inbox, topics, () -> inbox.mark(done)));
  }

  void end(Inbox inbox) {
    there.post(() -> messenger.end(inbox, "it was closed"));
  }

  private <T> Outcome<T> replying(Function<T, Resp> format, Consumer<Resp> reply) {
    return new Outcome<>() {
      @Override
      public void succeeded(T result) {
        back.post(() -> reply.accept(format.apply(result)));
      }

      @Override
      public void failed(Failure failure, String reason) {
        back.post(() -> reply.accept(errorOf(failure, reason)));
      }
    };
  }

  private static Resp errorOf(Failure failure, String reason) {
    if (reason.equals(Messenger.NOT_UPGRADED)) {
      return Resp.error("ERR " + reason);
    }
    return failure == Failure.UNCERTAIN
        ? Failures.uncertain("the message may or may not be delivered", reason)
        : Failures.of(failure, reason);
  }
}
