package io.steadytail.bench.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A block-I/O cgroup for each node, made here and removed here. No other cgroup is changed. */
public final class DiskCaps implements AutoCloseable {
  private static final long BYTES_PER_SECOND = 60L << 20;
  private static final long OPERATIONS_PER_SECOND = 10_000;
  private static final Path ROOT = Path.of("/sys/fs/cgroup");

  private final boolean version1 = Files.isDirectory(ROOT.resolve("blkio"));
  private final String device;
  private final List<Path> groups = new ArrayList<>();

  public DiskCaps(Path data) throws IOException, InterruptedException {
    String number =
        Shell.run(List.of("findmnt", "-no", "MAJ:MIN", "--target", data.toString())).strip();
    Path block = Path.of("/sys/dev/block", number);
    if (!Files.exists(block)) {
      throw new IOException(data + " is not on a block device, so it can't be capped: use --dir");
    }
    // The kernel caps whole disks, not partitions.
    boolean partition = Files.exists(block.resolve("partition"));
    device =
        partition ? Files.readString(block.toRealPath().resolveSibling("dev")).strip() : number;
  }

  /** Makes the next node's group, at the full cap. */
  public void add() throws IOException {
    String name = "steadytail-bench-" + ProcessHandle.current().pid() + "-" + groups.size();
    groups.add(Files.createDirectory((version1 ? ROOT.resolve("blkio") : ROOT).resolve(name)));
    set(groups.size() - 1, 1);
  }

  /** Sets a node's caps, in each direction, to a share of the usual ones. */
  public void set(int node, double share) throws IOException {
    long bytes = Math.round(BYTES_PER_SECOND * share);
    long operations = Math.round(OPERATIONS_PER_SECOND * share);
    Path group = groups.get(node);
    if (version1) {
      for (String way : List.of("blkio.throttle.read", "blkio.throttle.write")) {
        Files.writeString(group.resolve(way + "_bps_device"), device + " " + bytes);
        Files.writeString(group.resolve(way + "_iops_device"), device + " " + operations);
      }
    } else {
      Files.writeString(
          group.resolve("io.max"),
          "%s rbps=%d wbps=%d riops=%d wiops=%d"
              .formatted(device, bytes, bytes, operations, operations));
    }
  }

  /** Words that run the rest of a command inside a node's group. */
  public List<String> enter(int node) {
    String members = groups.get(node).resolve("cgroup.procs").toString();
    return List.of("sh", "-c", "echo $$ > \"$0\" && exec \"$@\"", members);
  }

  @Override
  public void close() throws IOException {
    for (Path group : groups) {
      Files.deleteIfExists(group);
    }
  }
}
