package io.steadytail.scheduler;

import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Work;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Keeps the disk's limits across restarts, which is when catch-up is about to test them.
 *
 * <p>One block: a format number, a rate or zero for each of {@link Resource#DISK}, and a checksum.
 * It is only a hint. If it is missing, damaged or can't be written, the limits are found again.
 */
final class LimitsFile {
  private static final String NAME = "device-limits";
  private static final int FORMAT = 1;
  private static final int CHECKED_BYTES = Integer.BYTES + 4 * Long.BYTES;

  private final Disk disk;

  LimitsFile(Disk disk) {
    this.disk = disk;
  }

  void load(Consumer<Map<Resource, Long>> loaded) {
    MemorySegment block = newBlock();
    Runnable decode = () -> loaded.accept(decode(block.asByteBuffer()));
    Consumer<DiskFile> read =
        file -> {
          file.read(0, block, Work.FOREGROUND, then(bytes -> decode.run(), decode));
          file.close();
        };
    disk.list(
        then(
            names -> {
              if (names.contains(NAME)) {
                disk.open(NAME, then(read, decode));
              } else {
                decode.run();
              }
            },
            decode));
  }

  void save(Map<Resource, Long> limits) {
    MemorySegment block = newBlock();
    ByteBuffer bytes = block.asByteBuffer().putInt(FORMAT);
    Resource.DISK.forEach(resource -> bytes.putLong(limits.getOrDefault(resource, 0L)));
    bytes.putInt(checksum(bytes));
    Consumer<DiskFile> write =
        file -> {
          file.write(0, block, true, Work.FOREGROUND, then(written -> {}, () -> {}));
          file.close();
        };
    disk.open(NAME, then(write, () -> {}));
  }

  private static Map<Resource, Long> decode(ByteBuffer bytes) {
    Map<Resource, Long> limits = new EnumMap<>(Resource.class);
    if (bytes.getInt() == FORMAT && bytes.getInt(CHECKED_BYTES) == checksum(bytes)) {
      Resource.DISK.forEach(resource -> limits.put(resource, bytes.getLong()));
      limits.values().removeIf(rate -> rate <= 0);
    }
    return limits;
  }

  private static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.slice(0, CHECKED_BYTES));
    return (int) crc.getValue();
  }

  private MemorySegment newBlock() {
    int alignment = disk.alignmentBytes();
    return Arena.ofAuto().allocate((long) Math.ceilDiv(64, alignment) * alignment, alignment);
  }

  private static <T> Completion<T> then(Consumer<T> onSuccess, Runnable onFailure) {
    return Completion.of(onSuccess, _ -> onFailure.run());
  }
}
