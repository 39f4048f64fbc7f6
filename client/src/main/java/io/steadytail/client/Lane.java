package io.steadytail.client;

import io.steadytail.client.latency.LatencyRecorder;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.net.Rights;
import io.steadytail.transport.Gathering;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;

/**
 * One of a client's loops. Code that runs on {@link #loop} may use the coordinator and the map
 * directly, which saves a hand-off for each operation. It must never block.
 */
public final class Lane {
  private final NettyLoop loop;
  private final NettyNetwork network;
  private final MapSource maps;
  private final Coordinator coordinator;
  private final Coordinator background;
  private final Coordinator direct;
  private final LaneCalls directCalls;
  private final Intake intake;
  private final LatencyRecorder latencies = LatencyRecorder.forAnyThread();

  Lane(NettyNetwork network, int loops, MapSource maps, CoordinatorSettings settings) {
    this.loop = network.loop();
    this.network = network;
    Gathering gathering = Gathering.on(loop, loops);
    this.maps = maps;
    coordinator = new Coordinator(loop, network.gatheredBy(gathering), maps, settings);
    background = coordinator.background();
    directCalls = new LaneCalls(loop);
    direct = coordinator.forBorrowedArrays(directCalls);
    intake = new Intake(gathering, System::nanoTime, settings.maxPendingBytes());
  }

  public NettyLoop loop() {
    return loop;
  }

  public Coordinator coordinator() {
    return direct;
  }

  /** Its user's rights, for any thread. The first lane, which follows the map, always knows. */
  public Rights rights() {
    return network.grantedRights();
  }

  public MapSource maps() {
    return maps;
  }

  /** For calls whose large arrays were copied already, on the caller's thread. */
  Coordinator coordinator(boolean inBackground) {
    return inBackground ? background : coordinator;
  }

  /** Its links are streams of their own, and are not gathered. */
  NettyNetwork network() {
    return network;
  }

  /** A way to the nodes for another loop, as this client's user. */
  public NettyNetwork networkFor(NettyLoop other) {
    return network.alsoFor(other);
  }

  LatencyRecorder latencies() {
    return latencies;
  }

  Intake intake() {
    return intake;
  }

  /** For an abandoned lane. Returns whether its loop and all calls on it have ended. */
  boolean endDirectCalls(String reason) {
    return loop.eventLoop().isTerminated() && directCalls.endAll(reason);
  }

  /** Ends the loop once every operation has heard its outcome. */
  void close() {
    intake.close(this::closeDrained);
  }

  private void closeDrained() {
    try {
      coordinator.close();
    } finally {
      // Callers who shared an operation hear of its end in tasks, which must run first.
      loop.execute(loop::close);
    }
  }
}
