package io.steadytail.server.config;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.core.TextFiles;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.scheduler.SchedulerSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * What a node's config file says, with the defaults filled in. docs/configuration.md explains it.
 *
 * @param shards empty to go by the data folder, or by the cores for a new one
 */
public record NodeConfig(
    String name,
    String zone,
    Path data,
    Addresses addresses,
    List<Endpoint> seeds,
    Optional<SecurityFiles> security,
    Optional<Integer> shards,
    long cacheBytes,
    long indexBytes,
    Io io,
    Snapshots snapshots,
    SchedulerSettings background,
    ClusterSettings cluster,
    boolean experiments) {
  public static final int DEFAULT_PORT = 7400;
  public static final int HTTP_OFFSET = 300;
  public static final int MAX_SHARDS = 64;

  /**
   * Where a node listens, and where others reach it.
   *
   * @param shardPortStep zero if shards have no ports of their own
   */
  public record Addresses(
      String listen,
      String advertise,
      int port,
      int shardPortStep,
      String httpListen,
      int httpPort,
      Insecure allowInsecure) {}

  /** The files that secure a node. */
  public record SecurityFiles(Path authority, Path certificate, Path key, Path users) {}

  /** Which ports may be reached from beyond loopback without TLS and credentials. */
  public enum Insecure {
    NO,
    HTTP,
    YES
  }

  /** Whether the node's volume may ever be put back to an earlier state. */
  public enum Snapshots {
    POSSIBLE,

    /**
     * A restart beside a lost disk then needs no operator, even after a power cut. It is off
     * because a broken promise loses writes unnoticed: turn it on where nothing can take snapshots.
     * See journal/returning-and-healing.md.
     */
    NEVER
  }

  /** How the data files are read and written. */
  public enum Io {
    DIRECT,
    BUFFERED
  }

  /** A mistake in the file is an {@link IllegalArgumentException} that names its line. */
  public static NodeConfig read(Path file) throws IOException {
    return parse(TextFiles.read(file), file);
  }

  /** Paths in the text are relative to {@code file}, which need not exist. */
  public static NodeConfig parse(String text, Path file) {
    return new ConfigReader(text, file).read();
  }
}
