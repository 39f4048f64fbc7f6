package io.steadytail.sim.membership;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.cluster.join.ClusterName;
import io.steadytail.engine.EngineSettings;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.replica.Provenance;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.scheduler.SchedulerSettings;
import io.steadytail.server.node.Lane;
import io.steadytail.server.node.Node;
import io.steadytail.server.node.NodeListener;
import io.steadytail.server.node.NodeSettings;
import io.steadytail.sim.cluster.OldSpareMap;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A simulated machine that runs a production node with the default intervals. */
final class Machine implements NodeListener {
  private static final int PORT = 7000;

  final String name;
  final String zone;
  String host;
  SimDisk controlDisk;
  SimDisk shardDisk;
  ClusterName cluster = ClusterName.NONE;
  EngineSettings engine = EngineSettings.tiny();
  ReplicaSettings replica = ReplicaSettings.defaults();

  /** The name that it tells others to call, if that is not its host. */
  String advertised;

  /** Whether it starts with a second lane, as on a machine with more cores. */
  boolean spareLane;

  /** The second lane's folder. That lane is a shard if the node had it when it joined. */
  final SimDisk spareDisk = new SimDisk(0);

  /** What its next start finds out about its files. */
  Provenance files = Provenance.OWN;

  /** Null while it is stopped. */
  Node node;

  /** Why it last stopped by itself. */
  String failure;

  boolean started;

  private final Datacentre centre;
  private final List<SimLoop> loops = new ArrayList<>();
  private long frozenAtNanos;

  Machine(Datacentre centre, String name, String zone) {
    this.centre = centre;
    this.name = name;
    this.zone = zone;
    host = name;
    wipe();
  }

  Endpoint control() {
    return new Endpoint(host, PORT, Endpoint.CONTROL);
  }

  void start() {
    start(centre.seeds(), List.of());
  }

  void start(List<Endpoint> seeds, List<Endpoint> founders) {
    failure = null;
    NodeSettings settings =
        new NodeSettings(
            name,
            zone,
            advertised == null ? host : advertised,
            PORT,
            seeds,
            founders,
            engine,
            replica,
            SchedulerSettings.defaults(),
            CoordinatorSettings.defaults(),
            centre.settings.withName(cluster));
    Lane control = lane(Endpoint.CONTROL, controlDisk);
    Lane shard = lane(0, shardDisk);
    node =
        new Node(
            settings,
            control,
            spareLane ? List.of(shard, lane(1, spareDisk)) : List.of(shard),
            this);
    node.maps(0).subscribe(centre::observe);
    node.noteProvenance(files);
    files = Provenance.OWN;
    node.start();
  }

  /** Cuts its power, and resets its connections. */
  void kill() {
    end();
    controlDisk.powerLoss();
    shardDisk.powerLoss();
    spareDisk.powerLoss();
  }

  /** Stops it in order, and returns once it has ended. */
  void stop() {
    Node leaving = node;
    leaving.leave(() -> leaving.stop(this::end));
    centre.world.await(() -> node == null);
  }

  private void end() {
    node = null;
    started = false;
    loops.forEach(SimLoop::kill);
    loops.clear();
    centre.network.reset(host);
  }

  void wipe() {
    controlDisk = new SimDisk(centre.world.random().nextLong());
    shardDisk = new SimDisk(centre.world.random().nextLong());
  }

  /** Puts the control folder back, and with it the spare map that would correct it. */
  void forgetMapsSince(SimDisk.Snapshot controlFolder) {
    controlDisk.rollBack(controlFolder);
    OldSpareMap.put(controlFolder, shardDisk);
  }

  void freeze() {
    frozenAtNanos = centre.world.nowNanos();
    loops.forEach(SimLoop::pause);
  }

  void thaw() {
    loops.forEach(SimLoop::resume);
  }

  /** Thaws it with its monotonic clock where it froze. Its overdue timers still run at once. */
  void wakeFromSuspension() {
    loops.forEach(loop -> loop.leap(frozenAtNanos - centre.world.nowNanos()));
    thaw();
  }

  /** Thaws it with only its boot clock having counted the pause. */
  void wakeWithWallClockBehind() {
    long nanos = centre.world.nowNanos() - frozenAtNanos;
    loops.forEach(loop -> loop.noteSuspended(nanos));
    setClockError(Duration.ofNanos(-nanos));
    thaw();
  }

  /** Thaws it with no clock having counted the pause. */
  void wakeWithAllClocksBehind() {
    setClockError(Duration.ofNanos(frozenAtNanos - centre.world.nowNanos()));
    wakeFromSuspension();
  }

  void setClockError(Duration error) {
    loops.forEach(loop -> loop.setClockErrorMillis(error.toMillis()));
  }

  boolean hasLease() {
    return node != null && node.leaseMillis() > 0;
  }

  long mapVersion() {
    return node == null || node.map() == null ? 0 : node.map().version();
  }

  @Override
  public void started() {
    started = true;
  }

  @Override
  public void failed(String reason) {
    failure = reason;
    kill();
  }

  private Lane lane(int lane, SimDisk disk) {
    SimLoop loop = centre.world.newLoop();
    loops.add(loop);
    return new Lane(
        loop, centre.network.attach(loop, new Endpoint(host, PORT, lane)), disk.mount(loop));
  }

  @Override
  public String toString() {
    return name;
  }
}
