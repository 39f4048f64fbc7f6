package io.steadytail.bench.rig;

import io.steadytail.cli.Steadytail;
import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.transport.Access;
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A Steadytail cluster on a rig, run with the same commands that an operator would use. */
public final class SteadytailNodes {
  private static final int HTTP_OFFSET = 300;

  private final Rig rig;
  private final @Nullable Secrets secrets;
  private final AdminClient admin;
  private final Map<String, String> settings;
  private int gateways;

  /** Founds the cluster. {@code settings} are lines for each node's configuration. */
  public SteadytailNodes(Rig rig, Map<String, String> settings)
      throws IOException, InterruptedException {
    this.rig = rig;
    this.settings = settings;
    List<String> hosts = IntStream.range(0, rig.layout().slots()).mapToObj(this::host).toList();
    secrets = rig.options().tls ? new Secrets(rig.data().resolve("secrets"), hosts) : null;
    NettyLoop loop = new NettyLoop("admin", Steadytail::halt);
    admin =
        new AdminClient(
            loop,
            new NettyNetwork(loop, AdminClient.codecs(), ClusterId.unknown(), access()),
            IntStream.range(0, rig.layout().nodes())
                .mapToObj(node -> new Endpoint(host(node), port(node), Endpoint.CONTROL))
                .toList());
    for (int node = 0; node < rig.layout().nodes(); node++) {
      start(node);
    }
    for (InetSocketAddress address : addresses()) {
      awaitListening(address);
    }
    command("init");
    awaitHealthy();
  }

  /** Kills every running node and starts it again, so that changed settings apply. */
  public void restartAll() throws IOException, InterruptedException {
    for (int node = 0; node < rig.layout().slots(); node++) {
      if (rig.process(node).isPresent()) {
        rig.kill(node);
        start(node);
      }
    }
    awaitListening(addresses().getFirst());
    awaitHealthy();
  }

  private void awaitHealthy() throws IOException, InterruptedException {
    for (int tries = 0; !isHealthy(); tries++) {
      rig.requireAlive();
      if (tries == 240) {
        throw new IOException("the cluster did not become healthy:\n" + command("status"));
      }
      Thread.sleep(500);
    }
  }

  public static String name(int node) {
    return "node-" + node;
  }

  public List<InetSocketAddress> addresses() {
    return IntStream.range(0, rig.layout().nodes())
        .mapToObj(node -> new InetSocketAddress(host(node), port(node)))
        .toList();
  }

  /** A cluster client's seeds: the nodes' own ports, unless the shards were given some. */
  public List<InetSocketAddress> clusterSeeds() {
    int step = Integer.parseInt(rig.options().settings.getOrDefault("shard-port-step", "0"));
    return addresses().stream()
        .map(node -> new InetSocketAddress(node.getAddress(), node.getPort() + step))
        .toList();
  }

  public Access access() {
    return secrets == null ? Access.PLAIN : secrets.access();
  }

  public URI http(int node, String path) {
    return URI.create("http://" + host(node) + ":" + (port(node) + HTTP_OFFSET) + path);
  }

  public void start(int node) throws IOException, InterruptedException {
    Map<String, String> lines = new LinkedHashMap<>();
    lines.put("cluster", "bench");
    lines.put("name", name(node));
    // With a zone each, six nodes share a failure's work as evenly as sixty in three zones do.
    int zones = rig.options().zones;
    lines.put("zone", "zone-" + (zones > 0 ? node % zones : node));
    lines.put("data", rig.folder(node).toString());
    lines.put("listen", host(node));
    lines.put("http-listen", host(node));
    lines.put("port", "" + port(node));
    lines.put("seeds", seeds());
    lines.put("shards", "" + rig.layout().coresPerNode());
    lines.put(
        "allow-insecure", rig.layout().capped() ? "yes" : "no"); // That network is the rig's alone.
    if (secrets != null) {
      lines.putAll(secrets.settings());
    }
    lines.putAll(settings);
    lines.putAll(rig.options().settings);
    Path config = rig.data().resolve(name(node) + ".conf");
    Files.write(
        config, lines.entrySet().stream().map(e -> e.getKey() + " = " + e.getValue()).toList());
    rig.start(
        node,
        List.of(launcher(), "server", "--config", config.toString()),
        Map.of("STEADYTAIL_JAVA_OPTS", rig.options().jvm));
  }

