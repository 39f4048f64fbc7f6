package io.steadytail.faults.local;

import io.steadytail.faults.load.SignIn;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Nodes in three zones and a gateway, run through the command line as an operator would. */
public final class LocalCluster implements AutoCloseable {
  static final int ZONES = 3;
  private static final int GATEWAY_OFFSET = 299;
  private static final int NO_ZONE = -1;
  private static final String SHARD_PORT_STEP = "shard-port-step";
  static final String USER = "ops";

  private final Path dir;
  private final int firstPort;
  private final Map<String, String> settings;
  private final boolean tls;
  private final Set<Need> needs;
  private final Server gateway;
  private final List<Server> everStarted = new CopyOnWriteArrayList<>();
  private final List<Server> members = new CopyOnWriteArrayList<>();
  private final Map<String, Integer> withdrawals = new ConcurrentHashMap<>();
  private volatile List<String> published = List.of();
  private volatile Path build;
  private volatile boolean sameWire;
  private int nodesMade;
  private int claimedVersion;

  public LocalCluster(
      Path dir,
      int firstPort,
      Path build,
      Map<String, String> settings,
      Set<Need> needs,
      boolean tls) {
    this.build = build;
    this.tls = tls;
    this.dir = dir;
    this.firstPort = firstPort;
    this.settings = new LinkedHashMap<>(settings);
    if (build.equals(Shell.HOME)) { // An older build may not know the setting.
      useShardPorts();
    }
    this.needs = needs;
    sameWire = build.equals(Shell.HOME);
    gateway = new Server("gateway", NO_ZONE, firstPort + GATEWAY_OFFSET, dir, build);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Call it before the nodes start. */
  public void useShardPorts() {
    settings.putIfAbsent(SHARD_PORT_STEP, "100");
  }

  public void found(int nodes) throws IOException, InterruptedException {
    if (needs.contains(Need.NETWORK)) {
      Firewall.install(firstPort, gateway.port());
    }
    if (tls) {
      Shell.call(Launcher.steadytail("certs", "--out", path("certs"), "node=127.0.0.1"));
      Shell.call(
          Launcher.steadytail(
              "user",
              USER,
              "admin",
              "--users",
              path("certs/users"),
              "--password-file",
              path("password")));
    }
    add(nodes);
    publish();
    admin("init", "--wait", "120", "--partitions", settings.getOrDefault("partitions", "2048"));
    start(gateway);
  }

  /** Starts new nodes, each in the zone that has fewest. */
  List<Server> add(int count) throws IOException, InterruptedException {
    List<Server> added = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int zone =
          IntStream.range(0, ZONES)
              .boxed()
              .min(Comparator.comparingInt(z -> zone(z).size()))
              .orElseThrow();
      added.add(new Server("node-" + nodesMade, zone, firstPort + nodesMade, dir, build));
      if (needs.contains(Need.DISKS)) {
        added.getLast().useOwnDisk();
      }
      members.add(added.getLast());
      nodesMade++;
    }
    for (Server node : added) {
      start(node);
    }
    return added;
  }

  /** Starts an empty node under another's name, and leaves that one's process as it is. */
  Server replace(Server node) throws IOException, InterruptedException {
    Server successor = node.successorAt(firstPort + nodesMade++);
    if (needs.contains(Need.DISKS)) {
      successor.useOwnDisk();
    }
    members.set(members.indexOf(node), successor);
    start(successor);
    return successor;
  }

  void start(Server server) throws IOException {
    start(server, Map.of());
  }

  /** With further settings, which last until its next start. */
  void start(Server server, Map<String, String> further) throws IOException {
    List<String> arguments =
        server.zone() == NO_ZONE
            ? gatewayArguments(server)
            : List.of("server", "--config", configure(server, further).toString());
    List<String> command = Launcher.steadytail(server.build(), arguments);
    everStarted.add(server);
    if (claimedVersion > 0 && server.build().equals(Shell.HOME)) {
      command =
          Launcher.withJavaOption("-Dsteadytail.test.newestVersion=" + claimedVersion, command);
    }
    if (needs.contains(Need.CLOCKS) && server != gateway) {
      command = WrongClocks.withOwnClock(server, command);
    }
    server.start(needs.contains(Need.NETWORK) ? Firewall.marked(server, command) : command);
  }

