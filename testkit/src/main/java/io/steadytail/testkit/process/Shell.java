package io.steadytail.testkit.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;

/** How a command ended, and all that it printed. */
public record Shell(int status, String output) {
  /** The root of this build. The launcher names it, and a test runs in one of its modules. */
  public static final Path HOME =
      Path.of(System.getProperty("steadytail.home", "..")).toAbsolutePath().normalize();

  public static final Path STEADYTAIL = HOME.resolve("bin/steadytail");

  /** For tests, which judge how it ended. */
  public static Shell run(Object... command) {
    try {
      return runAtMost(5, command);
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    } catch (InterruptedException cause) {
      throw new IllegalStateException(cause);
    }
  }

  /** Returns what the command printed, or throws if it fails or takes half an hour. */
  public static String call(String... command) throws IOException, InterruptedException {
    return call(List.of(command));
  }

  public static String call(List<String> command) throws IOException, InterruptedException {
    Shell ended = runAtMost(30, command.toArray());
    if (ended.status != 0) {
      String last = ended.output.substring(Math.max(0, ended.output.length() - 1_000));
      throw new IOException(String.join(" ", command) + " failed: " + last);
    }
    return ended.output;
  }

  /** For a command whose words hold no spaces. */
  public static String callLine(String command) throws IOException, InterruptedException {
    return call(command.split(" ", -1));
  }

  /** Output goes to a file, since a pipe stays open while any child that it left behind runs. */
  private static Shell runAtMost(int minutes, Object[] command)
      throws IOException, InterruptedException {
    Path output = Files.createTempFile("steadytail", ".out");
    try {
      Process process =
          builder(command).redirectErrorStream(true).redirectOutput(output.toFile()).start();
      process.getOutputStream().close();
      if (!process.waitFor(minutes, TimeUnit.MINUTES)) {
        process.destroyForcibly().waitFor();
      }
      return new Shell(process.exitValue(), new String(Files.readAllBytes(output), UTF_8).strip());
    } finally {
      Files.delete(output);
    }
  }

  public static ProcessBuilder builder(Object... command) {
    return new ProcessBuilder(Arrays.stream(command).map(String::valueOf).toList());
  }

  /** Repeats something until it stops throwing, for a minute at most. */
  public static <T> T eventually(Callable<T> attempt) throws Exception {
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (true) {
      try {
        return attempt.call();
      } catch (Exception | AssertionError failure) {
        if (System.nanoTime() - deadline > 0) {
          throw failure;
        }
        Thread.sleep(100);
      }
    }
  }

  public String succeeded() {
    return endedWith(0);
  }

  public String failed() {
    return endedWith(1);
  }

  private String endedWith(int expected) {
    if (status != expected) {
      throw new AssertionError("exit status %d, not %d: %s".formatted(status, expected, output));
    }
    return output;
  }
}
