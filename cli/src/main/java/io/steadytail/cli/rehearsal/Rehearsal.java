package io.steadytail.cli.rehearsal;

import io.steadytail.cli.Daemon;
import io.steadytail.server.config.NodeConfig;
import io.steadytail.server.config.Values;
import io.steadytail.server.process.MemoryPlan;
import io.steadytail.server.process.Shards;
import io.steadytail.transport.Tls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a server's code compiled before it opens its ports, by a {@link Play} on a scratch cluster. A
 * busy loop leaves the compilers no time, so code that is cold at the first request stays so for
 * minutes. See journal/rehearsal.md.
 *
 * <p>Nothing depends on its success: a server whose rehearsal fails or hangs starts cold.
 */
public final class Rehearsal {
  /** Names the longest that it may take. */
  public static final String VARIABLE = "STEADYTAIL_REHEARSAL";

  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final Duration USUAL_LIMIT = Duration.ofSeconds(30);

  /** For rehearsing and loading its keys together, since it should vote within 30 s. */
  private static final Duration MEMBERS_LIMIT = Duration.ofSeconds(16);

  private static final String STOP = "it was told to";
  private static final long LEAST_MEMORY_BYTES = 1L << 30;
  private static final long LEAST_HEAP_BYTES = 256L << 20;

  private Rehearsal() {}

  /** Call it while the data folder is locked. Returns whether it got to its end. */
  public static boolean ofNode(NodeConfig config, @Nullable Tls tls) throws IOException {
    boolean direct = config.io() == NodeConfig.Io.DIRECT;
    var cast = new Cast(Math.min(2, Shards.of(config)), 0, direct, tls != null, tls != null);
    var stage = new Stage(cast, config.data().resolve("rehearsal.tmp"));
    stage.clear(); // The last start may have been killed.
    Optional<Duration> loading = Shards.timeToLoad(config);
    Duration limit = limit(loading.map(MEMBERS_LIMIT::minus).orElse(USUAL_LIMIT));
    if (!isPossible(limit)) {
      return false;
    } else if (loading.isEmpty()) {
      return perform(stage, limit, new CompletableFuture<>());
    }
    try (var leave = new Leave(config, tls)) {
      return perform(stage, limit, leave.end());
    }
  }

  /** Returns whether it got to its end. */
  public static boolean ofGateway(int loops, boolean dialsTls, boolean servesTls) {
    var cast = new Cast(1, Math.min(2, loops), false, dialsTls || servesTls, servesTls);
    var stage =
        new Stage(
            cast, Path.of(System.getProperty("java.io.tmpdir"), "steadytail-" + UUID.randomUUID()));
    Duration limit = limit(USUAL_LIMIT);
    return isPossible(limit) && perform(stage, limit, new CompletableFuture<>());
  }

  private static boolean isPossible(Duration limit) {
    return limit.isPositive()
        && MemoryPlan.totalBytes() >= LEAST_MEMORY_BYTES
        && Runtime.getRuntime().maxMemory() >= LEAST_HEAP_BYTES
        && Optimiser.exists();
  }

  /** {@code needed} says why the server must wait no longer. */
  private static boolean perform(Stage stage, Duration limit, CompletableFuture<String> needed) {
    if (needed.isDone()) {
      LOG.info("starting without a warm-up, since {}", needed.join());
      return false;
    }
    LOG.info("warming up for at most {} s", limit.toSeconds());
    long began = System.nanoTime();
    // Nobody else would delete a gateway's files.
    var cleared = new CompletableFuture<Boolean>();
    Daemon.onExit(
        () -> {
          needed.complete(STOP);
          cleared.join();
        });
    try {
      Play.Outcome outcome = stage.show(limit, needed::isDone);
      LOG.info(
          "warmed up in {} ms, on {} requests, through [{}]{}",
          (System.nanoTime() - began) / 1_000_000,
          outcome.requests(),
          String.join(", ", outcome.acts()),
          needed.isDone() ? ", and stopped since " + needed.join() : "");
      return outcome.isComplete();
    } catch (IOException failed) {
      LOG.warn("Starting cold, since the warm-up failed: {}", failed.getMessage());
      return false;
    } finally {
      boolean isEnding = needed.isDone() && needed.join().equals(STOP);
      cleared.complete(true);
      while (isEnding) {
        LockSupport.park(); // The process ends meanwhile, and should not begin to serve first.
      }
    }
  }

  private static Duration limit(Duration usual) {
    String asked = System.getenv(VARIABLE);
    try {
      return asked == null ? usual : Values.duration(asked);
    } catch (IllegalArgumentException wrong) {
      throw new IllegalArgumentException(VARIABLE + "=" + asked + ": " + wrong.getMessage(), wrong);
    }
  }
}
