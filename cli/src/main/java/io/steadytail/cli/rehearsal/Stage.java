package io.steadytail.cli.rehearsal;

import ch.qos.logback.classic.Level;
import io.steadytail.server.cores.Cores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import javax.management.JMException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link Play}'s files, log, faults and threads apart from those of the real server. */
record Stage(Cast cast, Path folder) {
  private static final Logger LOG = LoggerFactory.getLogger(Stage.class);
  private static final Duration TIME_TO_CLEAR_UP = Duration.ofSeconds(3);

  /** They leave a tenth of a loop's work uncompiled. Rare paths take minutes more. */
  private static final int REQUESTS = 60_000;

  /** Several times what it writes, so that it never fills a disk. */
  private static final long LEAST_FREE_BYTES = 1L << 30;

  /** The play ends at the limit, or once {@code isCalledOff} holds. */
  Play.Outcome show(Duration limit, BooleanSupplier isCalledOff) throws IOException {
    long deadlineNanos = System.nanoTime() + limit.toNanos();
    var fault = new CompletableFuture<Throwable>();
    var play =
        new Play(
            cast, () -> System.nanoTime() - deadlineNanos > 0 || isCalledOff.getAsBoolean(), fault);
    var playing = new FutureTask<>(() -> perform(play));
    // The threads that it starts join the group, so a fault of theirs does not end the process.
    var threads =
        new ThreadGroup("rehearsal") {
          @Override
          public void uncaughtException(Thread thread, Throwable cause) {
            fault.complete(cause);
          }
        };
    // What the scratch nodes log would pass for news of the real cluster.
    var steadytail = (ch.qos.logback.classic.Logger) LoggerFactory.getLogger("io.steadytail");
    Level usual = steadytail.getLevel();
    steadytail.setLevel(LOG.isDebugEnabled() ? usual : Level.OFF);
    try {
      Thread.ofPlatform().group(threads).name("rehearsal").daemon().start(playing);
      return playing.get(limit.plus(TIME_TO_CLEAR_UP).toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException failed) {
      throw new IOException(String.valueOf(failed.getCause()), failed);
    } catch (TimeoutException | InterruptedException late) {
      throw new IOException("it did not end in time", late);
    } finally {
      steadytail.setLevel(usual);
      System.gc(); // It frees the scratch stores' descriptors and native memory too.
    }
  }

  void clear() {
    if (Files.exists(folder, LinkOption.NOFOLLOW_LINKS)) {
      try (var files = Files.walk(folder)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.deleteIfExists(file);
        }
      } catch (IOException | UncheckedIOException cause) {
        LOG.warn("Can't delete {}: {}", folder, cause.toString());
      }
    }
  }

  private Play.Outcome perform(Play play)
      throws IOException, GeneralSecurityException, InterruptedException, JMException {
    Cores.giveWay();
    Files.createDirectory(folder);
    try {
      if (folder.toFile().getUsableSpace() < LEAST_FREE_BYTES) {
        throw new IOException("less than 1 GiB is free in " + folder);
      }
      Optimiser.focus(cast, folder);
      return play.perform(folder, REQUESTS);
    } finally {
      clear();
    }
  }
}