  /** For the operator's commands at once, and for each server from its next start. */
  void useBuild(Path next) {
    build = next;
    everStarted.forEach(server -> server.useBuild(next));
  }

  /** Has this build's servers stand in for a release with that cluster version. */
  void claimVersion(int version) {
    claimedVersion = version;
  }

  /** Starts a second gateway, of this build. */
  public Server addGatewayOfThisBuild() throws IOException {
    var second = new Server("new-gateway", NO_ZONE, gateway.port() - 1, dir, Shell.HOME);
    start(second);
    return second;
  }

  /** This build's Java client can use the nodes from now on. */
  public void noteSameWire() {
    sameWire = true;
  }

  /** Whether this build's Java client can use it. */
  public boolean hasSameWire() {
    return sameWire;
  }

  /** Whether the seeds that the first clients were given still all lead to members. */
  boolean holdsFirstSeeds() {
    return members.stream().filter(node -> node.port() < firstPort + ZONES).count() == ZONES;
  }

  private List<String> gatewayArguments(Server server) {
    var words = new ArrayList<>(connecting("gateway", "--port=" + server.port(), "--threads=2"));
    if (tls && server.build().equals(Shell.HOME)) { // An older build asks for no sign-in.
      words.add("--allow-anonymous");
    }
    return words;
  }

  private Path configure(Server node, Map<String, String> further) throws IOException {
    Map<String, Object> config = new LinkedHashMap<>();
    config.put("name", node);
    config.put("data", dir.relativize(node.folder()));
    config.put("zone", "zone-" + node.zone());
    config.put("port", node.port());
    config.put("seeds", seeds());
    config.put("cache", "16MiB");
    config.put("shards", node.shards());
    if (tls) {
      config.put("tls-ca", "certs/ca.pem");
      config.put("tls-certificate", "certs/node.pem");
      config.put("tls-key", "certs/node.key");
      config.put("users", "certs/users");
    }
    config.putAll(settings);
    config.putAll(further);
    return Files.write(
        node.file("conf"),
        config.entrySet().stream().map(line -> line.getKey() + "=" + line.getValue()).toList());
  }

  public int shardPortStep() {
    return Integer.parseInt(settings.getOrDefault(SHARD_PORT_STEP, "0"));
  }

  boolean isSecured() {
    return tls;
  }

  public SignIn signIn() throws IOException {
    return tls
        ? SignIn.of(dir.resolve("certs/ca.pem"), USER, dir.resolve("password"))
        : SignIn.NONE;
  }

  /** Tells clients of the present members, as an operator's load balancer would. */
  void publish() {
    published = members.stream().map(Server::address).toList();
  }

  void unpublish(Server node) {
    published = published.stream().filter(address -> !address.equals(node.address())).toList();
    withdrawals.merge(node.address(), 1, Integer::sum);
  }

  /** How often clients have been told to leave an address. */
  public int withdrawals(String address) {
    return withdrawals.getOrDefault(address, 0);
  }

  void forget(Server node) {
    members.remove(node);
    unpublish(node);
  }

  public List<String> addresses() {
    return published;
  }

  public List<Server> members() {
    return List.copyOf(members);
  }

  List<Server> zone(int zone) {
    return members.stream().filter(node -> node.zone() == zone).toList();
  }

  public Server gateway() {
    return gateway;
  }

  Path dir() {
    return dir;
  }

  String admin(String... arguments) throws IOException, InterruptedException {
    return Shell.call(Launcher.steadytail(build, connecting(arguments)));
  }

  private List<String> connecting(String... arguments) {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.add("--seeds=" + seeds());
    if (tls) {
      all.addAll(
          List.of(
              "--tls-ca",
              path("certs/ca.pem"),
              "--user",
              USER,
              "--password-file",
              path("password")));
    }
    return all;
  }

  private String path(String name) {
    return dir.resolve(name).toString();
  }

  public JsonNode status() throws IOException, InterruptedException {
    String output = admin("status", "--json");
    return JsonMapper.shared().readTree(output.substring(output.indexOf('{')));
  }

  private String seeds() {
    return String.join(",", members.stream().map(Server::address).toList());
  }

  @Override
  public void close() {
    everStarted.forEach(server -> server.end(true));
  }
}
