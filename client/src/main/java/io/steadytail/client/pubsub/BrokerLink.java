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
import io.steadytail.protocol.proto.PubSubProto.Greeting;
import io.steadytail.protocol.proto.PubSubProto.Interest;
import io.steadytail.protocol.proto.PubSubProto.Interests;
import io.steadytail.protocol.proto.PubSubProto.Publication;
import io.steadytail.protocol.proto.PubSubProto.Result;
import io.steadytail.protocol.pubsub.Broker;
import io.steadytail.protocol.pubsub.Envelope;
import io.steadytail.protocol.pubsub.Topic;
import io.steadytail.transport.Credentials;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The link to one broker, with its unanswered requests and the interests that it is to know. */
final class BrokerLink implements Receiver {
  /** Nobody waits longer for a broker to come up. */
  private static final long DIAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final Logger LOG = LoggerFactory.getLogger(BrokerLink.class);
  private static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int BATCH_BYTES = 64 << 10;

  /** A broker must keep patient messages however busy it is, so it is sent few at a time. */
  private static final int MAX_PATIENT_BYTES = 1 << 20;

  private static final String NO_ROOM = "a node has reached its limit of subscriptions";
  static final String OVERRUN = "this process fell 16 MiB of messages behind a node";
  private static final String FEWER_RIGHTS = "its user's rights have changed";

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

  /** Hears one outcome, by its deadline unless it is patient. */
  interface Asker extends Outcome<Result> {
    /** Neither the link nor the broker holds the request now, which may be after its outcome. */
    default void onGone() {}
  }

  private static final class Request {
    final Body.Builder body;
    final long deadlineNanos;
    final Asker asker;
    final int patientBytes;
    boolean hasOutcome;

    Request(Body.Builder body, long deadlineNanos, Asker asker) {
      this.body = body;
      this.deadlineNanos = deadlineNanos;
      this.asker = asker;
      patientBytes = body.getPublish().getPatient() ? Broker.bytesOf(body.getPublish()) : 0;
    }

    void fail(Failure failure, String reason) {
      if (!hasOutcome) {
        hasOutcome = true;
        asker.failed(failure, reason);
      }
    }
  }

  private record Waiter(long changes, Runnable done) {}

  final Endpoint to;
  private final Loop loop;
  private final Owner owner;
  private final Network network;
  private final Link link;

  /** Those that wait for room on the link. */
  private final SequencedSet<Request> unsent = new LinkedHashSet<>();

  private final SequencedMap<Long, Request> requests = new LinkedHashMap<>();
  private final Map<Topic, Integer> interests = new HashMap<>();
  private final SequencedSet<Topic> untold = new LinkedHashSet<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private State state = State.DIALLING;
  private List<String> rights = List.of();

  /** The number of its present connection. */
  private long connection;

