package io.steadytail.client.pubsub;

import com.google.protobuf.UnsafeByteOperations;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.proto.PubSubProto.Body;
import io.steadytail.protocol.proto.PubSubProto.Publication;
import io.steadytail.protocol.proto.PubSubProto.Search;
import io.steadytail.protocol.pubsub.Topic;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Publishes and subscribes for a whole process, over one link to each broker that it needs. It is
 * made on any thread. Its methods are called on its loop, and so are the outcomes, maybe at once.
 */
public final class Messenger {
  public static final String NOT_UPGRADED =
      "publish and subscribe needs cluster version %d: upgrade every node, and run 'steadytail upgrade finish'"
          .formatted(ClusterVersion.RELEASE_0_6);

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Every process has heard of a new map by then. See {@link Homes}. */
  private static final int AGEING_TICKS = 50;

  private final Loop loop;
  private final Network network;
  private final long timeoutNanos;
  private final Map<Endpoint, BrokerLink> links = new LinkedHashMap<>();
  private final Subscribers subscribers;
  private final Arrivals arrivals;
  private final List<ChannelSearch> searches = new ArrayList<>();
  private final BrokerLink.Owner news = new News();
  private @Nullable Homes homes;
  private @Nullable Publisher publisher;

  /** Why nothing can be done, if so. Subscribers may come before the first map. */
  private @Nullable String refusal;

  private boolean closed;
  private boolean ticking;
  private boolean retryDue;
  private int ticks;

  public Messenger(Loop loop, Network network, long timeoutNanos) {
    this.loop = loop;
    this.network = network;
    this.timeoutNanos = timeoutNanos;
    subscribers = new Subscribers(this::linkTo);
    arrivals = new Arrivals(links.values(), subscribers::deliver, subscribers::onLost);
  }

  public Loop loop() {
    return loop;
  }

  /** For any thread. {@code onNews} runs when the inbox stops being empty, and when it ends. */
  public Inbox newInbox(Runnable onNews) {
    return subscribers.newInbox(onNews);
  }

  /** For any thread. */
  public void offer(ClusterMap map) {
    loop.execute(() -> onMap(map));
  }

  private void onMap(ClusterMap map) {
    if (closed) {
      return;
    }
    refusal = map.clusterVersion() < ClusterVersion.RELEASE_0_6 ? NOT_UPGRADED : null;
    if (refusal == null) {
      follow(homes == null ? new Homes(map, map, map) : homes.with(map));
    } else {
      subscribers.endAll(refusal);
    }
  }

  private void follow(Homes newer) {
    homes = newer;
    publisher = publisher == null ? new Publisher(loop, this::linkTo, newer) : publisher;
    publisher.follow(newer);
    subscribers.follow(newer);
    keepTicking();
  }

  /**
   * Tells how many subscriptions it was sent to. Nobody may change the payload afterwards.
   *
   * @param isPatient whether it waits for room rather than be refused, since nobody would send it
   *     again. The caller must bound such messages.
   */
  public void publish(Topic channel, byte[] payload, boolean isPatient, Outcome<Long> outcome) {
    Publication.Builder publication =
        Publication.newBuilder()
            .setChannel(channel.toWire())
            .setPatient(isPatient)
            .setPayload(UnsafeByteOperations.unsafeWrap(payload));
    ask(channel, Body.newBuilder().setPublish(publication), outcome);
  }

  /** Counts a channel's subscribers. Given any pattern, it counts the patterns instead. */
  public void count(Topic topic, Outcome<Long> outcome) {
    ask(topic, Body.newBuilder().setCount(topic.toWire()), outcome);
  }

  private void ask(Topic topic, Body.Builder request, Outcome<Long> outcome) {
    if (homes == null || publisher == null || refusal != null) {
      refuse(outcome);
    } else {
      int partition = homes.current().partitionOf(topic.name());
      publisher.ask(partition, request, loop.nowNanos() + timeoutNanos, outcome);
    }
  }

  /** Lists the channels of a kind that have subscribers, and that match the pattern if any. */
  public void search(Topic.Kind kind, byte @Nullable [] pattern, Outcome<List<Topic>> outcome) {
    if (homes == null || refusal != null) {
      refuse(outcome);
      return;
    }
    var wanted = new Topic(kind, pattern == null ? new byte[0] : pattern);
    var search =
        new ChannelSearch(
            homes,
            homes.forSubscribers(Homes.EVERYWHERE).stream().map(this::linkTo).toList(),
            Search.newBuilder().setPattern(wanted.toWire()).setAll(pattern == null).build(),
            loop.nowNanos() + timeoutNanos,
            outcome);
    if (!search.advance()) {
      searches.add(search);
    }
  }

  /**
   * Succeeds once every broker that can be reached knows. The topics' first message enters the
   * inbox after that. An inbox may have only one such call under way.
   */
  public void subscribe(Inbox inbox, List<Topic> topics, Outcome<Boolean> outcome) {
    if (refusal != null) {
      refuse(outcome);
    } else {
      subscribers.subscribe(inbox, topics, outcome);
    }
  }

  /** No more of their messages enter the inbox. {@code done} runs once the brokers know. */
  public void unsubscribe(Inbox inbox, List<Topic> topics, Runnable done) {
    subscribers.unsubscribe(inbox, topics, done);
  }

  /** Ends all of an inbox's subscriptions, and empties it. */
  public void end(Inbox inbox, String why) {
    subscribers.end(inbox, why);
  }

  public void close() {
    closed = true;
    refusal = "the client is closed";
    subscribers.endAll(refusal);
    if (publisher != null) {
      publisher.refuseAll(refusal);
    }
    List.copyOf(links.values()).forEach(BrokerLink::close);
    searches.removeIf(ChannelSearch::advance);
  }

  private void refuse(Outcome<?> outcome) {
    outcome.failed(
        Failure.REFUSED, refusal == null ? "this node is not part of a cluster yet" : refusal);
  }

  private BrokerLink linkTo(Endpoint broker) {
    keepTicking();
    return links.computeIfAbsent(broker, to -> new BrokerLink(loop, network, to, news));
  }

  private void keepTicking() {
    if (!ticking) {
      ticking = true;
      loop.schedule(TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    if (closed) {
      return;
    }
    for (BrokerLink link : List.copyOf(links.values())) {
      link.tick();
      if (link.isIdle()) {
        links.remove(link.to);
        link.close();
      }
    }
    retry();
    if (homes != null && !homes.isSettled() && ++ticks % AGEING_TICKS == 0) {
      follow(homes.aged());
    }
    if (!links.isEmpty() || (homes != null && !homes.isSettled())) {
      keepTicking();
    }
  }

  private void retry() {
    retryDue = false;
    if (publisher != null && !closed) {
      publisher.retry();
      searches.removeIf(ChannelSearch::advance);
    }
  }

  private final class News implements BrokerLink.Owner {
    @Override
    public void onLinksChanged() {
      if (!retryDue) {
        retryDue = true;
        loop.execute(Messenger.this::retry);
      }
    }

    @Override
    public void onDelivery(Publication publication) {
      arrivals.add(publication);
    }

    @Override
    public void onDropped(Topic topic, String why) {
      subscribers.onDropped(topic, why);
    }
  }
}
