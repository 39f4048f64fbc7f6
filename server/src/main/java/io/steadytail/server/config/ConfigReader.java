package io.steadytail.server.config;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.join.ClusterName;
import io.steadytail.cluster.lease.LeaseTerms;
import io.steadytail.protocol.map.Slots;
import io.steadytail.scheduler.SchedulerSettings;
import io.steadytail.server.config.NodeConfig.Addresses;
import io.steadytail.server.config.NodeConfig.Insecure;
import io.steadytail.server.config.NodeConfig.Io;
import io.steadytail.server.config.NodeConfig.SecurityFiles;
import io.steadytail.server.config.NodeConfig.Snapshots;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The meaning and the default of each key. */
final class ConfigReader {
  private static final List<String> KEYS =
      List.of(
          """
          cluster name zone data seeds listen advertise port shard-port-step http-listen http-port
          tls-ca tls-certificate tls-key users allow-insecure shards cache index io background
          snapshots partitions replace-after lease experiments\
          """
              .split("\\s+"));
  private static final String LOOPBACK = "127.0.0.1";
  private static final long DEFAULT_CACHE_BYTES = 1L << 30;
  private static final long DEFAULT_INDEX_BYTES = 2L << 30;

  /** What a shell or another format would have read otherwise. A wrong folder looks wiped. */
  private static final Pattern MISTYPED_PATH = Pattern.compile("[\"'“”‘’$#;]|\\s//");

  private final ConfigFile file;
  private final Path location;

  ConfigReader(String text, Path location) {
    this.file = new ConfigFile(location.toString(), text, KEYS);
    this.location = location.toAbsolutePath();
  }

  NodeConfig read() {
    return new NodeConfig(
        file.require("name", Values::name),
        file.get("zone", Values::name).orElse("default"),
        file.require("data", this::folder),
        addresses(),
        file.require("seeds", Values::seeds),
        security(),
        file.get("shards", text -> Values.whole(text, 1, NodeConfig.MAX_SHARDS)),
        file.get("cache", ConfigReader::memory).orElse(DEFAULT_CACHE_BYTES),
        file.get("index", ConfigReader::memory).orElse(DEFAULT_INDEX_BYTES),
        file.get("io", text -> Values.choice(text, Io.class)).orElse(Io.DIRECT),
        file.get("snapshots", text -> Values.choice(text, Snapshots.class))
            .orElse(Snapshots.POSSIBLE),
        file.get("background", ConfigReader::background).orElse(SchedulerSettings.defaults()),
        cluster(),
        file.get("experiments", Values::flag).orElse(false));
  }

  private Addresses addresses() {
    String listen = file.get("listen", Values::host).orElse(LOOPBACK);
    String advertise = file.get("advertise", Values::host).orElse(listen);
    if (advertise.matches("[0.:]+")) {
      throw file.complaint("listen", "set 'advertise' to the address at which others reach it");
    }
    int port = file.get("port", Values::port).orElse(NodeConfig.DEFAULT_PORT);
    int httpPort = file.get("http-port", Values::port).orElse(port + NodeConfig.HTTP_OFFSET);
    if (httpPort > 65_535 || httpPort == port) {
      throw file.complaint("port", "set 'http-port' to another free port");
    }
    return new Addresses(
        listen,
        advertise,
        port,
        file.get("shard-port-step", text -> Values.whole(text, 0, 65_535 - port)).orElse(0),
        file.get("http-listen", Values::host).orElse(LOOPBACK),
        httpPort,
        file.get("allow-insecure", text -> Values.choice(text, Insecure.class))
            .orElse(Insecure.NO));
  }

  /** One of these keys makes the others required. */
  private Optional<SecurityFiles> security() {
    return Stream.of("tls-ca", "tls-certificate", "tls-key", "users")
        .flatMap(key -> file.get(key, this::path).stream())
        .findAny()
        .map(
            _ ->
                new SecurityFiles(
                    securityFile("tls-ca"),
                    securityFile("tls-certificate"),
                    securityFile("tls-key"),
                    securityFile("users")));
  }

