package io.steadytail.sim.run;

import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimNetwork;
import io.steadytail.testkit.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Bad weather, cuts and resets, and faults aimed at one kind of message. Uniform loss rarely leaves
 * a write on exactly one replica, or stops a node between two steps of a fence. Aiming does.
 */
final class NetworkFaults {
  private record Kind(String name, Predicate<Message> matches) {}

  private static final List<Kind> KINDS =
      List.of(
          kind(Request.Read.class),
          kind(Request.Reserve.class),
          kind(Reply.Reserved.class),
          kind(Request.Write.class),
          kind(Request.Settle.class),
          kind(Reply.Held.class),
          kind(Reply.Stored.class),
          kind(PeerMessage.Pong.class),
          kind(PeerMessage.Exchange.class),
          body(Body.Hello.class),
          body(Body.Noted.class),
          body(Body.News.class),
          body(Body.ListChanges.class),
          body(Body.Listing.class),
          body(Body.Ticketed.class),
          body(Body.Shipment.class),
          body(Body.Fetch.class),
          body(Body.Items.class));

  private static final List<Kind> ROUND_KINDS =
      List.of(
          kind(Request.Change.class),
          kind(Reply.Pending.class),
          kind(Request.Confirm.class),
          kind(Reply.Changed.class),
          chain(ChainMessage.Offer.class),
          chain(ChainMessage.Seconded.class),
          chain(ChainMessage.Decided.class),
          chain(ChainMessage.Holds.class),
          body(Body.Prepare.class),
          body(Body.Promise.class),
          body(Body.Accept.class),
          body(Body.Voted.class),
          body(Body.Commit.class),
          body(Body.Copies.class));

  private final Chaos chaos;
  private final Dice dice;
  private final SimNetwork network;
  private final Workload workload;

  private NetworkFaults(Chaos chaos, Workload workload) {
    this.chaos = chaos;
    this.dice = chaos.dice;
    this.network = chaos.cluster.network();
    this.workload = workload;
  }

  static void offer(Chaos chaos, Workload workload) {
    NetworkFaults faults = new NetworkFaults(chaos, workload);
    chaos.offer(faults::storm);
    chaos.offer(faults::cutOneWay);
    chaos.offer(faults::splitSeals);
    chaos.offer(faults::blindClient);
    chaos.offer(() -> faults.intercept(faults.anyKind()));
    chaos.offer(faults::ambush);
    chaos.offer(faults::breakPeerLink);
    chaos.offer(faults::stallCopies);
    chaos.offerBlow(faults::isolate);
    chaos.offerBlow(faults::reset);
    chaos.offerBlow(faults::reuseAddress);
    if (chaos.dice.oneIn(2)) {
      faults.scatterWrites();
    }
    if (workload.isConditional() && !chaos.dice.oneIn(3)) {
      faults.scatterRounds();
    }
  }

  private Kind anyKind() {
    return dice.pick(workload.isConditional() && dice.oneIn(2) ? ROUND_KINDS : KINDS);
  }

  /** Rounds then stall midway, rivals start, and their steps cross. */
  private void scatterRounds() {
    int oneIn = dice.between(3, 20);
    chaos.note("scattered rounds", "one message in " + oneIn);
    SimNetwork.Filter filter =
        (_, _, message, release) -> {
          boolean caught =
              ROUND_KINDS.stream().anyMatch(kind -> kind.matches.test(message))
                  && dice.oneIn(oneIn);
          if (caught && !dice.oneIn(3)) {
            chaos.after(dice.millis(1, 500), release);
          }
          return !caught;
        };
    network.addFilter(filter);
    chaos.undoAtEnd(() -> network.removeFilter(filter));
  }

