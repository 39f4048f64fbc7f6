package io.steadytail.server.process;

import io.steadytail.client.Lane;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.pubsub.Messenger;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.map.Member;
import io.steadytail.redis.RedisFront;
import io.steadytail.redis.command.Instance;
import io.steadytail.redis.route.KeyRouter;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.Listener;
import io.steadytail.transport.NettyLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The Redis protocol on each loop of a Java client. It lasts as long as those loops. */
public final class Gateway {
  private final List<RedisFront> fronts = new ArrayList<>();
  private final List<Listener.Front> doors = new ArrayList<>();
  private final Instance redis;

  public Gateway(SteadytailClient client, Authenticator authenticator, Interpreter scripts) {
    redis = new Instance(scripts);
    List<KeyRouter.Lane> lanes =
        client.lanes().stream()
            .map(lane -> new KeyRouter.Lane(lane.loop(), lane.coordinator().sharingArrays()))
            .toList();
    Messenger messenger = startPubSub(client.lanes().getFirst());
    for (Lane lane : client.lanes()) {
      var front =
          new RedisFront(
              lane.loop(),
              new KeyRouter(lanes, fronts.size(), client::laneOf),
              lane.maps(),
              authenticator,
              client.lanes().getFirst()::rights,
              () -> Member.NONE,
              redis.join(lane.loop(), () -> null).publishingBy(messenger),
              () -> {}); // A gateway has no background work.
      fronts.add(front);
      doors.add(new Listener.Front(lane.loop(), front::install));
    }
  }

  private static Messenger startPubSub(Lane first) {
    // A failure here is the client's own, which ends the gateway.
    var loop =
        new NettyLoop(
            PubSubLoop.NAME,
            cause ->
                first
                    .loop()
                    .execute(
                        () -> {
                          throw new AssertionError("publish and subscribe failed", cause);
                        }));
    first.loop().eventLoop().terminationFuture().addListener(_ -> loop.close());
    return PubSubLoop.start(first.networkFor(loop), first.loop(), first.maps());
  }

  public List<Listener.Front> doors() {
    return doors;
  }

  public Instance redis() {
    return redis;
  }

  public void finishCommands() {
    fronts.stream().map(RedisFront::drain).toList().forEach(CompletableFuture::join);
  }
}
