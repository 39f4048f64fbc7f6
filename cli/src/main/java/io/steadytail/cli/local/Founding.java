package io.steadytail.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Whether a local cluster has yet to be founded, as after a first {@code up} whose nodes stopped.
 *
 * <p>Empty folders alone don't show that, since they may have been wiped. So the first {@code up}
 * leaves a note inside a node's folder, where a wipe takes it along.
 */
final class Founding {
  private Founding() {}

  /** Data without the record of its cluster is still no reason to found another one. */
  static void begin(LocalCluster cluster) throws IOException {
    if (cluster.members().stream().noneMatch(node -> Files.exists(node.file("")))) {
      Files.createDirectories(founder(cluster).file(""));
      Files.writeString(note(cluster), "");
    }
  }

  static boolean isDue(LocalCluster cluster) throws IOException {
    noteIfDone(cluster);
    return Files.exists(note(cluster));
  }

  static void noteIfDone(LocalCluster cluster) throws IOException {
    for (LocalNode node : cluster.members()) {
      if (Files.exists(note(cluster)) && node.hasState()) {
        Files.deleteIfExists(note(cluster));
      }
    }
  }

  static LocalNode founder(LocalCluster cluster) {
    return cluster.members().getFirst();
  }

  private static Path note(LocalCluster cluster) {
    return founder(cluster).file("/unfounded");
  }
}
