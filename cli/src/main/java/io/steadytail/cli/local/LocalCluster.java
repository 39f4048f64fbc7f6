package io.steadytail.cli.local;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.steadytail.cli.CommandFailure;
import io.steadytail.core.TextFiles;
import io.steadytail.linux.FolderLock;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.server.security.SecretFiles;
import io.steadytail.transport.Access;
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.Tls;
import java.io.Closeable;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * What {@code up} remembers about a folder, in its file {@code cluster.properties}.
 *
 * @param settings lines for every node's config file
 */
public record LocalCluster(
    Path dir, int nodes, int port, boolean secure, SortedMap<String, String> settings) {
  public static final String DEFAULT_DIR = "data";
  static final String HOST = "127.0.0.1";
  static final String ADMIN = "admin";

  private static final String FILE = "cluster.properties";
  private static final String SETTING = "set.";

  static boolean existsAt(Path dir) {
    return Files.exists(dir.resolve(FILE));
  }

  /** Held while nodes are started or stopped. */
  static Closeable lock(Path dir) throws IOException {
    return FolderLock.take(dir);
  }

  public static LocalCluster at(Path dir) {
    if (!existsAt(dir)) {
      throw new CommandFailure("there is no cluster in " + dir + "; start one with 'up'");
    }
    try {
      var saved = new Properties();
      saved.load(new StringReader(TextFiles.read(dir.resolve(FILE))));
      // Properties keeps trailing blanks, and "true " would be taken for false.
      saved.replaceAll((_, value) -> value.toString().strip());
      var settings = new TreeMap<String, String>();
      for (String name : saved.stringPropertyNames()) {
        if (name.startsWith(SETTING)) {
          settings.put(name.substring(SETTING.length()), saved.getProperty(name));
        }
      }
      return new LocalCluster(
          dir.toRealPath(),
          Integer.parseInt(saved.getProperty("nodes")),
          Integer.parseInt(saved.getProperty("port")),
          Boolean.parseBoolean(saved.getProperty("secure")),
          settings);
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    } catch (NumberFormatException _) {
      throw new CommandFailure(dir.resolve(FILE) + " needs whole numbers for nodes and port");
    }
  }

  void save() throws IOException {
    var saved = new Properties();
    saved.setProperty("nodes", "" + nodes);
    saved.setProperty("port", "" + port);
    saved.setProperty("secure", "" + secure);
    settings.forEach((name, value) -> saved.setProperty(SETTING + name, value));
    var text = new StringWriter();
    saved.store(text, "Written by steadytail up");
    SecretFiles.write(dir.resolve(FILE), text.toString());
  }

  List<LocalNode> members() {
    return IntStream.range(0, nodes).mapToObj(index -> new LocalNode(this, index)).toList();
  }

  /** The nodes that have not been removed. */
  List<LocalNode> present() {
    return members().stream().filter(node -> !node.isRemoved()).toList();
  }

  boolean allRun() throws IOException {
    for (LocalNode node : present()) {
      if (node.process().isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** Nodes that have yet to join would count against the members, so they are seeds only alone. */
  public List<Endpoint> seeds() {
    List<LocalNode> joined =
        present().stream().filter(node -> node.clusterId().isPresent()).toList();
    return (joined.isEmpty() ? present() : joined).stream().map(LocalNode::control).toList();
  }

  /** Only running nodes can say who was removed, so it is noted while there are some. */
  void noteRemovals() throws IOException {
    if (anyRuns()) {
      try (var watch = new ClusterWatch(this)) {
        watch.noteRemovals();
      }
    }
  }

  /**
   * Which cluster this is, since another may be running on its ports. It is what most folders say,
   * and unknown if there is no such answer, as before the founding.
   */
  ClusterId id() {
    Map<UUID, Long> votes =
        members().stream()
            .flatMap(node -> node.clusterId().stream())
            .collect(groupingBy(identity(), counting()));
    long all = votes.values().stream().mapToLong(Long::longValue).sum();
    var id = ClusterId.unknown();
    votes.entrySet().stream()
        .filter(each -> 2 * each.getValue() > all)
        .forEach(each -> id.set(each.getKey()));
    return id;
  }

  /** The same for a command. Without an id, only its own processes show whose ports these are. */
  public ClusterId idToReach() {
    ClusterId id = id();
    try {
      if (id.get() == null && !anyRuns()) {
        throw new CommandFailure("the cluster in " + dir + " is not running; start it with 'up'");
      }
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
    return id;
  }

  private boolean anyRuns() throws IOException {
    for (LocalNode node : members()) {
      if (node.process().isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** The admin's way in. */
  public Access access() {
    if (!secure) {
      return Access.PLAIN;
    }
    return Access.withPasswordFile(
        Tls.trusting(securityDir().resolve("ca.pem")), ADMIN, adminPasswordFile());
  }

  Path securityDir() {
    return dir.resolve("security");
  }

  public Path adminPasswordFile() {
    return securityDir().resolve("admin.password");
  }
}
