package io.steadytail.server.config;

import static java.util.stream.Collectors.joining;

import io.steadytail.protocol.net.Endpoint;
import io.steadytail.scheduler.SchedulerSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Writes settings as a config file that means the same, with the defaults spelled out. */
public final class ConfigWriter {
  private static final List<String> SIZE_UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB");

  private ConfigWriter() {}

  public static String text(NodeConfig config) {
    Map<String, Object> keys = new LinkedHashMap<>();
    if (config.cluster().name().isGiven()) {
      keys.put("cluster", config.cluster().name().text());
    }
    keys.put("name", config.name());
    keys.put("zone", config.zone());
    keys.put("data", path(config.data()));
    keys.put("seeds", config.seeds().stream().map(ConfigWriter::seed).collect(joining(", ")));
    keys.put("listen", config.addresses().listen());
    keys.put("advertise", config.addresses().advertise());
    keys.put("port", config.addresses().port());
    keys.put("shard-port-step", config.addresses().shardPortStep());
    keys.put("http-listen", config.addresses().httpListen());
    keys.put("http-port", config.addresses().httpPort());
    config
        .security()
        .ifPresent(
            files -> {
              keys.put("tls-ca", path(files.authority()));
              keys.put("tls-certificate", path(files.certificate()));
              keys.put("tls-key", path(files.key()));
              keys.put("users", path(files.users()));
            });
    keys.put("allow-insecure", word(config.addresses().allowInsecure()));
    config.shards().ifPresent(shards -> keys.put("shards", shards));
    keys.put("cache", size(config.cacheBytes()));
    keys.put("index", size(config.indexBytes()));
    keys.put("io", word(config.io()));
    keys.put("snapshots", word(config.snapshots()));
    keys.put("background", background(config.background()));
    keys.put("partitions", config.cluster().partitions());
    keys.put("replace-after", duration(config.cluster().replaceAfter()));
    if (config.experiments()) {
      keys.put("lease", duration(config.cluster().lease().length()));
    }
    keys.put("experiments", config.experiments());
    return keys.entrySet().stream()
        .map(key -> key.getKey() + " = " + key.getValue() + "\n")
        .collect(joining());
  }

  /** Unquoted, a space could start a comment or be trimmed. */
  private static String path(Path path) {
    String text = path.toString();
    String quote = text.contains("\"") ? "'" : "\"";
    return text.contains(" ") ? quote + text + quote : text;
  }

  private static String seed(Endpoint seed) {
    return (seed.host().contains(":") ? "[" + seed.host() + "]" : seed.host()) + ":" + seed.port();
  }

  private static String word(Enum<?> choice) {
    return choice.name().toLowerCase(Locale.ROOT);
  }

  private static String size(long bytes) {
    int power = Math.min(Long.numberOfTrailingZeros(bytes) / 10, SIZE_UNITS.size() - 1);
    return (bytes >> (10 * power)) + SIZE_UNITS.get(power);
  }

  private static String duration(Duration span) {
    long millis = span.toMillis();
    if (millis % 1000 != 0) {
      return millis + "ms";
    }
    return span.toSecondsPart() == 0 ? span.toMinutes() + "m" : span.toSeconds() + "s";
  }

  private static String background(SchedulerSettings settings) {
    return settings.policy() == SchedulerSettings.Policy.FIXED
        ? size(settings.fixedBytesPerSecond()) + "/s"
        : word(settings.policy());
  }
}
