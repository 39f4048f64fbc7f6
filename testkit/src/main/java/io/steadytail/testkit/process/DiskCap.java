package io.steadytail.testkit.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** A block-I/O cgroup, made here and removed here. No other cgroup is changed. */
public final class DiskCap implements AutoCloseable {
  private static final Path CGROUPS = Path.of("/sys/fs/cgroup");
  private static final boolean VERSION_1 = Files.isDirectory(CGROUPS.resolve("blkio"));
  private static final Path ROOT = VERSION_1 ? CGROUPS.resolve("blkio") : CGROUPS;
  private static final String MEMBERS = "cgroup.procs";

  private final String disk;
  private final Path group;
  private final Map<ProcessHandle, Path> homes = new HashMap<>();

  /** For the disk that holds {@code folder}. It caps nothing until it is {@link #set}. */
  public DiskCap(String name, Path folder) throws IOException, InterruptedException {
    disk = diskOf(folder);
    group = Files.createDirectory(ROOT.resolve(name));
  }

  /** The limits are for a second, and for reads and writes apart. */
  public void set(long operations, long bytes) throws IOException {
    set(operations, operations, bytes);
  }

  public void set(long reads, long writes, long bytes) throws IOException {
    if (VERSION_1) {
      for (String way : List.of("blkio.throttle.read", "blkio.throttle.write")) {
        Files.writeString(group.resolve(way + "_bps_device"), disk + " " + bytes);
      }
      Files.writeString(group.resolve("blkio.throttle.read_iops_device"), disk + " " + reads);
      Files.writeString(group.resolve("blkio.throttle.write_iops_device"), disk + " " + writes);
    } else {
      Files.writeString(
          group.resolve("io.max"),
          "%s rbps=%d wbps=%d riops=%d wiops=%d".formatted(disk, bytes, bytes, reads, writes));
    }
  }

  /** Words that run the rest of a command inside the group. It must end before {@link #close}. */
  public List<String> enter() {
    return List.of("sh", "-c", "echo $$ > \"$0\" && exec \"$@\"", "" + group.resolve(MEMBERS));
  }

  /** Moves a running process in. {@link #close} puts it back where it was. */
  public void hold(ProcessHandle process) throws IOException {
    homes.put(
        process,
        Files.readAllLines(Path.of("/proc/" + process.pid() + "/cgroup")).stream()
            .filter(line -> line.contains(VERSION_1 ? ":blkio:" : "0::"))
            .map(line -> Path.of(ROOT + line.split(":", 3)[2]))
            .findFirst()
            .orElseThrow());
    move(process, group);
  }

  @Override
  public void close() throws IOException {
    for (var held : homes.entrySet()) {
      if (held.getKey().isAlive()) {
        move(held.getKey(), held.getValue());
        moveChildren(held.getKey(), held.getValue());
      }
    }
    deleteOnceEmpty();
  }

  /** One that started meanwhile, such as a node's process for scripts, began in the group. */
  private static void moveChildren(ProcessHandle parent, Path to) throws IOException {
    for (ProcessHandle child : parent.descendants().toList()) {
      try {
        move(child, to);
      } catch (IOException e) {
        if (child.isAlive()) {
          throw e;
        }
      }
    }
  }

  /** The kernel may still count a process for a moment after it has ended. */
  private void deleteOnceEmpty() throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        Files.deleteIfExists(group);
        return;
      } catch (IOException busy) {
        if (tries == 200) {
          throw busy;
        }
        LockSupport.parkNanos(50_000_000);
      }
    }
  }

  private static void move(ProcessHandle process, Path to) throws IOException {
    Files.writeString(to.resolve(MEMBERS), "" + process.pid());
  }

  /** The kernel caps whole disks, not partitions. */
  private static String diskOf(Path folder) throws IOException, InterruptedException {
    String number = Shell.call("findmnt", "-no", "MAJ:MIN", "--target", folder.toString());
    Path block = Path.of("/sys/dev/block", number);
    if (!Files.exists(block)) {
      throw new IOException(folder + " is not on a block device, so it can't be capped");
    }
    return Files.exists(block.resolve("partition"))
        ? Files.readString(block.toRealPath().resolveSibling("dev")).strip()
        : number;
  }
}
