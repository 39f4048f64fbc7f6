package io.steadytail.protocol.pubsub;

import io.steadytail.core.Limits;
import io.steadytail.core.Loop;
import io.steadytail.protocol.collection.Glob;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.proto.PubSubProto.Body;
import io.steadytail.protocol.proto.PubSubProto.Greeting;
import io.steadytail.protocol.proto.PubSubProto.Interest;
import io.steadytail.protocol.proto.PubSubProto.Publication;
import io.steadytail.protocol.proto.PubSubProto.Result;
import io.steadytail.protocol.proto.PubSubProto.Search;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * A node's part in publish and subscribe. It passes each message to the processes that have told it
 * of a subscriber. It knows no map and saves nothing: an interest lasts as long as its link.
 */
public final class Broker implements Receiver {
  public static final int MAX_PAYLOAD_BYTES = Limits.MAX_VALUE_BYTES;
  public static final int MAX_LISTED_BYTES = 4 << 20;
  public static final String TOO_MANY_TO_LIST = "the channels' names are over the limit of 4 MiB";

  private static final String TOO_BUSY = "a node has more messages than it can match to patterns";

  /** A process with interests speaks at least so often. */
  public static final long HEARTBEAT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Counted, not timed, so that a pause of this node is not blamed on others. */
  private static final int MOST_SILENT_TICKS = 8;

  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After a start or a pause, subscribers have so long to dial again before publishers come. */
  private static final long RETURN_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long MAX_HELD_BYTES = 128 << 20;

  private final Loop loop;
  private final long maxHeldBytes;
  private final Map<Link, Audience> audiences = new LinkedHashMap<>();
  private final TopicTable<Hearers> subscribers = new TopicTable<>();
  private final Backlog backlog;
  private long heldBytes;
  private long published;
  private boolean ticking;
  private long tickedNanos;
  private long settledNanos;

  /** The process at the other end of a link. */
  private static final class Audience {
    final Link link;
    final Set<Topic> topics = new HashSet<>();

    /** Those that have lost a message, of which it has yet to be told. */
    final Set<Topic> overrun = new LinkedHashSet<>();

    /** Answers that found the link full. A full link reads no requests, so they are few. */
    final List<Envelope> unsent = new ArrayList<>(0);

    int silentTicks;

    /** The number of the last message that it was sent. */
    long sent;

    Audience(Link link) {
      this.link = link;
    }
  }

  /** How many subscribers of a topic each process has. */
  private record Hearers(Topic topic, Map<Audience, Integer> counts) {}

  public Broker(Loop loop) {
    this(loop, MAX_HELD_BYTES);
  }

  public Broker(Loop loop, long maxHeldBytes) {
    this.loop = loop;
    this.maxHeldBytes = maxHeldBytes;
    backlog = new Backlog(loop);
  }

  @Override
  public void onUp(Link link) {
    if (!ticking) {
      ticking = true;
      unsettle();
      loop.schedule(TICK_NANOS, this::tick);
    }
    noticePause();
    var audience = new Audience(link);
    audiences.put(link, audience);
    long millis = TimeUnit.NANOSECONDS.toMillis(Math.max(0, settledNanos - loop.nowNanos()));
    Greeting.Builder greeting = Greeting.newBuilder().setUnsettledMillis((int) millis);
    Arrays.stream(Rights.values())
        .filter(link.rights()::include)
        .forEach(right -> greeting.addRights(right.name()));
    send(audience, Body.newBuilder().setGreeting(greeting));
  }

  @Override
  public void onDown(Link link) {
    Audience gone = audiences.remove(link);
    if (gone != null) {
      List.copyOf(gone.topics).forEach(topic -> forget(gone, topic));
    }
  }

  @Override
  public void onMessage(Link link, Message message) {
    Audience from = audiences.get(link);
    if (from == null || !(message instanceof Envelope(Body request))) {
      return;
    }
    from.silentTicks = 0;
    if (request.hasPublish()) {
      Publication publication = request.getPublish();
      backlog.add(
          publication,
          subscribers.costOfHearing(publication.getChannel().getText().size()),
          () -> serve(from, request),
          () -> answer(from, request, Result.newBuilder().setRefusal(TOO_BUSY)));
    } else {
      serve(from, request);
    }
  }

  private void serve(Audience from, Body request) {
    Result.Builder result = Result.newBuilder();
    try {
      switch (request.getKindCase()) {
        case PUBLISH -> publish(from.link, request.getPublish(), result);
        case INTERESTS ->
            request.getInterests().getEntriesList().forEach(it -> note(from, it, result));
        case COUNT -> result.setCount(count(Topic.of(request.getCount())));
        case SEARCH -> search(request.getSearch(), result);
        default -> result.setRefusal("this node does not know the request");
      }
    } catch (IllegalArgumentException unfit) {
      result.clear().setRefusal(String.valueOf(unfit.getMessage()));
    }
    answer(from, request, result);
  }