  private void storm() {
    Weather weather =
        Weather.CALM
            .withDelay(20_000, dice.spread(1e5, 1e7))
            .withLoss(dice.between(0, 25) / 100.0)
            .withDuplication(dice.between(0, 20) / 100.0)
            .withReordering(dice.between(0, 30) / 100.0, dice.spread(1e6, 1e9));
    chaos.note("bad weather", weather);
    network.setWeather(weather);
    chaos.undoAfter(dice.millis(50, 3000), () -> network.setWeather(Weather.CALM));
  }

  private void cutOneWay() {
    cut(anyHost(), anyHost(), dice.millis(5, 1500));
  }

  /** For several purges, while the third replica and the clients reach both ends. */
  private void breakPeerLink() {
    String one = chaos.anyNode().name();
    String other = chaos.anyNode().name();
    if (!one.equals(other)) {
      Duration time = dice.millis(800, 3000);
      cut(one, other, time);
      cut(other, one, time);
    }
  }

  /** A node gets no values while it is behind, so its next catch-up or move outlasts purges. */
  private void stallCopies() {
    SimNode node = chaos.anyNode();
    Duration time = dice.millis(800, 4000);
    chaos.note("stalled copies", node + " for " + time.toMillis() + " ms");
    SimNetwork.Filter filter =
        (from, _, message, _) ->
            !(from.host().equals(node.name())
                && message instanceof PeerMessage.Exchange call
                && call.body() instanceof Body.Fetch
                && !call.standing().whole()
                && !dice.oneIn(8));
    network.addFilter(filter);
    chaos.undoAfter(time, () -> network.removeFilter(filter));
    chaos.strike(node);
  }

  private void isolate(SimNode node) {
    Duration time = dice.millis(5, 1500);
    // Clients that still reach it would read its stale data, if it were willing to vote.
    for (String other : dice.oneIn(2) ? hosts() : nodeHosts()) {
      cut(node.name(), other, time);
      cut(other, node.name(), time);
    }
    Duration unheard = chaos.cluster.blueprint().replica().pingInterval().multipliedBy(2);
    if (time.compareTo(unheard) > 0 && dice.oneIn(4)) {
      chaos.after(unheard, () -> leap(node));
    }
  }

  private void leap(SimNode node) {
    Duration ahead = dice.millis(10, 60_000);
    chaos.note("clocks gain while cut off", node + " by " + ahead.toMillis() + " ms");
    node.leap(ahead);
    chaos.undoAfter(dice.millis(50, 2000), () -> node.setClockErrorMillis(0));
  }

  /** Two nodes drop out in turn, so that different pairs try to seal within one term. */
  private void splitSeals() {
    long sealMillis = chaos.cluster.blueprint().replica().sealAfter().toMillis();
    chaos.note("rolling cuts", "");
    intercept(body(Body.News.class));
    for (int i = 0; i < 4; i++) {
      chaos.after(
          Duration.ofMillis(dice.between(0, (int) sealMillis + 50)),
          () -> {
            String silent = chaos.anyNode().name();
            Duration time = dice.millis(1, 80).plusMillis(sealMillis);
            SimNetwork.Filter mute =
                (from, _, message, _) ->
                    !(message instanceof PeerMessage.Pong && from.host().equals(silent));
            network.addFilter(mute);
            chaos.undoAfter(time, () -> network.removeFilter(mute));
          });
    }
  }

  /** Makes a client use one particular pair of replicas. */
  private void blindClient() {
    cut(dice.pick(workload.clients()).name(), chaos.anyNode().name(), dice.millis(100, 3000));
  }

  private void cut(String from, String to, Duration time) {
    if (!from.equals(to)) {
      chaos.note("cut", from + " to " + to + " for " + time.toMillis() + " ms");
      network.cut(from, to);
      chaos.undoAfter(time, () -> network.mend(from, to));
    }
  }

  private void reset(SimNode node) {
    chaos.note("connection reset", node);
    network.reset(node.name());
  }

