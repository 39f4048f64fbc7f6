package io.steadytail.bench.rocks;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** What the kernel has counted for this process, so that both engines are measured alike. */
record Usage(long cpuNanos, long readBytes, long writtenBytes, long residentBytes) {
  static Usage now() throws IOException {
    return new Usage(
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos(),
        field("io", "read_bytes:"),
        field("io", "write_bytes:"),
        field("status", "VmRSS:") << 10);
  }

  /** Files may vanish while it looks, and then count for nothing. */
  static long sizeOf(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(Usage::sizeOf).sum();
  }

  private static long field(String file, String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/self", file)).stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
        .sum();
  }
}