  /** What the broker may be holding of the unanswered requests that are patient. */
  private long patientBytes;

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
    this.network = network;
    this.to = to;
    this.owner = owner;
    usedNanos = loop.nowNanos();
    link = network.connect(to, this);
  }

  State state() {
    return state;
  }

  /** What messages call the broker. If two share it, a subscriber only waits for both. */
  int nameHash() {
    return to.node().hashCode();
  }

  long connection() {
    return connection;
  }

  /** False while subscribers may be on their way back to a broker that has lost them. */
  boolean isSettled() {
    return loop.nowNanos() - settledNanos >= 0;
  }

  /**
   * The link must be up. Requests leave in order, as it has room, and are never sent again. A
   * patient message waits for room past its deadline.
   */
  void ask(Body.Builder body, long deadlineNanos, Asker asker) {
    boolean isFirst = unsent.isEmpty();
    unsent.add(new Request(body, deadlineNanos, asker));
    if (isFirst) {
      sendRequests();
    }
  }

  private void sendRequests() {
    while (!unsent.isEmpty() && brokerHasRoom(unsent.getFirst()) && send(unsent.getFirst().body)) {
      patientBytes += unsent.getFirst().patientBytes;
      requests.put(lastId, unsent.removeFirst());
    }
  }

  private boolean brokerHasRoom(Request request) {
    return request.patientBytes == 0 || patientBytes < MAX_PATIENT_BYTES;
  }

  /** Runs a task once all that the broker has sent so far is here, or the link is down. */
  void whenDrained(Runnable done) {
    if (state == State.UP) {
      Body.Builder nothing = Body.newBuilder().setInterests(Interests.getDefaultInstance());
      ask(nothing, loop.nowNanos(), new Echo(done));
    } else {
      done.run();
    }
  }

  private record Echo(Runnable done) implements Asker {
    @Override
    public void succeeded(Result result) {}

    @Override
    public void failed(Failure failure, String reason) {}

    @Override
    public void onGone() {
      done.run();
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
    List<Topic> topics = new ArrayList<>();
    Interests.Builder batch = Interests.newBuilder();
    int bytes = 0;
    for (Topic topic : untold) {
      bytes += 16 + topic.name().length;
      if (bytes > BATCH_BYTES) {
        break;
      }
      topics.add(topic);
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

  private void onGreeting(Greeting greeting) {
    if (!greeting.getRightsList().containsAll(rights)) {
      dropAll(FEWER_RIGHTS); // The node ended the last connection for that, and not by a fault.
    }
    rights = greeting.getRightsList();
    settledNanos = loop.nowNanos() + TimeUnit.MILLISECONDS.toNanos(greeting.getUnsettledMillis());
    state = State.UP;
    interests.keySet().forEach(this::markUntold);
    sendBatch();
    owner.onLinksChanged();
  }

  private void dropAll(String why) {
    List.copyOf(interests.keySet()).forEach(topic -> owner.onDropped(topic, why));
  }

  private void onResult(long id, Result result) {
    if (id == batchId) {
      batchId = 0;
      confirmed += batchSize;
      result.getTopicsList().forEach(topic -> owner.onDropped(Topic.of(topic), NO_ROOM));
      releaseWaiters();
    }
    Request request = requests.remove(id);
    if (request != null) {
      patientBytes -= request.patientBytes;
      if (!result.getRefusal().isEmpty()) {
        Failure failure = result.getForbidden() ? Failure.FORBIDDEN : Failure.REFUSED;
        request.fail(failure, result.getRefusal());
      } else if (!request.hasOutcome) {
        request.asker.succeeded(result);
      }
      request.asker.onGone();
    }
    sendBatch();
    sendRequests();
  }

  private void releaseWaiters() {
    while (!waiters.isEmpty() && waiters.element().changes <= confirmed) {
      waiters.remove().done.run();
    }
  }

  @Override
  public void onDown(Link lost) {
    if (network.refusalAt(to).filter(Credentials.WRONG::equals).isPresent()) {
      dropAll(to.node() + " says that " + Credentials.WRONG);
    }
    if (state == State.DOWN) {
      return;
    }
    if (state == State.UP && !interests.isEmpty()) {
      LOG.warn("Subscribers here may miss messages, since the link to {} went down", to.node());
    }
    state = State.DOWN;
    connection++;
    patientBytes = 0;
    untold.clear();
    batchId = 0;
    confirmed = changes;
    releaseWaiters();
    String reason = "the link to " + to.node() + " went down";
    while (!requests.isEmpty()) {
      giveUp(requests.pollFirstEntry().getValue(), Failure.UNCERTAIN, reason);
    }
    while (!unsent.isEmpty()) {
      giveUp(unsent.removeFirst(), Failure.REFUSED, reason);
    }
    owner.onLinksChanged();
  }

  private static void giveUp(Request request, Failure failure, String reason) {
    request.fail(failure, reason);
    request.asker.onGone();
  }

  void tick() {
    long now = loop.nowNanos();
    for (Request request : overdue(requests.values(), now)) {
      request.fail(Failure.UNCERTAIN, to.node() + " did not answer in time");
    }
    for (Request request : overdue(unsent, now)) {
      if (!isPatient(request.body) && unsent.remove(request)) {
        giveUp(request, Failure.REFUSED, "the link to " + to.node() + " is full");
      }
    }
    sendBatch();
    sendRequests();
    if (state == State.DIALLING && now - usedNanos > DIAL_NANOS) {
      onDown(link);
    } else if (state == State.UP
        && !interests.isEmpty()
        && now - usedNanos > Broker.HEARTBEAT_NANOS) {
      var unused = send(Body.newBuilder().setInterests(Interests.getDefaultInstance()));
    }
  }

  private static List<Request> overdue(Collection<Request> all, long now) {
    return all.isEmpty()
        ? List.of()
        : all.stream().filter(each -> !each.hasOutcome && now - each.deadlineNanos >= 0).toList();
  }

  /** Whether nobody would hear of a request's refusal. */
  static boolean isPatient(Body.Builder request) {
    return request.hasInterests() || request.getPublish().getPatient();
  }

  boolean isIdle() {
    return interests.isEmpty()
        && requests.isEmpty()
        && unsent.isEmpty()
        && loop.nowNanos() - usedNanos > IDLE_NANOS;
  }

  void close() {
    link.close();
    onDown(link);
  }
}
