package io.steadytail.bench.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a rig runs, and how it differs from the standard one. */
public final class RigOptions {
  @Option(
      names = "--dir",
      description = "Where the data goes; it is deleted afterwards (default: target/bench).")
  Path dir = Path.of("target", "bench");

  @Option(names = "--out", description = "Where results and logs go (default: target/bench).")
  public Path out = Path.of("target", "bench");

  @Option(names = "--port", description = "The first port; 400 are used (default: 17000).")
  int port = 17_000;

  @Option(names = "--cores", description = "The cores to use, such as 0-19 (default: all).")
  @Nullable String cores;

  @Option(names = "--nodes", description = "Default: the rig's.")
  int nodes;

  @Option(names = "--zones", description = "Zones that the nodes are dealt to (default: one each).")
  public int zones;

  @Option(
      names = "--build",
      description = "The folder of another build, to run the nodes and the gateway.")
  public @Nullable Path build;

  @Option(names = "--spares", description = "Places for nodes that join in a later scenario.")
  int spares;

  @Option(names = "--cores-per-node", description = "Default: the rig's.")
  int coresPerNode;

  @Option(names = "--generator-cores", description = "Default: the rig's.")
  int generatorCores;

  @Option(
      names = "--gateway-cores",
      description =
          "Cores for a gateway, with a loop on each (default: it shares the generator's).")
  int gatewayCores;

  @Option(
      names = "--iops",
      description = "A capped disk's operations a second, each way (default: 10000).")
  int iops = 10_000;

  @Option(
      names = "--set",
      description = "A line for each node's configuration, such as background=unthrottled.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(names = "--jvm", description = "More options for the nodes' JVMs.")
  String jvm = "";

  @Option(names = "--tls", description = "Secure the nodes with TLS and a user.")
  boolean tls;

  /** For a check on few cores, where optimising compilers would crowd out the nodes themselves. */
  public void compileLightly() {
    jvm += " -XX:TieredStopAtLevel=1";
  }

  /** The standard layout with the overrides applied. */
  public Layout adjust(Layout standard) {
    return new Layout(
        nodes > 0 ? nodes : standard.nodes(),
        Math.max(spares, standard.spares()),
        coresPerNode > 0 ? coresPerNode : standard.coresPerNode(),
        generatorCores > 0 ? generatorCores : standard.generatorCores(),
        standard.capped());
  }

  /** The folder for a run's logs, which this creates. */
  public Path logs(String runName) throws IOException {
    return Files.createDirectories(out.resolve(runName + "-logs")).toAbsolutePath();
  }

  Cores cores(Layout layout) throws IOException {
    String list = cores != null ? cores : System.getProperty(Relaunch.CORES, Cores.allowed());
    return new Cores(
        Cores.parse(list), layout.coresPerNode(), gatewayCores, layout.generatorCores());
  }
}
