package io.steadytail.cli.local;

import static java.util.stream.Collectors.joining;

import io.steadytail.cli.rehearsal.Rehearsal;
import io.steadytail.cluster.join.Identity;
import io.steadytail.cluster.wire.SavedFile;
import io.steadytail.linux.OpenFileLock;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.server.config.NodeConfig;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** One node of a local cluster: its files and its process. */
record LocalNode(LocalCluster cluster, int index) {
  private static final int ZONES = 3;
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  String name() {
    return "node-" + index;
  }

  int port() {
    return cluster.port() + index;
  }

  Endpoint control() {
    return new Endpoint(LocalCluster.HOST, port(), Endpoint.CONTROL);
  }

  Path file(String suffix) {
    return cluster.dir().resolve(name() + suffix);
  }

  /** The marker beside the folder outlives it. */
  boolean isRemoved() {
    return Files.exists(file(".removed")) || Files.exists(file("/control/removed"));
  }

  /** The text of its config file. Paths in that are relative to the file. */
  String config() {
    var lines = new LinkedHashMap<String, String>();
    lines.put("name", name());
    lines.put("zone", "zone-" + index % ZONES);
    lines.put("data", name());
    lines.put("port", "" + port());
    lines.put(
        "seeds",
        cluster.seeds().stream()
            .map(seed -> seed.host() + ":" + seed.port())
            .collect(joining(",")));
    if (cluster.secure()) {
      lines.put("tls-ca", "security/ca.pem");
      lines.put("tls-certificate", "security/" + name() + ".pem");
      lines.put("tls-key", "security/" + name() + ".key");
      lines.put("users", "security/users");
    }
    lines.putAll(cluster.settings());
    var text = new StringBuilder("# Written by 'steadytail up'. Change it with 'up --set'.\n");
    lines.forEach((key, value) -> text.append(key).append(" = ").append(value).append('\n'));
    return text.toString();
  }

  void checkCanStart() throws IOException {
    NodeConfig.Addresses addresses = NodeConfig.parse(config(), file(".conf")).addresses();
    for (int port : List.of(addresses.port(), addresses.httpPort())) {
      try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        // It is free.
      } catch (BindException taken) {
        throw new IOException(
            name() + " can't use port " + port + ": " + taken.getMessage(), taken);
      }
    }
  }

  void start(boolean founder) throws IOException {
    Files.writeString(file(".conf"), config());
    var command = new ArrayList<String>();
    // A session of its own keeps the terminal's Ctrl-C and hang-up away from the node.
    if (Files.isExecutable(SETSID)) {
      command.add(SETSID.toString());
    }
    command.add(System.getProperty("steadytail.home") + "/bin/steadytail");
    command.addAll(List.of("server", "--config", file(".conf").toString()));
    if (founder) {
      command.add("--found");
    }
    var builder = new ProcessBuilder(command);
    // On one machine a quick start matters more than the first minute's latency.
    builder.environment().putIfAbsent(Rehearsal.VARIABLE, "0s");
    Process process =
        builder
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(file(".log").toFile()))
            .start();
    Files.writeString(file(".pid"), process.pid() + "\n");
  }

  /** The cluster that its folder says it is in. */
  Optional<UUID> clusterId() {
    try {
      var saved = ByteBuffer.wrap(Files.readAllBytes(file("/control/node")));
      return Optional.ofNullable(SavedFile.decode(saved, "node", Identity.class))
          .map(identity -> identity.map().clusterId());
    } catch (IOException | IllegalStateException _) {
      // The node reports what is wrong with its own folder.
      return Optional.empty();
    }
  }

  /** Whether it has saved anything, which it first does on joining a cluster. */
  boolean hasState() throws IOException {
    File[] parts = file("").toFile().listFiles(File::isDirectory);
    for (File part : parts == null ? new File[0] : parts) {
      try (var files = Files.list(part.toPath())) {
        // A shard's beat is written from its start.
        if (files
            .filter(each -> !each.getFileName().toString().startsWith("beat"))
            .anyMatch(each -> each.toFile().length() > 0)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * A pid may have been reused, or copied with its folder, so the process must also name this
   * node's config file. If the folder was renamed it names another, but this one is in use.
   */
  Optional<ProcessHandle> process() throws IOException {
    String pid = Files.exists(file(".pid")) ? Files.readString(file(".pid")).strip() : "";
    Optional<ProcessHandle> named =
        pid.matches("[0-9]{1,18}") ? ProcessHandle.of(Long.parseLong(pid)) : Optional.empty();
    if (named.filter(process -> mentions(process, "--config " + file(".conf"))).isPresent()) {
      return named;
    }
    return named.filter(this::hasNamesake).isPresent() && isFolderInUse()
        ? named
        : Optional.empty();
  }

  /** Whether the process is a node of this name, in whatever folder. */
  boolean hasNamesake(ProcessHandle process) {
    return mentions(process, "/" + name() + ".conf");
  }

  boolean isFolderInUse() throws IOException {
    return OpenFileLock.isInUse(file("/lock"));
  }

  /** A process has no command line for a moment, as the launcher hands over to the JVM. */
  private static boolean mentions(ProcessHandle process, String text) {
    BooleanSupplier found = () -> process.info().commandLine().orElse("").contains(text);
    if (found.getAsBoolean()) {
      return true;
    }
    LockSupport.parkNanos(process.isAlive() ? 50_000_000 : 0);
    return found.getAsBoolean();
  }
}
