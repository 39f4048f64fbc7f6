package io.steadytail.sim.scenario;

import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.testkit.SimNetwork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Stops some messages. Those that it has caught are lost, unless it is told to deliver them. */
final class Gate implements SimNetwork.Filter {
  /** Both requests by which a write reserves a version. */
  static final Predicate<Message> RESERVATIONS = Gate::reserves;

  private final SimCluster cluster;
  private final Predicate<Message> kind;
  private final List<Runnable> caught = new ArrayList<>();
  private List<String> senders = List.of();
  private List<String> receivers = List.of();
  private List<String> side = List.of();

  Gate(SimCluster cluster, Predicate<Message> kind) {
    this.cluster = cluster;
    this.kind = kind;
    cluster.network().addFilter(this);
  }

  private static boolean reserves(Message message) {
    return message instanceof Request.Reserve
        || (message instanceof Request.Read read && read.writer() != Request.Read.NO_WRITER);
  }

  static Predicate<Message> exchange(Predicate<Exchange> test) {
    return message -> message instanceof Exchange exchange && test.test(exchange);
  }

  /** A home's message of that kind, or a peer's answer. */
  static Predicate<Message> chain(Class<? extends ChainMessage> kind) {
    return message ->
        (message instanceof PeerMessage.ToChain call && kind.isInstance(call.message()))
            || (message instanceof PeerMessage.FromChain answer
                && kind.isInstance(answer.message()));
  }

  static Predicate<Message> body(Class<? extends Body> type) {
    return exchange(exchange -> type.isInstance(exchange.body()));
  }

  /** Narrows it to what these nodes or clients send. */
  Gate from(Object... hosts) {
    senders = Arrays.stream(hosts).map(Object::toString).toList();
    return this;
  }

  Gate to(Object... hosts) {
    receivers = Arrays.stream(hosts).map(Object::toString).toList();
    return this;
  }

  /** Narrows it to what passes between these hosts and the rest, either way. */
  Gate across(Object... hosts) {
    side = Arrays.stream(hosts).map(Object::toString).toList();
    return this;
  }

  /** Fails if nothing comes, since the scenario would then not be the history that it claims. */
  Gate awaitCatch() {
    cluster.world().await(() -> !caught.isEmpty());
    return this;
  }

  int catches() {
    return caught.size();
  }

  void lift() {
    cluster.network().removeFilter(this);
  }

  void deliver() {
    lift();
    caught.forEach(Runnable::run);
    caught.clear();
  }

  @Override
  public boolean passes(Endpoint from, Endpoint to, Message message, Runnable release) {
    boolean stopped =
        kind.test(message)
            && (side.isEmpty() || side.contains(from.host()) != side.contains(to.host()))
            && (senders.isEmpty() || senders.contains(from.host()))
            && (receivers.isEmpty() || receivers.contains(to.host()));
    if (stopped) {
      caught.add(release);
    }
    return !stopped;
  }
}
