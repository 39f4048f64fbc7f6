package io.steadytail.cli.data;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.steadytail.engine.KeyOrder;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/** Finds repeats among more keys than fit in memory, by dealing them to temporary files. */
final class Repeats implements Closeable {
  /** Even if its entries are tiny, one file's keys then take about 100 MiB of heap. */
  private static final long BACKUP_BYTES_PER_FILE = 32 << 20;

  private static final int MOST_FILES = 512;

  private record Pile(FileChannel file, DataOutputStream out) {}

  private final List<Pile> piles = new ArrayList<>();

  Repeats(long backupBytes) throws IOException {
    for (int left = Math.clamp(backupBytes / BACKUP_BYTES_PER_FILE, 1, MOST_FILES);
        left > 0;
        left--) {
      var file =
          FileChannel.open(
              Files.createTempFile("steadytail-keys", ""), READ, WRITE, DELETE_ON_CLOSE);
      var out = new BufferedOutputStream(Channels.newOutputStream(file));
      piles.add(new Pile(file, new DataOutputStream(out)));
    }
  }

  /** Numbers must rise. */
  void add(byte[] key, long number) throws IOException {
    DataOutputStream out = piles.get(Math.floorMod(KeyOrder.hash(key), piles.size())).out;
    out.writeShort(key.length);
    out.write(key);
    out.writeLong(number);
  }

  /** Which of the numbers below {@code end} came with a key that came again later. */
  LongPredicate allButTheLast(long end) throws IOException {
    // A BitSet ends at two billion.
    long[] bits = new long[Math.toIntExact(Math.ceilDiv(end, Long.SIZE))];
    for (Pile pile : piles) {
      pile.out.writeShort(-1);
      pile.out.flush();
      var in =
          new DataInputStream(
              new BufferedInputStream(Channels.newInputStream(pile.file.position(0))));
      Map<ByteBuffer, Long> last = new HashMap<>();
      for (int length = in.readShort(); length >= 0; length = in.readShort()) {
        Long earlier = last.put(ByteBuffer.wrap(in.readNBytes(length)), in.readLong());
        if (earlier != null) {
          bits[(int) (earlier / Long.SIZE)] |= 1L << earlier;
        }
      }
    }
    return number -> number < end && (bits[(int) (number / Long.SIZE)] & (1L << number)) != 0;
  }

  @Override
  public void close() throws IOException {
    for (Pile pile : piles) {
      pile.file.close();
    }
  }
}
