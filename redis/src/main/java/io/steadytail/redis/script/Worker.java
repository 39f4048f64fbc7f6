package io.steadytail.redis.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.change.Interpreter.Job;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** One child process, as the thread that feeds it sees it. It ends when its input does. */
final class Worker implements AutoCloseable {
  /** A full Java heap; the abort that follows a crash; an overrun stack; the timer of CPU time. */
  private static final Set<Integer> LIMIT_STATUSES = Set.of(3, 128 + 6, 128 + 11, 128 + 27);

  private final Process process;

  /** Returns once the process is ready. */
  Worker() throws IOException {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            // A heap that grew would do so at Lua's cost, or find that Lua had left it no room.
            "-Xms" + WorkerMemory.HEAP_BYTES,
            "-Xmx" + WorkerMemory.HEAP_BYTES,
            "-Xmn4m",
            "-Xss4m",
            "-Xrs",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:CICompilerCount=1",
            "-XX:+ExitOnOutOfMemoryError",
            // It leaves no files, and its output is for frames alone.
            "-XX:-UsePerfData",
            "-XX:+DisableAttachMechanism",
            "-XX:+SuppressFatalErrorMessage",
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            // These shorten its start.
            "-Dslf4j.provider=org.slf4j.helpers.NOP_FallbackServiceProvider",
            "-Dslf4j.internal.verbosity=ERROR",
            "-Dio.netty.noUnsafe=true",
            "-Dio.netty.jfr.enabled=false",
            "-Djava.library.path=" + System.getProperty("java.library.path"),
            "io.steadytail.redis.lua.ScriptWorker");
    builder.environment().clear(); // It may hold passwords.
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().put("LC_ALL", "C.UTF-8");
    // What one script has freed must serve any thread, and an allocation of any size.
    builder.environment().put("MALLOC_ARENA_MAX", "1");
    process = builder.start();
    if (process.getInputStream().read() < 0) {
      String complaint = complaint();
      close();
      throw new IOException(complaint);
    }
  }

  boolean isAlive() {
    return process.isAlive();
  }

  Applied run(Job job) throws IOException {
    JobWire.writeJob(process.getOutputStream(), job);
    return JobWire.readOutcome(process.getInputStream(), job);
  }

  /** What it has written to its error stream. */
  String complaint() throws IOException {
    InputStream errors = process.getErrorStream();
    return new String(errors.readNBytes(Math.min(errors.available(), 2000)), UTF_8);
  }

  /** After a run has failed, whether a script was the cause. */
  boolean endedOnALimit() throws InterruptedException {
    return process.waitFor(1, TimeUnit.SECONDS) && LIMIT_STATUSES.contains(process.exitValue());
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
