package io.steadytail.bench.rig;

import io.steadytail.bench.load.Proc;
import io.steadytail.testkit.process.DiskCap;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Numbered places for server processes, each with its cores, folder, address and caps. Closing it,
 * or the end of this process, removes the processes, the cgroups and the data.
 */
public final class Rig implements AutoCloseable {
  private static final long DISK_BYTES_PER_SECOND = 60L << 20;

  private final RigOptions options;
  private final Layout layout;
  private final Cores cores;
  private final Path data;
  private final Path logs;
  private final Children children = new Children();
  private final Map<Integer, Process> running = new ConcurrentHashMap<>();
  private final List<ProcessHandle> sidecars = new CopyOnWriteArrayList<>();
  private final List<DiskCap> diskCaps = new CopyOnWriteArrayList<>();
  private @Nullable Lan lan;

  public Rig(RigOptions options, Layout layout, String runName)
      throws IOException, InterruptedException {
    this.options = options;
    this.layout = layout;
    cores = options.cores(layout);
    logs = options.logs(runName);
    data = Files.createTempDirectory(Files.createDirectories(options.dir), "data").toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    if (Relaunch.hasOwnNetwork(layout)) {
      Shell.callLine("ip link set lo up");
    }
    if (layout.capped()) {
      for (int node = 0; node < layout.slots(); node++) {
        diskCaps.add(
            new DiskCap("steadytail-bench-" + ProcessHandle.current().pid() + "-" + node, data));
        capDisk(node, 1);
      }
      lan = new Lan(children, layout.slots());
    }
  }

  public static String launcher() {
    return Shell.STEADYTAIL.toString();
  }

  public Layout layout() {
    return layout;
  }

  public Path data() {
    return data;
  }

  /** Sets a node's caps, in each direction, to a share of the usual ones. */
  public void capDisk(int node, double share) throws IOException {
    diskCaps
        .get(node)
        .set(Math.round(options.iops * share), Math.round(DISK_BYTES_PER_SECOND * share));
  }

  /** Leaves each of a node's shards one disk write a second, until {@link #capDisk}. */
  public void slowSyncs(int node) throws IOException {
    diskCaps.get(node).set(options.iops, layout.coresPerNode(), DISK_BYTES_PER_SECOND);
  }

  /** Places this process's threads. Call it once the load runs. */
  public void pinGenerator() throws IOException {
    Pinning.apply(Cores.parse(cores.ofGenerator()));
  }

  public Lan lan() {
    return Objects.requireNonNull(lan, "this rig has no caps");
  }

  RigOptions options() {
    return options;
  }

  Path folder(int node) {
    return data.resolve("node-" + node);
  }

  Path log(int node) {
    return logs.resolve("node-" + node + ".log");
  }

  void start(int node, List<String> command, Map<String, String> environment)
      throws IOException, InterruptedException {
    List<String> words = new ArrayList<>();
    if (layout.capped()) {
      words.addAll(diskCaps.get(node).enter());
      words.addAll(lan().enter(node));
    }
    words.addAll(List.of("taskset", "-c", cores.ofNode(node)));
    words.addAll(command);
    running.put(node, startLogged(words, environment, log(node)));
  }

  /** Starts a process that shares the generator's network, as a sidecar does. */
  void startSidecar(String name, List<String> command) throws IOException, InterruptedException {
    List<String> words = new ArrayList<>(List.of("taskset", "-c", cores.ofGateway()));
    words.addAll(command);
    sidecars.add(startLogged(words, Map.of(), logs.resolve(name + ".log")).toHandle());
  }

  public void stopOldestSidecar() {
    ProcessHandle sidecar = sidecars.removeFirst();
    sidecar.destroy();
    sidecar.onExit().join();
  }

  /** Runs an operator's tool at a lower priority than the generator. */
  String runTool(List<String> command) throws IOException, InterruptedException {
    List<String> words =
        new ArrayList<>(List.of("nice", "-n", "10", "taskset", "-c", cores.ofTools()));
    words.addAll(command);
    return Shell.call(words);
  }

  public Optional<ProcessHandle> process(int node) {
    return Optional.ofNullable(running.get(node)).filter(Process::isAlive).map(Process::toHandle);
  }

  public List<ProcessHandle> processes() {
    return running.values().stream().map(Process::toHandle).toList();
  }

  public List<ProcessHandle> sidecars() {
    return sidecars;
  }

  public static long residentBytes(ProcessHandle process) throws IOException {
    String kib = Proc.field(Path.of("/proc/" + process.pid() + "/status"), "VmRSS");
    return 1024 * Long.parseLong(kib.replace(" kB", ""));
  }

  /** What the process has sent to the disk, by the kernel's count. */
  public static long writtenBytes(ProcessHandle process) throws IOException {
    return Long.parseLong(Proc.field(Path.of("/proc/" + process.pid() + "/io"), "write_bytes"));
  }

  /** Fails if a node has ended without being told to. */
  public void requireAlive() throws IOException {
    for (int node : running.keySet()) {
      Process process = running.get(node);
      if (process != null && !process.isAlive()) {
        List<String> lines = Files.readAllLines(log(node));
        throw new IOException(
            "node %d exited with %d: %s"
                .formatted(
                    node,
                    process.exitValue(),
                    String.join(
                        "\n", lines.subList(Math.max(0, lines.size() - 12), lines.size()))));
      }
    }
  }

  /** Sends SIGKILL, and waits for the end. */
  public void kill(int... nodes) throws InterruptedException {
    for (Process killed :
        IntStream.of(nodes).mapToObj(n -> release(n).destroyForcibly()).toList()) {
      killed.waitFor();
    }
  }

  /** Sends SIGTERM, and waits for the end. */
  public void stop(int node) throws InterruptedException {
    Process process = release(node);
    process.destroy();
    process.waitFor();
  }

  /** Stops watching a node that is about to end. */
  public Process release(int node) {
    return Objects.requireNonNull(running.remove(node));
  }

  public void freeze(int node, boolean on) throws IOException, InterruptedException {
    String pid = Long.toString(process(node).orElseThrow().pid());
    Shell.call(List.of("sh", "-c", "kill " + (on ? "-STOP " : "-CONT ") + pid));
  }

  /** Freezes or wakes all running nodes at one moment. */
  public void freezeAll(boolean on) throws IOException, InterruptedException {
    var command = new StringBuilder(on ? "kill -STOP" : "kill -CONT");
    for (int node = 0; node < layout().nodes(); node++) {
      process(node).ifPresent(each -> command.append(' ').append(each.pid()));
    }
    Shell.call(List.of("sh", "-c", command.toString()));
  }

  @Override
  public synchronized void close() {
    try {
      for (int node = 0; node < diskCaps.size(); node++) {
        capDisk(node, 1); // A process can't end while its writes wait.
      }
      children.close();
      for (DiskCap cap : diskCaps) {
        cap.close();
      }
      diskCaps.clear();
      Shell.call(List.of("rm", "-rf", data.toString()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Process startLogged(List<String> command, Map<String, String> environment, Path log)
      throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(environment);
    return children.start(builder.redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile())));
  }
}