  private static void answer(Audience to, Body request, Result.Builder result) {
    send(to, Body.newBuilder().setId(request.getId()).setResult(result));
  }

  private void publish(Link from, Publication publication, Result.Builder result) {
    Topic channel = Topic.of(publication.getChannel());
    if (!from.rights().include(Rights.WRITE)) {
      result.setForbidden(true).setRefusal("this user may not publish");
      return;
    } else if (channel.kind() == Topic.Kind.PATTERN
        || publication.getSerializedSize() > MAX_PAYLOAD_BYTES + 2 * Topic.MAX_NAME_BYTES) {
      throw new IllegalArgumentException("a message needs a channel, and has at most 4 MiB");
    }
    var delivery = new Envelope(Body.newBuilder().setDelivery(publication).build());
    long number = ++published;
    long count = 0;
    for (Hearers hearers : subscribers.hearing(channel)) {
      List<Audience> behind = new ArrayList<>(0);
      for (Map.Entry<Audience, Integer> each : hearers.counts.entrySet()) {
        Audience audience = each.getKey();
        if (audience.sent == number || audience.link.send(delivery)) {
          audience.sent = number;
          count += each.getValue();
        } else {
          behind.add(audience);
        }
      }
      for (Audience audience : behind) {
        forget(audience, hearers.topic);
        audience.overrun.add(hearers.topic);
      }
    }
    result.setCount(count);
  }

  private static void send(Audience to, Body.Builder body) {
    to.unsent.add(new Envelope(body.build()));
    sendWhatIsOwed(to);
  }

  /**
   * A process that hears of an overrun cuts off those subscribers, as Redis does when it can't keep
   * a message. Overruns go first, so that an answer vouches for all messages before it.
   */
  private static void sendWhatIsOwed(Audience to) {
    to.overrun.removeIf(
        topic -> to.link.send(new Envelope(Body.newBuilder().setOverrun(topic.toWire()).build())));
    to.unsent.removeIf(to.link::send);
  }

  private void note(Audience from, Interest interest, Result.Builder result) {
    Topic topic = Topic.of(interest.getTopic());
    if (interest.getSubscribers() <= 0 || from.overrun.contains(topic)) {
      forget(from, topic);
    } else if (!from.topics.contains(topic) && heldBytes + topic.heldBytes() > maxHeldBytes) {
      result.addTopics(interest.getTopic());
    } else {
      heldBytes += from.topics.add(topic) ? topic.heldBytes() : 0;
      subscribers
          .getOrAdd(topic, () -> new Hearers(topic, new LinkedHashMap<>(2)))
          .counts
          .put(from, interest.getSubscribers());
    }
  }

  private void forget(Audience audience, Topic topic) {
    Hearers hearers = subscribers.get(topic);
    if (hearers != null && audience.topics.remove(topic)) {
      heldBytes -= topic.heldBytes();
      hearers.counts.remove(audience);
      if (hearers.counts.isEmpty()) {
        subscribers.remove(topic);
      }
    }
  }

  private long count(Topic topic) {
    if (topic.kind() == Topic.Kind.PATTERN) {
      return subscribers.patterns();
    }
    Hearers hearers = subscribers.get(topic);
    return hearers == null
        ? 0
        : hearers.counts.values().stream().mapToLong(Integer::longValue).sum();
  }

  private void search(Search search, Result.Builder result) {
    Topic wanted = Topic.of(search.getPattern());
    Predicate<byte[]> matches = search.getAll() ? name -> true : new Glob(wanted.name());
    long bytes = 0;
    for (Topic topic : subscribers.topics()) {
      if (topic.kind() == wanted.kind() && matches.test(topic.name())) {
        bytes += listedBytes(topic);
        if (bytes > MAX_LISTED_BYTES) {
          throw new IllegalArgumentException(TOO_MANY_TO_LIST);
        }
        result.addTopics(topic.toWire());
      }
    }
  }

  /** The room that a message takes while it waits to be matched. */
  public static int bytesOf(Publication message) {
    return Backlog.bytesOf(message);
  }

  public static int listedBytes(Topic channel) {
    return channel.name().length + 8;
  }

  private void tick() {
    noticePause();
    tickedNanos = loop.nowNanos();
    for (Audience audience : List.copyOf(audiences.values())) {
      sendWhatIsOwed(audience);
      if (audience.link.isPeerCatchingUp()) {
        audience.silentTicks = 0;
      } else if (!audience.topics.isEmpty() && ++audience.silentTicks > MOST_SILENT_TICKS) {
        audience.link.close();
        onDown(audience.link);
      }
    }
    loop.schedule(TICK_NANOS, this::tick);
  }

  private void noticePause() {
    if (loop.nowNanos() - tickedNanos > 2 * TICK_NANOS) {
      unsettle();
    }
  }

  private void unsettle() {
    tickedNanos = loop.nowNanos();
    settledNanos = tickedNanos + RETURN_NANOS;
  }
}
