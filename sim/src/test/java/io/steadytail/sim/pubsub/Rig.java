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
import io.steadytail.protocol.net.Receiver;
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
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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

  /** While they are full, its links take no deliveries. */
  void startWithLinksThatFill(int node, BooleanSupplier full) {
    SimLoop loop = world.newLoop();
    var broker = new Broker(loop);
    Map<Link, Link> filling = new HashMap<>();
    Receiver receiver =
        new Receiver() {
          @Override
          public void onUp(Link link) {
            filling.put(
                link,
                new ForwardingLink() {
                  @Override
                  public Link link() {
                    return link;
                  }

                  @Override
                  public boolean send(Message message) {
                    return !(full.getAsBoolean() && ((Envelope) message).body().hasDelivery())
                        && link.send(message);
                  }
                });
            broker.onUp(filling.get(link));
          }

          @Override
          public void onMessage(Link link, Message message) {
            broker.onMessage(filling.get(link), message);
          }
        };
    network.attach(loop, new Endpoint("n" + node, 1, Endpoint.BROKER)).listen(receiver);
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

    Party(String host) {
      messenger = new Messenger(loop, network.attach(loop, host), 1_500_000_000L);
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
      return this.<Long>call(told -> messenger.publish(channel(name), text.getBytes(UTF_8), told));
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
