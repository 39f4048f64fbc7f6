package io.steadytail.client.pubsub;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.proto.PubSubProto.Body;
import io.steadytail.protocol.proto.PubSubProto.Interest;
import io.steadytail.protocol.proto.PubSubProto.Interests;
import io.steadytail.protocol.proto.PubSubProto.Publication;
import io.steadytail.protocol.proto.PubSubProto.Result;
import io.steadytail.protocol.pubsub.Broker;
import io.steadytail.protocol.pubsub.Envelope;
import io.steadytail.protocol.pubsub.Topic;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The link to one broker, with its unanswered requests and the interests that it is to know. */
final class BrokerLink implements Receiver {
  /** Nobody waits longer for a broker to come up, or to confirm a subscription. */
  static final long DIAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final Logger LOG = LoggerFactory.getLogger(BrokerLink.class);
  private static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int INTERESTS_AT_ONCE = 256;

  private static final String NO_ROOM = "a node has reached its limit of subscriptions";
  private static final String OVERRUN = "this process fell 16 MiB of messages behind a node";

  interface Owner {
    /** Some link has come up or gone down. */
    void onLinksChanged();

    void onDelivery(Publication publication);

    /** The broker has no more interest in the topic than if it had never been told. */
    void onDropped(Topic topic, String why);
  }

  /** One that is {@code DOWN} is still being dialled, but nobody waits for it. */
  enum State {
    DIALLING,
    UP,
    DOWN
  }

  private record Request(long deadlineNanos, Outcome<Result> outcome) {}

  private record Waiter(long changes, Runnable done) {}

  final Endpoint to;
  private final Loop loop;
  private final Owner owner;
  private final Link link;
  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private final Map<Topic, Integer> interests = new HashMap<>();
  private final SequencedSet<Topic> untold = new LinkedHashSet<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private State state = State.DIALLING;

  /** The number of its present connection. */
  private long connection;

  private long lastId;
  private long usedNanos;
  private long settledNanos;

  /** How many topics have entered {@link #untold}, and of how many the broker has said so. */
  private long changes;

  private long confirmed;

  /** The batch of interests that is on its way, if its id is not zero. */
  private long batchId;

  private int batchSize;
  private boolean batchDue;

  BrokerLink(Loop loop, Network network, Endpoint to, Owner owner) {
    this.loop = loop;
    this.to = to;
    this.owner = owner;
    usedNanos = loop.nowNanos();
    link = network.connect(to, this);
  }

  State state() {
    return state;
  }

  long connection() {
    return connection;
  }

  /** False while subscribers may be on their way back to a broker that has lost them. */
  boolean isSettled() {
    return loop.nowNanos() - settledNanos >= 0;
  }

  /** The link must be up. The request is never sent again. */
  void ask(Body.Builder request, long deadlineNanos, Outcome<Result> outcome) {
    if (send(request)) {
      requests.put(lastId, new Request(deadlineNanos, outcome));
    } else {
      outcome.failed(Failure.REFUSED, "the link to " + to.node() + " is full or down");
    }
  }

  private boolean send(Body.Builder request) {
    usedNanos = loop.nowNanos();
    return link.send(new Envelope(request.setId(++lastId).build()));
  }

  void tell(Topic topic, int subscribers) {
    if (subscribers == 0) {
      interests.remove(topic);
    } else {
      interests.put(topic, subscribers);
    }
    if (state != State.DOWN) {
      markUntold(topic);
    }
  }

  private void markUntold(Topic topic) {
    changes += untold.add(topic) ? 1 : 0;
    if (!batchDue) {
      batchDue = true;
      loop.execute(this::sendBatch);
    }
  }

  /** Runs a task once the broker knows all that it has been told so far, or is down. */
  void whenTold(Runnable done) {
    if (confirmed == changes) {
      done.run();
    } else {
      waiters.add(new Waiter(changes, done));
    }
  }