  /** The address of the newest gateway, once it listens. This starts one if there is none. */
  public InetSocketAddress gateway() throws IOException, InterruptedException {
    if (gateways == 0) {
      startGateway(List.of());
    }
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), gatewayPort());
    awaitListening(address);
    return address;
  }

  /**
   * Starts one more gateway beside the generator. It warms up as it does for users, even if the
   * other servers start cold: it gets the whole load at once, and no other can answer for it.
   */
  public void startNextGateway() throws IOException, InterruptedException {
    startGateway(List.of("env", "-u", "STEADYTAIL_REHEARSAL"));
  }

  private void startGateway(List<String> prefix) throws IOException, InterruptedException {
    gateways++;
    List<String> command = new ArrayList<>(prefix);
    command.addAll(commandLine("gateway", "--port", "" + gatewayPort()));
    if (rig.options().gatewayCores > 0) {
      command.addAll(List.of("--threads", "" + rig.options().gatewayCores));
    }
    if (secrets != null) {
      command.add("--allow-anonymous");
    }
    rig.startSidecar("gateway", command);
  }

  private int gatewayPort() {
    return rig.options().port + HTTP_OFFSET - gateways;
  }

  /**
   * Takes a stopped node's data away. It is deleted with the rig: deleting it now would stall the
   * other nodes' disk, which a lost disk does not do.
   */
  public void wipe(int node) throws IOException {
    Files.move(rig.folder(node), Files.createTempDirectory(rig.data(), "lost").resolve("data"));
  }

  /** Runs a {@code steadytail} command against this cluster, and returns what it printed. */
  public String command(String... words) throws IOException, InterruptedException {
    return rig.runTool(commandLine(words));
  }

  private String launcher() {
    Path build = rig.options().build;
    return build == null ? Rig.launcher() : "" + build.toAbsolutePath().resolve("bin/steadytail");
  }

  private List<String> commandLine(String... words) {
    List<String> command = new ArrayList<>(List.of(launcher()));
    command.addAll(List.of(words));
    command.addAll(reach());
    return command;
  }

  /** The words with which a command finds this cluster and signs in. */
  public List<String> reach() {
    List<String> words = new ArrayList<>(List.of("--seeds", seeds()));
    if (secrets != null) {
      words.addAll(secrets.signIn());
    }
    return words;
  }

  /** Asks what {@code status} asks, without the cost of starting a JVM on the generator's cores. */
  private boolean statusShows(Predicate<ClusterStatus> wanted) {
    return admin.status().handle((status, error) -> error == null && wanted.test(status)).join();
  }

  public boolean isHealthy() {
    return statusShows(ClusterStatus::healthy);
  }

  /** Whether no partition is moving or waiting to move. */
  public boolean isBalanced() {
    return statusShows(ClusterStatus::balanced);
  }

  private void awaitListening(InetSocketAddress address) throws IOException, InterruptedException {
    for (int tries = 0; ; tries++) {
      try (Socket socket = new Socket()) {
        socket.connect(address);
        return;
      } catch (IOException notYet) {
        rig.requireAlive();
        if (tries == 1200) {
          throw new IOException("nothing listens on " + address, notYet);
        }
        Thread.sleep(100);
      }
    }
  }

  private String seeds() {
    return IntStream.range(0, rig.layout().nodes())
        .mapToObj(node -> host(node) + ":" + port(node))
        .collect(Collectors.joining(","));
  }

  private String host(int node) {
    return rig.layout().capped() ? Lan.host(node) : "127.0.0.1";
  }

  private int port(int node) {
    return rig.options().port + node;
  }
}