  /** Some hosts find another node at this one's address. */
  private void reuseAddress(SimNode node) {
    String other = chaos.anyNode().name();
    chaos.note("reused address", node + " leads to " + other);
    Duration time = dice.millis(50, 3000);
    for (String host : dice.oneIn(2) ? hosts() : List.of(anyHost())) {
      network.misroute(host, node.name(), other);
      chaos.undoAfter(time, () -> network.misroute(host, node.name(), node.name()));
    }
    network.reset(node.name());
  }

  /** Drops one kind of message for a while, or holds it back and then lets it all through. */
  private void intercept(Kind kind) {
    String host = dice.oneIn(4) ? "" : chaos.anyNode().name();
    boolean drop = dice.oneIn(2);
    Duration time = dice.millis(10, 2000);
    chaos.note(
        drop ? "dropped kind" : "held kind",
        kind.name + " at " + (host.isEmpty() ? "all" : host) + " for " + time.toMillis() + " ms");
    List<Runnable> held = new ArrayList<>();
    SimNetwork.Filter filter =
        (from, to, message, release) -> {
          boolean caught =
              kind.matches.test(message)
                  && (host.isEmpty() || from.host().equals(host) || to.host().equals(host));
          if (caught && !drop) {
            held.add(release);
          }
          return !caught;
        };
    network.addFilter(filter);
    chaos.undoAfter(
        time,
        () -> {
          network.removeFilter(filter);
          held.forEach(Runnable::run);
        });
  }

  /** Throughout the storm, many copies of writes and of replies are lost, or very late. */
  private void scatterWrites() {
    int oneIn = dice.between(2, 6);
    chaos.note("scattered writes", "one copy in " + oneIn);
    SimNetwork.Filter filter =
        (_, _, message, release) -> {
          boolean caught =
              message instanceof Request.Write
                  ? dice.oneIn(oneIn)
                  : message instanceof Reply && dice.oneIn(4 * oneIn);
          if (caught && dice.oneIn(2)) {
            chaos.undoAfter(dice.millis(1, 1500), release);
          }
          return !caught;
        };
    network.addFilter(filter);
    chaos.undoAtEnd(() -> network.removeFilter(filter));
  }

  /** Strikes the node at one end of the next message of some kind, just after it is sent. */
  private void ambush() {
    Kind kind = anyKind();
    boolean[] sprung = {false};
    SimNetwork.Filter trap =
        (from, to, message, _) -> {
          if (!sprung[0] && kind.matches.test(message) && dice.oneIn(2)) {
            sprung[0] = true;
            String host = dice.oneIn(2) ? from.host() : to.host();
            chaos.after(
                dice.millis(0.01, 3), () -> chaos.cluster.named(host).ifPresent(chaos::strike));
            chaos.note("ambush", host + " at a " + kind.name);
          }
          return true;
        };
    network.addFilter(trap);
    chaos.undoAfter(Duration.ofSeconds(1), () -> network.removeFilter(trap));
  }

  private String anyHost() {
    return dice.pick(hosts());
  }

  private List<String> nodeHosts() {
    return chaos.cluster.members().stream().map(SimNode::name).toList();
  }

  private List<String> hosts() {
    List<String> hosts = new ArrayList<>(nodeHosts());
    workload.clients().stream().map(SimClient::name).forEach(hosts::add);
    return hosts;
  }

  private static Kind kind(Class<? extends Message> type) {
    return new Kind(type.getSimpleName(), type::isInstance);
  }

  private static Kind chain(Class<? extends ChainMessage> type) {
    return new Kind(
        type.getSimpleName(),
        message ->
            (message instanceof PeerMessage.ToChain call && type.isInstance(call.message()))
                || (message instanceof PeerMessage.FromChain answer
                    && type.isInstance(answer.message())));
  }

  private static Kind body(Class<? extends Body> type) {
    return new Kind(
        type.getSimpleName(),
        message -> message instanceof PeerMessage.Exchange call && type.isInstance(call.body()));
  }
}
