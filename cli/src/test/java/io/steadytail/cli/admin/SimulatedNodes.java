package io.steadytail.cli.admin;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.engine.EngineSettings;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.scheduler.SchedulerSettings;
import io.steadytail.server.node.Lane;
import io.steadytail.server.node.Node;
import io.steadytail.server.node.NodeListener;
import io.steadytail.server.node.NodeSettings;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimNetwork;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Three production nodes and an operator, in simulated time. */
final class SimulatedNodes {
  private static final int PORT = 7000;

  final SimWorld world = new SimWorld(1);
  final SimNetwork network = new SimNetwork(world);
  final List<Machine> machines = Stream.of("a", "b", "c").map(Machine::new).toList();

  SimulatedNodes() {
    machines.getFirst().start(seeds());
    machines.stream().skip(1).forEach(Machine::start);
    runFor(30);
  }

  void add(String name) {
    new Machine(name).start();
  }

  AdminClient admin() {
    SimLoop loop = world.newLoop();
    return new AdminClient(loop, network.attach(loop, "operator"), seeds());
  }

  ClusterStatus status() {
    return await(admin().status());
  }

  <T> T await(CompletableFuture<T> call) {
    world.await(call::isDone);
    return call.join();
  }

  void runFor(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  private List<Endpoint> seeds() {
    return machines.stream().map(each -> new Endpoint(each.name, PORT, Endpoint.CONTROL)).toList();
  }

  /** Its name is also its host and its zone. */
  final class Machine implements NodeListener {
    final String name;
    private final SimDisk controlDisk = new SimDisk(world.random().nextLong());
    private final SimDisk shardDisk = new SimDisk(world.random().nextLong());
    private final List<SimLoop> loops = new ArrayList<>();

    private Machine(String name) {
      this.name = name;
    }

    void start() {
      start(List.of());
    }

    private void start(List<Endpoint> founders) {
      var settings =
          new NodeSettings(
              name,
              name,
              name,
              PORT,
              seeds(),
              founders,
              EngineSettings.tiny(),
              ReplicaSettings.defaults(),
              SchedulerSettings.defaults(),
              CoordinatorSettings.defaults(),
              ClusterSettings.defaults().withPartitions(16));
      new Node(settings, lane(Endpoint.CONTROL, controlDisk), List.of(lane(0, shardDisk)), this)
          .start();
    }

    void kill() {
      loops.forEach(SimLoop::kill);
      loops.clear();
      controlDisk.powerLoss();
      shardDisk.powerLoss();
      network.reset(name);
    }

    @Override
    public void started() {}

    @Override
    public void failed(String reason) {
      kill();
    }

    private Lane lane(int lane, SimDisk disk) {
      SimLoop loop = world.newLoop();
      loops.add(loop);
      return new Lane(loop, network.attach(loop, new Endpoint(name, PORT, lane)), disk.mount(loop));
    }
  }
}
