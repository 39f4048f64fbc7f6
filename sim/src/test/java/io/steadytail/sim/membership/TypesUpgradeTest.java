package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Coordinator;
import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.core.ClusterVersion;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.protocol.map.MapFollower;
import io.steadytail.protocol.net.Network;
import io.steadytail.server.node.Node;
import io.steadytail.sim.cluster.SimScripts;
import io.steadytail.testkit.SimLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster that is still at the first version runs, without collections until the finish. */
class TypesUpgradeTest {
  private static final VersionRange FIRST =
      new VersionRange(ClusterVersion.FIRST, ClusterVersion.FIRST);
  private static final byte[] KEY = {1};
  private static final List<Command> ADD = List.of(new Command.Typed(Verb.SADD, List.of(KEY), 0));

  private final Datacentre centre =
      new Datacentre(1, ClusterSettings.defaults().withPartitions(32));

  @Test
  void collectionsWaitForTheFinish() {
    IntStream.range(0, 3).forEach(node -> centre.network.setVersions("node-" + node, FIRST));
    centre.network.useCodecs(Node.codecs());
    var previous = new VersionRange(ClusterVersion.FIRST, ClusterVersion.REVISED_RULES);
    centre.network.setUsualVersions(previous);
    centre.found(3);
    var modern = new Client("modern");
    assertThat(modern.change(ADD)).asString().startsWith("REFUSED").contains("upgrade finish");

    roll(previous);
    roll(VersionRange.OF_THIS_RELEASE);
    centre.network.setUsualVersions(VersionRange.OF_THIS_RELEASE);
    assertThat(modern.change(ADD)).asString().startsWith("REFUSED").contains("upgrade finish");
    Command script = SimScripts.of(List.of(new Command.Add(1)));
    assertThat(modern.change(List.of(script))).asString().contains("upgrade finish");
    centre.command(AdminClient::finishUpgrade);
    centre.runFor(5);

    assertThat(modern.change(ADD)).asString().contains("DONE");
    assertThat(modern.read()).asString().contains("type=SET");
  }

  private void roll(VersionRange release) {
    for (Machine machine : centre.machines) {
      machine.kill();
      centre.network.setVersions(machine.host, release);
      machine.start();
      centre.await(status -> status.healthy() && status.leader() != null);
    }
    assertThat(centre.status().clusterVersion()).isEqualTo(ClusterVersion.FIRST);
  }

  private final class Client {
    final SimLoop loop = centre.world.newLoop();
    final Coordinator coordinator;

    Client(String host) {
      Network network = centre.network.attach(loop, host);
      var maps = new MapFollower(loop, network, centre.seeds());
      coordinator =
          new Coordinator(
              loop,
              network,
              maps,
              CoordinatorSettings.defaults().withInterpreter(SimScripts.INTERPRETER));
      centre.world.await(() -> maps.current() != null);
    }

    Object change(List<Command> commands) {
      return this.<List<Answer>>ask((by, then) -> coordinator.change(KEY, commands, by, then));
    }

    Object read() {
      return this.<Found>ask((by, then) -> coordinator.read(KEY, true, by, then));
    }

    /** The result, or the failure in words. */
    <T> Object ask(BiConsumer<Long, Outcome<T>> call) {
      List<Object> heard = new ArrayList<>();
      var outcome =
          new Outcome<T>() {
            @Override
            public void succeeded(T result) {
              heard.add(result);
            }

            @Override
            public void failed(Failure failure, String reason) {
              heard.add(failure + " " + reason);
            }
          };
      loop.execute(() -> call.accept(loop.nowNanos() + Duration.ofSeconds(10).toNanos(), outcome));
      centre.world.await(() -> !heard.isEmpty());
      return heard.getFirst();
    }
  }
}
