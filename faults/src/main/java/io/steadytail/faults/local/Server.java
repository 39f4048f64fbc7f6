package io.steadytail.faults.local;

import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The process of one node or gateway, through its restarts. */
public final class Server {
  private static final int HTTP_OFFSET = 300;
  private static final int HTTP_TIMEOUT_MILLIS = 10_000;

  private final String name;
  private final String stem;
  private final int zone;
  private final int shards;
  private final Path dir;
  private volatile int port;
  private Path folder;
  private Path build;
  private @Nullable Process process;
  private int starts;

  Server(String name, int zone, int port, Path dir, Path build) {
    this(name, name, zone, port, 1 + port % 2, dir, build);
  }

  private Server(String name, String stem, int zone, int port, int shards, Path dir, Path build) {
    this.build = build;
    this.name = name;
    this.stem = stem;
    this.zone = zone;
    this.port = port;
    this.dir = dir;
    this.shards = shards;
    folder = dir.resolve(stem);
  }

  /** The same node on another machine, with files of its own. */
  Server successorAt(int newPort) {
    return new Server(name, name + "-" + newPort, zone, newPort, shards, dir, build);
  }

  int zone() {
    return zone;
  }

  int port() {
    return port;
  }

  public String address() {
    return "127.0.0.1:" + port;
  }

  public Path folder() {
    return folder;
  }

  void useOwnDisk() throws IOException, InterruptedException {
    var disk = new OwnDisk(this);
    disk.mount();
    folder = disk.root().resolve("data");
  }

  int shards() {
    return shards;
  }

  /** Takes effect at their next starts. */
  void swapPorts(Server other) {
    int mine = port;
    port = other.port;
    other.port = mine;
  }

  public Path file(String extension) {
    return dir.resolve(stem + "." + extension);
  }

  public long bytesOnDisk() throws IOException, InterruptedException {
    // du complains, and goes on, if a file is removed under it.
    return Long.parseLong(
        Shell.call("sh", "-c", "du -sB1 \"$0\" 2>/dev/null | cut -f1", folder().toString())
            .strip());
  }

  Path build() {
    return build;
  }

  /** Takes effect at the next start. */
  void useBuild(Path next) {
    build = next;
  }

  String metrics() throws IOException {
    var page =
        URI.create("http://127.0.0.1:" + (port + HTTP_OFFSET) + "/metrics")
            .toURL()
            .openConnection();
    page.setReadTimeout(HTTP_TIMEOUT_MILLIS);
    try (var in = page.getInputStream()) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  /** The greatest value of a metric, whatever its labels. */
  double metric(String name) throws IOException {
    return metrics()
        .lines()
        .filter(line -> line.matches("steadytail_" + name + "[ {].*"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .max()
        .orElseThrow();
  }

  /** Copies one of its folders as a snapshot would. */
  void copy(Path from, Path to) throws IOException, InterruptedException {
    signal("STOP");
    Thread.sleep(200); // For system calls under way.
    Folders.copy(from, to);
    signal("CONT");
  }

  int starts() {
    return starts;
  }

  void start(List<String> command) throws IOException {
    starts++;
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(file("log").toFile()))
            .start();
  }

  boolean isRunning() {
    return process != null && process.isAlive();
  }

  /** Whether it has ended although nobody here stopped it. */
  boolean hasDied() {
    return process != null && !process.isAlive();
  }

  public long pid() {
    if (process == null) {
      throw new IllegalStateException(name + " is not running");
    }
    return process.pid();
  }

  void signal(String signal) throws IOException, InterruptedException {
    if (isRunning()) {
      Shell.call("sh", "-c", "kill -" + signal + " " + pid());
    }
  }

  /** Makes every write to a file fail, or lifts that. */
  void forbidWrites(boolean forbid) throws IOException, InterruptedException {
    Shell.call("prlimit", "--pid", "" + pid(), "--fsize=" + (forbid ? "0:" : "unlimited:"));
  }

  /** The cores that it may use, as a list for {@link #confine}. */
  String cores() throws IOException, InterruptedException {
    return Shell.call("taskset", "-cp", "" + pid()).replaceAll(".*: ", "").strip();
  }

  void confine(String cores) throws IOException, InterruptedException {
    // It fails for a thread that has just ended, and is then repeated.
    Shell.call("sh", "-c", "taskset -acp $0 $1 || taskset -acp $0 $1", cores, "" + pid());
  }

  /** Sends SIGKILL, or SIGTERM, without waiting. */
  void end(boolean forcibly) {
    if (process != null && forcibly) {
      process.destroyForcibly();
    } else if (process != null) {
      process.destroy();
    }
  }

  boolean endsWithin(Duration time) throws InterruptedException {
    return process == null || process.waitFor(time);
  }

  void awaitEnd() throws IOException, InterruptedException {
    if (process != null) {
      if (!process.waitFor(Duration.ofMinutes(1))) {
        throw new IOException(name + " still runs a minute after it was told to stop");
      }
      process = null;
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
