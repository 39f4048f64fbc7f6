package io.steadytail.core;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Shares out a limit on open files, so that no use of them can starve another. The last three
 * thirty-seconds are left for what does not grow with the load: jars, loops and scripts' pipes.
 */
public record OpenFiles(int limit) {
  public static final OpenFiles OF_THIS_PROCESS =
      new OpenFiles(
          ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
              ? (int) Math.min(unix.getMaxFileDescriptorCount(), Integer.MAX_VALUE)
              : Integer.MAX_VALUE);

  /** One of so many equal parts. */
  public OpenFiles dividedAmong(int parts) {
    return new OpenFiles(limit / Math.max(1, parts));
  }

  /** For a port's connections and a node's own links together. */
  public int forConnections() {
    return limit / 2;
  }

  public int forReading() {
    return limit / 4;
  }

  public int forWriting() {
    return Math.max(1, limit / 16);
  }

  /** For files that stay open while their space is given back. */
  public int forDeleted() {
    return limit / 16;
  }

  public int forHttp() {
    return limit / 32;
  }
}
