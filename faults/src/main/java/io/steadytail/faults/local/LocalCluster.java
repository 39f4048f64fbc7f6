package io.steadytail.faults.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Nodes in three zones and a gateway, run through the command line as an operator would. */
public final class LocalCluster implements AutoCloseable {
  static final int ZONES = 3;
  private static final int GATEWAY_OFFSET = 299;

  private final Path dir;
  private final int firstPort;
  private final List<String> settings;
  private final boolean firewalled;
  private final Server gateway;
  private final List<Server> everStarted = new CopyOnWriteArrayList<>();
  private final List<Server> members = new CopyOnWriteArrayList<>();
  private volatile List<String> published = List.of();
  private int nodesMade;

  public LocalCluster(Path dir, int firstPort, List<String> settings, boolean firewalled) {
    this.dir = dir;
    this.firstPort = firstPort;
    this.settings = settings;
    this.firewalled = firewalled;
    gateway = new Server("gateway", -1, firstPort + GATEWAY_OFFSET, dir);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public void found(int nodes) throws IOException, InterruptedException {
    if (firewalled) {
      Firewall.install(firstPort, gateway.port());
    }
    add(nodes);
    publish();
    admin("init", "--wait", "120");
    start(gateway);
  }

  /** Starts new nodes, each in the zone that has fewest. */
  List<Server> add(int count) throws IOException {
    List<Server> added = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int zone =
          IntStream.range(0, ZONES)
              .boxed()
              .min(Comparator.comparingInt(z -> zone(z).size()))
              .orElseThrow();
      added.add(new Server("node-" + nodesMade, zone, firstPort + nodesMade, dir));
      members.add(added.getLast());
      nodesMade++;
    }
    for (Server node : added) {
      start(node);
    }
    return added;
  }

  void start(Server server) throws IOException {
    List<String> command;
    if (server == gateway) {
      command =
          Shell.steadytail(
              "gateway", "--seeds", seeds(), "--port", "" + server.port(), "--threads", "1");
    } else {
      List<String> lines =
          new ArrayList<>(
              List.of(
                  "name=" + server,
                  "data=" + server,
                  "zone=zone-" + server.zone(),
                  "port=" + server.port(),
                  "seeds=" + seeds(),
                  "cache=16MiB",
                  "shards=" + (1 + server.port() % 2)));
      lines.addAll(settings);
      Files.write(server.file("conf"), lines);
      command = Shell.steadytail("server", "--config", server.file("conf").toString());
    }
    everStarted.add(server);
    server.start(firewalled ? Firewall.marked(server, command) : command);
  }

  /** Tells clients of the present members, as an operator's load balancer would. */
  void publish() {
    published = members.stream().map(Server::address).toList();
  }

  void unpublish(Server node) {
    published = published.stream().filter(address -> !address.equals(node.address())).toList();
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
    List<String> command = new ArrayList<>(Shell.steadytail(arguments));
    command.add("--seeds=" + seeds());
    return Shell.run(command);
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