  private void sendBatch() {
    batchDue = false;
    if (state != State.UP || batchId != 0 || untold.isEmpty()) {
      return;
    }
    List<Topic> topics = untold.stream().limit(INTERESTS_AT_ONCE).toList();
    Interests.Builder batch = Interests.newBuilder();
    for (Topic topic : topics) {
      int subscribers = interests.getOrDefault(topic, 0);
      batch.addEntries(Interest.newBuilder().setTopic(topic.toWire()).setSubscribers(subscribers));
    }
    if (send(Body.newBuilder().setInterests(batch))) {
      topics.forEach(untold::remove);
      batchId = lastId;
      batchSize = topics.size();
    }
  }

  @Override
  public void onMessage(Link from, Message message) {
    if (message instanceof Envelope(Body body)) {
      switch (body.getKindCase()) {
        case GREETING -> onGreeting(body.getGreeting());
        case DELIVERY -> owner.onDelivery(body.getDelivery());
        case RESULT -> onResult(body.getId(), body.getResult());
        case OVERRUN -> owner.onDropped(Topic.of(body.getOverrun()), OVERRUN);
        default -> {}
      }
    }
  }

  private void onGreeting(int unsettledMillis) {
    settledNanos = loop.nowNanos() + TimeUnit.MILLISECONDS.toNanos(unsettledMillis);
    state = State.UP;
    interests.keySet().forEach(this::markUntold);
    sendBatch();
    owner.onLinksChanged();
  }

  private void onResult(long id, Result result) {
    if (id == batchId) {
      batchId = 0;
      confirmed += batchSize;
      result.getTopicsList().forEach(topic -> owner.onDropped(Topic.of(topic), NO_ROOM));
      releaseWaiters();
      sendBatch();
      return;
    }
    Request request = requests.remove(id);
    if (request != null && result.getRefusal().isEmpty()) {
      request.outcome.succeeded(result);
    } else if (request != null) {
      Failure failure = result.getForbidden() ? Failure.FORBIDDEN : Failure.REFUSED;
      request.outcome.failed(failure, result.getRefusal());
    }
  }

  private void releaseWaiters() {
    while (!waiters.isEmpty() && waiters.element().changes <= confirmed) {
      waiters.remove().done.run();
    }
  }

  @Override
  public void onDown(Link lost) {
    if (state == State.DOWN) {
      return;
    }
    if (state == State.UP && !interests.isEmpty()) {
      LOG.warn("Subscribers here may miss messages, since the link to {} went down", to.node());
    }
    state = State.DOWN;
    connection++;
    untold.clear();
    batchId = 0;
    confirmed = changes;
    releaseWaiters();
    giveUpOn(List.copyOf(requests.keySet()), "the link to " + to.node() + " went down");
    owner.onLinksChanged();
  }

  private void giveUpOn(List<Long> ids, String reason) {
    for (Long id : ids) {
      Request request = requests.remove(id);
      if (request != null) {
        request.outcome.failed(Failure.UNCERTAIN, reason);
      }
    }
  }

  void tick() {
    long now = loop.nowNanos();
    if (!requests.isEmpty()) {
      giveUpOn(
          requests.entrySet().stream()
              .filter(each -> now - each.getValue().deadlineNanos >= 0)
              .map(Map.Entry::getKey)
              .toList(),
          to.node() + " did not answer in time");
    }
    sendBatch();
    if (state == State.DIALLING && now - usedNanos > DIAL_NANOS) {
      onDown(link);
    } else if (state == State.UP
        && !interests.isEmpty()
        && now - usedNanos > Broker.HEARTBEAT_NANOS) {
      var unused = send(Body.newBuilder().setInterests(Interests.getDefaultInstance()));
    }
  }

  boolean isIdle() {
    return interests.isEmpty() && requests.isEmpty() && loop.nowNanos() - usedNanos > IDLE_NANOS;
  }

  void close() {
    link.close();
    onDown(link);
  }
}