  private Path securityFile(String key) {
    String problem = "'" + key + "' must be set: tls-ca, tls-certificate, tls-key and users";
    return file.get(key, this::path)
        .orElseThrow(() -> file.complaint(key, problem + " go together"));
  }

  private ClusterSettings cluster() {
    var defaults = ClusterSettings.defaults();
    String listen = file.get("listen", Values::host).orElse(LOOPBACK);
    return defaults
        .withLease(file.get("lease", this::lease).orElse(defaults.lease()))
        .withName(
            new ClusterName(file.get("cluster", Values::name).orElse(""), !isLoopback(listen)))
        .withPartitions(
            file.get("partitions", ConfigReader::partitions).orElse(defaults.partitions()))
        .withReplaceAfter(
            file.get("replace-after", ConfigReader::silence).orElse(defaults.replaceAfter()));
  }

  /** No name is looked up: what one stands for differs between machines, and over time. */
  private static boolean isLoopback(String host) {
    try {
      return InetAddress.ofLiteral(host).isLoopbackAddress();
    } catch (IllegalArgumentException _) {
      return host.equalsIgnoreCase("localhost");
    }
  }

  /** A node with a longer lease than the others would outlast their wait for it. */
  private LeaseTerms lease(String text) {
    if (!file.get("experiments", Values::flag).orElse(false)) {
      throw new IllegalArgumentException("only tests may change it, with 'experiments = true'");
    }
    Duration length = Values.duration(text);
    if (length.toSeconds() < 5 || length.toHours() >= 1) {
      throw new IllegalArgumentException("expected at least 5s, and less than 1h");
    }
    return LeaseTerms.defaults().withLength(length);
  }

  private Path path(String text) {
    if (text.startsWith("~")) {
      throw new IllegalArgumentException("only a shell knows what ~ means; write the path in full");
    }
    Path written = location.resolveSibling(text);
    Path path = written.getRoot();
    for (Path name : written) {
      // A shell and the kernel would go to different folders, and the wrong one looks wiped.
      if (name.toString().equals("..") && Files.isSymbolicLink(path)) {
        throw new IllegalArgumentException(
            "'..' after the link " + path + " can mean two folders; write the path in full");
      }
      path = path.resolve(name).normalize();
    }
    return path;
  }

  /** A missing file is an error anyway, but a missing folder is created. */
  private Path folder(String text) {
    Path path = path(text);
    if (MISTYPED_PATH.matcher(text).find() && !Files.exists(path)) {
      throw new IllegalArgumentException(
          "quotes, variables and comments would be part of the name; if you mean "
              + path
              + ", create it first");
    }
    return path;
  }

  private static long memory(String text) {
    long bytes = Values.size(text);
    if (bytes < 1 << 20) {
      throw new IllegalArgumentException("the least is 1MiB");
    }
    return bytes;
  }

  private static Duration silence(String text) {
    Duration silence = Values.duration(text);
    if (silence.toSeconds() < 1) {
      throw new IllegalArgumentException("the least is 1s");
    }
    return silence;
  }

  private static int partitions(String text) {
    int count = Values.whole(text, 1, Slots.COUNT);
    if (Integer.bitCount(count) != 1) {
      throw new IllegalArgumentException("expected a power of two");
    }
    return count;
  }

  private static SchedulerSettings background(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "adaptive" -> SchedulerSettings.defaults();
      case "feedback" -> SchedulerSettings.feedback();
      case "unthrottled" -> SchedulerSettings.unthrottled();
      case String rate when Character.isDigit(rate.charAt(0)) ->
          SchedulerSettings.fixed(Values.size(rate.replaceFirst("/s$", "")));
      default ->
          throw new IllegalArgumentException(
              "expected adaptive, feedback, unthrottled, or a rate such as 16MiB/s");
    };
  }
}
