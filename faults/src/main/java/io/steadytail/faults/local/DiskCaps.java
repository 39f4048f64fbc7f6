package io.steadytail.faults.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Holds running nodes in new block-I/O cgroups, and at the end puts each back where it was. */
final class DiskCaps implements AutoCloseable {
  private static final Path ROOT = Path.of("/sys/fs/cgroup");

  /** The kernel caps whole disks, not partitions. */
  private static final String DISK_OF_FOLDER =
      "d=$(findmnt -nvo SOURCE --target \"$0\") && lsblk -snro MAJ:MIN \"$d\"";

  private record Capped(Server node, Path group, Path home) {}

  private final boolean version1 = Files.isDirectory(ROOT.resolve("blkio"));
  private final Path root = version1 ? ROOT.resolve("blkio") : ROOT;
  private final List<Capped> capped = new ArrayList<>();

  /** The limits are for a second, and for reads and writes apart. */
  void add(List<Server> nodes, int operations, int bytes) throws IOException, InterruptedException {
    for (Server node : nodes) {
      String disk =
          Shell.run("sh", "-c", DISK_OF_FOLDER, node.folder().toString())
              .lines()
              .toList()
              .getLast();
      Path home = groupOf(node);
      Path group = Files.createDirectory(root.resolve("steadytail-faults-" + node.pid()));
      capped.add(new Capped(node, group, home));
      if (version1) {
        for (String way : List.of("blkio.throttle.read", "blkio.throttle.write")) {
          Files.writeString(group.resolve(way + "_iops_device"), disk + " " + operations);
          Files.writeString(group.resolve(way + "_bps_device"), disk + " " + bytes);
        }
      } else {
        Files.writeString(
            group.resolve("io.max"),
            "%s riops=%d wiops=%d rbps=%d wbps=%d"
                .formatted(disk, operations, operations, bytes, bytes));
      }
      move(node, group);
    }
  }

  private Path groupOf(Server node) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + node.pid() + "/cgroup")).stream()
        .filter(line -> line.contains(version1 ? ":blkio:" : "0::"))
        .map(line -> Path.of(root + line.split(":", 3)[2]))
        .findFirst()
        .orElseThrow();
  }

  private static void move(Server node, Path group) throws IOException {
    Files.writeString(group.resolve("cgroup.procs"), "" + node.pid());
  }

  @Override
  public void close() throws IOException {
    for (Capped one : capped) {
      if (one.node().isRunning()) {
        move(one.node(), one.home());
      }
      Files.delete(one.group());
    }
  }
}
