package io.steadytail.engine.io;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.io.Buffers.Buffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Writes and syncs a payload, and only then a mark at the start of the same file. */
public record MarkedWrite(
    SectorFile file, Pieces payload, ByteBuffer mark, long markStamp, Work work) {
  /** The last part of the payload goes to the disk in one request with the mark. */
  public void start(int sector, int end, Runnable done, Consumer<IOException> failed) {
    int lastPart = Math.max(sector, end - 2 * file.device().sectorsPerSlice);
    file.write(
        sector,
        lastPart,
        payload,
        false,
        Pace.atOnce(work),
        () -> commit(lastPart, end, done, failed),
        failed);
  }

  private void commit(int sector, int end, Runnable done, Consumer<IOException> failed) {
    Device device = file.device();
    int bytes = (end - sector) * Sectors.BYTES;
    int markBytes = device.sectorsFor(mark.limit()) * Sectors.BYTES;
    Buffer framed = frame(payload, bytes, file.stamp() + sector);
    Buffer framedMark = frame(Pieces.of(mark), markBytes, markStamp);
    Runnable release =
        () -> {
          device.buffers.give(framed);
          device.buffers.give(framedMark);
        };
    file.file()
        .commit(
            file.originBytes() + (long) sector * Sectors.BYTES,
            framed.memory().asSlice(0, bytes),
            0,
            framedMark.memory().asSlice(0, markBytes),
            work,
            device.then(
                _ -> {
                  release.run();
                  done.run();
                },
                cause -> {
                  release.run();
                  failed.accept(cause);
                }));
  }

  private Buffer frame(Pieces from, int bytes, long stamp) {
    Device device = file.device();
    Buffer buffer = device.buffers.take(bytes);
    for (int at = 0; at < bytes; at += Sectors.BYTES) {
      device.sectors.frame(buffer.bytes(), at, from, stamp + at / Sectors.BYTES);
    }
    device.counters.writtenBytes += bytes;
    return buffer;
  }
}
