package io.steadytail.redis.pubsub;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.steadytail.client.pubsub.Inbox;
import io.steadytail.protocol.pubsub.Topic;
import io.steadytail.protocol.pubsub.Topic.Kind;
import io.steadytail.redis.resp.Resp;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection's subscriptions, and its messages as bytes.
 *
 * <p>A change of subscriptions starts only as the connection's first command, and ends at its mark
 * in the inbox. Replies leave before messages, so its reply has exactly that place among them.
 */
public final class Subscriptions {
  /** Messages are copied so little at a time, since thousands of connections may want each. */
  public static final int SLICE_BYTES = 16 << 10;

  private static final Map<Kind, Resp> MESSAGE = words("message");
  private static final Map<Kind, Resp> SUBSCRIBE = words("subscribe");
  private static final Map<Kind, Resp> UNSUBSCRIBE = words("unsubscribe");

  private final Post post;
  private final Inbox inbox;
  private final Map<Kind, Set<Topic>> topics = new EnumMap<>(Kind.class);

  /** What was taken from the inbox, and did not fit. */
  private Inbox.@Nullable Entry next;

  /** How much of that one's payload has left. */
  private int slicedBytes;

  private boolean forsaken;

  /** {@code onNews} runs on the connection's loop when there is something to take. */
  public Subscriptions(Post post, Runnable onNews) {
    this.post = post;
    inbox = post.newInbox(onNews);
    for (Kind kind : Kind.values()) {
      topics.put(kind, new LinkedHashSet<>());
    }
  }

  private static Map<Kind, Resp> words(String plain) {
    return Map.of(
        Kind.CHANNEL, Resp.encoded(Resp.of(plain)),
        Kind.SHARD_CHANNEL, Resp.encoded(Resp.of("s" + plain)),
        Kind.PATTERN, Resp.encoded(Resp.of("p" + plain)));
  }

  public int count(Kind kind) {
    return of(kind).size();
  }

  public boolean isEmpty() {
    return count(Kind.CHANNEL) + count(Kind.PATTERN) + count(Kind.SHARD_CHANNEL) == 0;
  }

  private Set<Topic> of(Kind kind) {
    return topics.getOrDefault(kind, Set.of());
  }

  public void subscribe(Kind kind, List<Topic> wanted, Consumer<Resp> reply) {
    Runnable done = () -> reply.accept(confirm(SUBSCRIBE, kind, wanted, of(kind)::add));
    post.subscribe(inbox, wanted, done, reply);
  }

  /** No topics stand for all of the kind. */
  public void unsubscribe(Kind kind, List<Topic> named, Consumer<Resp> reply) {
    List<Topic> leaving = named.isEmpty() ? List.copyOf(of(kind)) : named;
    Runnable done = () -> reply.accept(confirm(UNSUBSCRIBE, kind, leaving, of(kind)::remove));
    post.unsubscribe(inbox, leaving, done);
  }

  /** Ends them all without a word. Messages that have not begun to leave never will. */
  public void forsake(Runnable done) {
    List<Topic> all = topics.values().stream().flatMap(Set::stream).toList();
    topics.values().forEach(Set::clear);
    forsaken = true;
    post.unsubscribe(
        inbox,
        all,
        () -> {
          forsaken = false;
          done.run();
        });
  }

  private Resp confirm(Map<Kind, Resp> words, Kind kind, List<Topic> named, Consumer<Topic> apply) {
    List<Resp> replies = new ArrayList<>();
    for (Topic topic : named) {
      apply.accept(topic);
      replies.add(confirmation(words, kind, Resp.of(topic.name())));
    }
    return replies.isEmpty() ? confirmation(words, kind, Resp.NIL) : new Resp.Several(replies);
  }

  private Resp confirmation(Map<Kind, Resp> words, Kind kind, Resp name) {
    int count =
        kind == Kind.SHARD_CHANNEL ? count(kind) : count(Kind.CHANNEL) + count(Kind.PATTERN);
    return new Resp.Push(List.of(words.getOrDefault(kind, Resp.NIL), name, Resp.of(count)), 0);
  }

  /** Why it has been cut off, if it has. */
  public @Nullable String ending() {
    return inbox.ending();
  }

  public long unreadBytes() {
    return inbox.bytes();
  }

  public boolean hasNews() {
    return next != null || !inbox.isEmpty();
  }

  /** Whether part of a message has left, so that no reply may. */
  public boolean isMidMessage() {
    return slicedBytes > 0;
  }

  /** Takes about a slice of messages, or else runs the mark that is next. */
  public @Nullable ByteBuf take(ByteBufAllocator allocator, boolean resp3, boolean wanted) {
    List<Resp> messages = new ArrayList<>();
    int bytes = 0;
    while (bytes < SLICE_BYTES && (next != null || (next = inbox.poll()) != null)) {
      if (next instanceof Inbox.Delivery delivery) {
        if ((wanted && !forsaken) || isMidMessage()) {
          if (delivery.parcel().payload().length > SLICE_BYTES) {
            return messages.isEmpty()
                ? slice(allocator, delivery, resp3)
                : encode(allocator, messages, resp3);
          }
          messages.add(
              new Resp.Several(List.of(headOf(delivery), Resp.of(delivery.parcel().payload()))));
          bytes += messages.getLast().maxBytes();
        }
        next = null;
      } else if (next instanceof Inbox.Mark(Runnable task)) {
        next = null;
        task.run();
        break;
      }
    }
    return messages.isEmpty() ? null : encode(allocator, messages, resp3);
  }

  private static ByteBuf encode(ByteBufAllocator allocator, List<Resp> messages, boolean resp3) {
    var all = new Resp.Several(messages);
    ByteBuf out = allocator.ioBuffer(all.maxBytes());
    all.write(out, resp3);
    return out;
  }

  private ByteBuf slice(ByteBufAllocator allocator, Inbox.Delivery delivery, boolean resp3) {
    var payload = new Resp.Bulk(delivery.parcel().payload());
    Resp head = isMidMessage() ? new Resp.Several(List.of()) : headOf(delivery);
    int from = slicedBytes;
    slicedBytes = Math.min(from + SLICE_BYTES, payload.bytes().length);
    ByteBuf out = allocator.ioBuffer(head.maxBytes() + slicedBytes - from + Resp.FRAMING_BYTES);
    head.write(out, resp3);
    payload.writePart(out, from, slicedBytes);
    if (slicedBytes == payload.bytes().length) {
      slicedBytes = 0;
      next = null;
    }
    return out;
  }

  private static Resp headOf(Inbox.Delivery delivery) {
    Topic topic = delivery.topic();
    Resp word = MESSAGE.getOrDefault(topic.kind(), Resp.NIL);
    Resp channel = Resp.of(delivery.parcel().channel());
    return new Resp.Push(
        topic.kind() == Kind.PATTERN
            ? List.of(word, Resp.of(topic.name()), channel)
            : List.of(word, channel),
        1);
  }

  public void close() {
    post.end(inbox);
  }
}
