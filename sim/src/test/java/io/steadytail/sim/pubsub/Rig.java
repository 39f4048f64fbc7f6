package io.steadytail.sim.pubsub;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.pubsub.Inbox;
import io.steadytail.client.pubsub.Messenger;
import io.steadytail.core.ClusterVersion;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapHeader;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.ForwardingLink;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.proto.PubSubProto.Body;
import io.steadytail.protocol.pubsub.Broker;
import io.steadytail.protocol.pubsub.Envelope;
import io.steadytail.protocol.pubsub.Topic;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimNetwork;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Brokers at the hosts n1, n2 and so on. Partition p is on the three that follow node p. */
final class Rig {
  final SimWorld world;
  final SimNetwork network;
  final Map<Integer, SimLoop> brokers = new HashMap<>();
  ClusterMap map;

  Rig(long seed, int nodes, int partitions) {
    world = new SimWorld(seed);
    network = new SimNetwork(world);
    network.useCodecs(List.of(Envelope.CODEC));
    var members = new TreeMap<Integer, Member>();
    for (int id = 1; id <= nodes; id++) {
      members.put(id, new Member(id, "n" + id, "z", "n" + id, 1, 1, Member.Status.ACTIVE));
      start(id, Long.MAX_VALUE);
    }
    List<Placement> placements =
        IntStream.range(0, partitions)
            .mapToObj(p -> IntStream.range(p, p + 3).mapToObj(i -> 1 + i % nodes).toList())
            .map(ids -> Placement.stable(1, ids))
            .toList();
    MapHeader header = MapHeader.EMPTY.withClusterVersion(ClusterVersion.RELEASE_0_6);
    map = new ClusterMap(new UUID(1, 1), 1, members, placements, header);
  }

  static Topic channel(String name) {
    return new Topic(Topic.Kind.CHANNEL, name.getBytes(UTF_8));
  }

  static Topic pattern(String text) {
    return new Topic(Topic.Kind.PATTERN, text.getBytes(UTF_8));
  }

  void start(int node, long roomBytes) {
    SimLoop loop = world.newLoop();
    brokers.put(node, loop);
    network
        .attach(loop, new Endpoint("n" + node, 1, Endpoint.BROKER))
        .listen(new Broker(loop, roomBytes));
  }

  /** Starts a node anew, with a broker that sees each link through a wrapper. */
  void restartWith(int node, UnaryOperator<Link> wrapper) {
    kill(node);
    SimLoop loop = world.newLoop();
    var broker = new Broker(loop);
    Map<Link, Link> wrapped = new HashMap<>();
    Receiver receiver =
        new Receiver() {
          @Override
          public void onUp(Link link) {
            broker.onUp(wrapped.computeIfAbsent(link, wrapper));
          }

          @Override
          public void onMessage(Link link, Message message) {
            broker.onMessage(wrapped.get(link), message);
          }
        };
    brokers.put(node, loop);
    network.attach(loop, new Endpoint("n" + node, 1, Endpoint.BROKER)).listen(receiver);
  }

  /** A link that has no room for some messages. */
  record Filling(Link link, Predicate<Body> isTooMuch) implements ForwardingLink {
    @Override
    public boolean send(Message message) {
      return !isTooMuch.test(((Envelope) message).body()) && link.send(message);
    }
  }

  /** Holds back all that one host sends to another, until the result is run. */
  Runnable holdBack(String from, String to) {
    List<Runnable> held = new ArrayList<>();
    SimNetwork.Filter filter =
        (sender, receiver, _, release) ->
            !(sender.host().equals(from) && receiver.host().equals(to) && held.add(release));
    network.addFilter(filter);
    return () -> {
      network.removeFilter(filter);
      held.forEach(Runnable::run);
    };
  }

  void kill(int node) {
    brokers.remove(node).kill();
    network.reset("n" + node);
  }

  void run(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  String await(CompletableFuture<String> answer) {
    world.await(answer::isDone);
    return answer.join();
  }

  /** A messenger on a host of its own. Its calls give their result or their failure as text. */
  final class Party {
    final SimLoop loop = world.newLoop();
    final Messenger messenger;

    boolean linksAreFull;
    Optional<String> refusal = Optional.empty();

    Party(String host) {
      Network plain = network.attach(loop, host);
      var own =
          new Network() {
            @Override
            public Link connect(Endpoint to, Receiver receiver) {
              return new Filling(plain.connect(to, receiver), _ -> linksAreFull);
            }

            @Override
            public void listen(Receiver receiver) {
              plain.listen(receiver);
            }

            @Override
            public Optional<String> refusalAt(Endpoint address) {
              return refusal;
            }
          };
      messenger = new Messenger(loop, own, 1_500_000_000L);
      messenger.offer(map);
    }

    <T> CompletableFuture<String> call(Consumer<Outcome<T>> request) {
      var answer = new CompletableFuture<String>();
      var outcome =
          new Outcome<T>() {
            @Override
            public void succeeded(T result) {
              answer.complete(result.toString());
            }

            @Override
            public void failed(Failure failure, String reason) {
              answer.complete(failure + " " + reason);
            }
          };
      loop.execute(() -> request.accept(outcome));
      return answer;
    }

    CompletableFuture<String> send(String name, String text) {
      return send(name, text, false);
    }

    CompletableFuture<String> send(String name, String text, boolean isPatient) {
      byte[] payload = text.getBytes(UTF_8);
      return this.<Long>call(told -> messenger.publish(channel(name), payload, isPatient, told));
    }

    String publish(String name, String text) {
      return await(send(name, text));
    }

    String count(Topic topic) {
      return await(this.<Long>call(told -> messenger.count(topic, told)));
    }

    String subscribe(Inbox inbox, Topic... topics) {
      return await(this.<Boolean>call(told -> messenger.subscribe(inbox, List.of(topics), told)));
    }

    Inbox subscribe(Topic... topics) {
      Inbox inbox = messenger.newInbox(() -> {});
      var _ = subscribe(inbox, topics);
      return inbox;
    }
  }

  List<String> read(Inbox inbox) {
    run(1);
    List<String> texts = new ArrayList<>();
    while (inbox.poll() instanceof Inbox.Delivery delivery) {
      texts.add(new String(delivery.parcel().payload(), UTF_8));
    }
    return texts;
  }
}
