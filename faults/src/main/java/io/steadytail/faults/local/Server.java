package io.steadytail.faults.local;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The process of one node or gateway, through its restarts. */
public final class Server {
  private final String name;
  private final int zone;
  private final int port;
  private final Path dir;
  private @Nullable Process process;

  Server(String name, int zone, int port, Path dir) {
    this.name = name;
    this.zone = zone;
    this.port = port;
    this.dir = dir;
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
    return dir.resolve(name);
  }

  public Path file(String extension) {
    return dir.resolve(name + "." + extension);
  }

  public long bytesOnDisk() throws IOException, InterruptedException {
    // du complains, and goes on, if a file is removed under it.
    return Long.parseLong(
        Shell.run("sh", "-c", "du -sB1 \"$0\" 2>/dev/null | cut -f1", folder().toString()).strip());
  }

  void start(List<String> command) throws IOException {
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
      Shell.run("sh", "-c", "kill -" + signal + " " + pid());
    }
  }

  /** Sends SIGKILL, or SIGTERM, without waiting. */
  void end(boolean forcibly) {
    if (process != null && forcibly) {
      process.destroyForcibly();
    } else if (process != null) {
      process.destroy();
    }
  }

  void awaitEnd() throws InterruptedException {
    if (process != null) {
      process.waitFor();
      process = null;
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
