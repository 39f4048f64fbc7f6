package io.steadytail.sim.cluster;

import io.steadytail.client.Coordinator;
import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.map.MapFollower;
import io.steadytail.protocol.net.Network;
import io.steadytail.standby.MirrorNetwork;
import io.steadytail.testkit.SimLoop;
import java.time.Duration;
import java.util.List;

/** A client whose conditional writes go under a term, as a switch's do. */
public final class TermHolder {
  private final SimLoop loop;
  private final Coordinator client;

  public TermHolder(SimCluster cluster, long term) {
    loop = cluster.world().newLoop();
    Network network = cluster.network().attach(loop, "holder");
    var maps = new MapFollower(loop, network, cluster.seeds());
    client =
        new Coordinator(
            loop, new MirrorNetwork(network, term), maps, CoordinatorSettings.defaults());
    cluster.world().await(() -> maps.current() != null);
  }

  /** Nobody waits for the outcome. */
  public void send(byte[] key, Command command) {
    var unheard =
        new Outcome<List<Answer>>() {
          @Override
          public void succeeded(List<Answer> answers) {}

          @Override
          public void failed(Failure failure, String reason) {}
        };
    long deadline = loop.nowNanos() + Duration.ofSeconds(5).toNanos();
    loop.execute(() -> client.change(key, List.of(command), deadline, unheard));
  }
}
