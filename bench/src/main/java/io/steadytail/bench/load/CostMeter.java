package io.steadytail.bench.load;

import io.steadytail.bench.result.Cost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Measures what this process and the servers take from the machine. Call it once a second. */
final class CostMeter {
  private static final List<ProcessHandle> SELF = List.of(ProcessHandle.current());

  private final Supplier<List<ProcessHandle>> servers;
  private final Supplier<List<ProcessHandle>> sidecars;
  private final CpuMeter generatorCpu = new CpuMeter(() -> SELF);

  /** Counted before this thread is pinned. */
  private final int cores = Runtime.getRuntime().availableProcessors();

  private final CpuMeter serverCpu;
  private final CpuMeter sidecarCpu;
  private final Map<String, Proc.Sent> sent = new HashMap<>();
  private Map<String, Proc.Run> clientRuns = Map.of();
  private Map<String, Proc.Run> serverRuns = Map.of();
  private double stolenSeconds;

  CostMeter(Supplier<List<ProcessHandle>> servers, Supplier<List<ProcessHandle>> sidecars) {
    this.servers = servers;
    this.sidecars = sidecars;
    serverCpu = new CpuMeter(servers);
    sidecarCpu = new CpuMeter(sidecars);
  }

  Cost sinceLastCall() {
    double generator = generatorCpu.secondsSinceLastCall();
    double sidecar = sidecarCpu.secondsSinceLastCall();
    double server = serverCpu.secondsSinceLastCall();
    Proc.Sent packets = packets();
    var clientsBefore = clientRuns;
    var serversBefore = serverRuns;
    double stolenBefore = stolenSeconds;
    clientRuns = Proc.runs(withSelf(sidecars));
    serverRuns = Proc.runs(servers.get());
    stolenSeconds = Proc.stolenSeconds();
    return new Cost(
        generator + sidecar,
        server,
        generator,
        cores,
        packets.tcp(),
        packets.udp(),
        Proc.since(clientsBefore, clientRuns).switches(),
        Proc.since(serversBefore, serverRuns).switches(),
        stolenSeconds - stolenBefore);
  }

  /** A namespace outlives a node that is killed, so its last count is kept. */
  private Proc.Sent packets() {
    long tcp = 0;
    long udp = 0;
    for (var namespace : Proc.sent(withSelf(servers)).entrySet()) {
      Proc.Sent now = namespace.getValue();
      Proc.Sent before = sent.getOrDefault(namespace.getKey(), now);
      tcp += now.tcp() - before.tcp();
      udp += now.udp() - before.udp();
      sent.put(namespace.getKey(), now);
    }
    return new Proc.Sent(tcp, udp);
  }

  private static List<ProcessHandle> withSelf(Supplier<List<ProcessHandle>> others) {
    return Stream.concat(SELF.stream(), others.get().stream()).toList();
  }
}
