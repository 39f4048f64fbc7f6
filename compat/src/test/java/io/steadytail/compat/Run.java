package io.steadytail.compat;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Callable;

/** A program that ran to its end. */
record Run(int status, String output) {
  static Run of(Object... words) {
    try {
      Path log = Files.createTempFile("steadytail", ".log");
      Process process =
          builder(words).redirectErrorStream(true).redirectOutput(log.toFile()).start();
      if (!process.waitFor(Duration.ofMinutes(5))) {
        process.destroyForcibly().waitFor();
      }
      var run = new Run(process.exitValue(), Files.readString(log));
      Files.delete(log);
      return run;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } catch (InterruptedException interrupted) {
      throw new IllegalStateException(interrupted);
    }
  }

  static ProcessBuilder builder(Object... words) {
    return new ProcessBuilder(Arrays.stream(words).map(String::valueOf).toList());
  }

  /** Repeats something until it stops throwing, for a minute at most. */
  static <T> T eventually(Callable<T> attempt) throws Exception {
    long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    while (true) {
      try {
        return attempt.call();
      } catch (Exception | AssertionError failure) {
        if (System.nanoTime() > deadline) {
          throw failure;
        }
        Thread.sleep(100);
      }
    }
  }

  String succeeded() {
    assertThat(status).as(output).isZero();
    return output;
  }

  String failed() {
    assertThat(status).as(output).isEqualTo(1);
    return output;
  }
}
