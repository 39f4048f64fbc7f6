package io.steadytail.sim.cluster;

import io.steadytail.engine.log.HighWater;
import io.steadytail.testkit.SimDisk;
import java.util.List;

/**
 * Stands in for the marks by which a node knows where its last process left the log. It is a file,
 * so a snapshot of a node that is down has it too. That is the worst that the real marks allow.
 */
final class EndMark {
  private static final String PREFIX = "ended-";

  private EndMark() {}

  /** For a process that has ended while its machine runs on. */
  static void leave(SimDisk disk, HighWater log) {
    HighWater.Mark end = log.get();
    if (end != null) {
      disk.replace(
          "%s%x-%d-%x".formatted(PREFIX, end.storeId(), end.nextBatch(), end.opening()),
          new byte[1]);
    }
  }

  /** For a process that starts. */
  static HighWater take(SimDisk disk) {
    HighWater log = new HighWater();
    for (String name : List.copyOf(disk.fileNames())) {
      if (name.startsWith(PREFIX)) {
        String[] parts = name.split("-", -1);
        log.noteLastEnd(
            new HighWater.Mark(
                Long.parseUnsignedLong(parts[1], 16),
                Long.parseLong(parts[2]),
                Long.parseUnsignedLong(parts[3], 16)));
        disk.remove(name);
      }
    }
    return log;
  }
}
