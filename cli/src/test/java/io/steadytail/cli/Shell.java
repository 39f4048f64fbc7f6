package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** How a command ended, and all that it printed. */
record Shell(int status, String output) {
  static final Path HOME = Path.of("..").toAbsolutePath().normalize();
  static final Path STEADYTAIL = HOME.resolve("bin/steadytail");

  static Shell run(Object... command) {
    try {
      Path output = Files.createTempFile("steadytail", ".out");
      Process process =
          new ProcessBuilder(Arrays.stream(command).map(String::valueOf).toList())
              .redirectErrorStream(true)
              .redirectOutput(output.toFile())
              .start();
      process.getOutputStream().close();
      if (!process.waitFor(4, TimeUnit.MINUTES)) {
        process.destroyForcibly().waitFor();
      }
      var ended = new Shell(process.exitValue(), Files.readString(output).strip());
      Files.delete(output);
      return ended;
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    } catch (InterruptedException cause) {
      throw new IllegalStateException(cause);
    }
  }

  String succeeded() {
    assertThat(status).as(output).isZero();
    return output;
  }

  String failed() {
    assertThat(status).as(output).isOne();
    return output;
  }
}
