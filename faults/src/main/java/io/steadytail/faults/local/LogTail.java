package io.steadytail.faults.local;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Where a segment's next batch would start, found as docs/internals/formats.md describes. */
record LogTail(Path file, long lastBatch, int offset) {
  private static final int SECTOR_BYTES = 512;
  private static final int PAYLOAD_BYTES = 500;
  private static final int FIRST_SECTOR = 8;

  /** Garbles the 4 KiB block after the end of each shard's log, and returns how many there were. */
  static int garbleAll(Path folder, RandomGenerator random) throws IOException {
    List<Path> segments;
    try (Stream<Path> all = Files.walk(folder)) {
      segments = all.filter(path -> path.getFileName().toString().matches("log-\\d+")).toList();
    }
    Map<Path, LogTail> newest = new HashMap<>();
    for (Path segment : segments) {
      newest.merge(segment.getParent(), of(segment), (a, b) -> a.lastBatch > b.lastBatch ? a : b);
    }
    int garbled = 0;
    for (LogTail tail : newest.values()) {
      if (tail.lastBatch >= 0 && tail.offset < Files.size(tail.file)) {
        byte[] noise = new byte[8 * SECTOR_BYTES];
        random.nextBytes(noise);
        try (var open = FileChannel.open(tail.file, WRITE)) {
          open.write(ByteBuffer.wrap(noise), tail.offset);
        }
        garbled++;
      }
    }
    return garbled;
  }

  private static LogTail of(Path file) throws IOException {
    var bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
    long lastBatch = -1;
    int sector = FIRST_SECTOR;
    while ((sector + 1) * SECTOR_BYTES <= bytes.limit()) {
      int at = sector * SECTOR_BYTES;
      long stamp = bytes.getLong(at);
      if (stamp == 0
          || stamp != bytes.getLong(FIRST_SECTOR * SECTOR_BYTES)
          || stamp + sector != bytes.getLong(at + PAYLOAD_BYTES)) {
        break;
      }
      lastBatch = bytes.getLong(at + 8);
      sector += bytes.getInt(at + 20);
    }
    return new LogTail(file, lastBatch, sector * SECTOR_BYTES);
  }
}
