package io.steadytail.bench.rig;

import io.steadytail.bench.load.Sweep;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Valkey Cluster on a rig of three. The script {@code bench/valkey/node} holds its tuning. */
public final class ValkeyNodes {
  private static final int PORTS_PER_NODE = 50;

  private final Rig rig;

  public ValkeyNodes(Rig rig) throws IOException, InterruptedException {
    this.rig = rig;
    if (rig.layout().nodes() != 3 || rig.layout().capped()) {
      throw new IllegalArgumentException("Valkey runs only on the Side-by-side rig");
    }
    Shell.callLine("valkey-server --version");
    for (int node = 0; node < rig.layout().nodes(); node++) {
      start(node);
    }
    rig.runTool(command("found"));
  }

  public List<InetSocketAddress> addresses() {
    return IntStream.range(0, rig.layout().nodes())
        .mapToObj(
            n ->
                new InetSocketAddress(
                    InetAddress.getLoopbackAddress(), rig.options().port + PORTS_PER_NODE * n))
        .toList();
  }

  /** The servers, and the children that they fork to rewrite a log. */
  public List<ProcessHandle> processes() {
    return rig.processes().stream().flatMap(ProcessHandle::descendants).toList();
  }

  public void start(int node) throws IOException, InterruptedException {
    rig.start(node, command("run", "" + node, rig.folder(node).toString()), Map.of());
  }

  /** Writes every key, and leaves each log just rewritten. Filling is not measured, nor synced. */
  public void fill(Sweep sweep) throws IOException, InterruptedException {
    rig.runTool(command("fsync", "no"));
    sweep.preload();
    rewrite();
    rig.runTool(command("fsync", "always"));
  }

  public void rewrite() throws IOException, InterruptedException {
    rig.runTool(command("rewrite"));
  }

  /** Sets a stopped node's data aside, but for each server's record of the cluster. */
  public void wipe(int node) throws IOException {
    try (Stream<Path> servers = Files.list(rig.folder(node))) {
      for (Path server : servers.toList()) {
        Path lost = Files.createTempDirectory(rig.data(), "lost").resolve("data");
        Files.move(server, lost);
        Files.move(lost.resolve("nodes.conf"), Files.createDirectory(server).resolve("nodes.conf"));
      }
    }
  }

  public boolean isWhole(int node) throws IOException, InterruptedException {
    return rig.runTool(command("whole", "" + node)).contains("yes");
  }

  private List<String> command(String verb, String... arguments) {
    List<String> words = new ArrayList<>(List.of("env"));
    rig.options().settings.forEach((k, v) -> words.add(k.toUpperCase(Locale.ROOT) + "=" + v));
    words.add(Shell.HOME.resolve("bench/valkey/node").toString());
    words.addAll(List.of(verb, "" + rig.options().port));
    words.addAll(List.of(arguments));
    return words;
  }
}
