package io.steadytail.cli.data;

import io.steadytail.cli.CommandFailure;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.collection.Table;
import io.steadytail.protocol.collection.WholeValues;
import io.steadytail.protocol.map.Slots;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A backup's bytes, big-endian.
 *
 * <pre>
 * header      "STDYBKUP", format:4, cluster id:16, check:4, base:16, partitions:4, check:4
 * entry       key length:2, type:1, value length:3, expiry in Unix ms or zero:8, key, value, check:4
 * deletion    -2:2, key length:2, key, check:4
 * relisting   -3:2, partition:2, check:4
 * checkpoint  -4:2, length:4, the feed's cursor, length:4, check:4
 * seal        a checkpoint whose cursor is "STDYSEAL", sum:8
 * end         -1:2, check:4
 * </pre>
 *
 * Each check is the CRC32C of every byte before it. After a checkpoint, it starts again from that
 * one's check. That shows flipped bits. But a CRC that takes in its own value keeps only 16 bits of
 * what came before, too few to show parts that were dropped or reordered. So a <i>seal</i> with a
 * sum of all earlier checks follows the header and each checkpoint. The last checkpoint is then
 * written again, and the end follows it.
 *
 * <p>The previous release writes no seals. It restores a file that has them, since it reads only
 * the last cursor.
 *
 * <p>Format 2 has only entries, one for each key, and its header ends at the first check. Format 1
 * is the same, with only strings, whose type is zero.
 */
final class BackupFile {
  private static final long MAGIC = 0x5354_4459_424b_5550L;
  private static final long SEAL = 0x5354_4459_5345_414cL;
  private static final int SEAL_BYTES = 2 * Long.BYTES;
  private static final int FORMAT_OF_FEED = 3;
  private static final int END = -1;
  private static final int DELETION = -2;
  private static final int RELISTING = -3;
  private static final int CHECKPOINT = -4;
  private static final int LARGE_VALUE = -5;

  /** A wide array takes up to three bytes more for each member than the limit counts. */
  private static final int MAX_LARGE_BYTES = Limits.MAX_PAGED_BYTES + 4 * Table.MAX_PAGED_SIZE;

  private static final int MAX_CURSOR_BYTES = 4 << 20;
  private static final int BYTES_AFTER_LAST_CURSOR = 14;
  private static final int BUFFER_BYTES = 1 << 20;

  private BackupFile() {}

  /**
   * What a backup is of.
   *
   * @param base names the last cursor of the backup that it follows, or is {@link #FULL}
   */
  record Header(int format, UUID cluster, UUID base, int partitions) {
    static final UUID FULL = new UUID(0, 0);

    static Header ofFeed(UUID cluster, byte @Nullable [] startCursor, int partitions) {
      return new Header(FORMAT_OF_FEED, cluster, baseOf(startCursor), partitions);
    }

    static UUID baseOf(byte @Nullable [] cursor) {
      return cursor == null ? FULL : UUID.nameUUIDFromBytes(cursor);
    }

    boolean isOfFeed() {
      return format == FORMAT_OF_FEED;
    }
  }

  /** A later part counts over an earlier one. */
  sealed interface Part {}

  /** One key. */
  record Entry(byte[] key, byte[] value, long expiresAtMillis, ValueType type) implements Part {}

  record Deletion(byte[] key) implements Part {}

  /** None of the partition's earlier entries counts. */
  record Relisting(int partition) implements Part {}

  record Checkpoint(byte[] cursor) implements Part {}

  /** What an encoder needs to go on after a check. The sum leaves that check out. */
  record Sums(int check, long sum) {}

  /**
   * No step loses a bit of the sum, so a check that is missing or misplaced shows at any distance.
   */
  private static long sumWith(long sum, int check) {
    return Long.rotateLeft((sum ^ Integer.toUnsignedLong(check)) * 0x9E37_79B9_7F4A_7C15L, 31) + 1;
  }

  private static byte[] sealOf(long sum) {
    return ByteBuffer.allocate(SEAL_BYTES).putLong(SEAL).putLong(sum).array();
  }

  /** Null if the file is no backup. It reads only the two ends. */
  static byte @Nullable [] lastCursorOf(Path file) throws IOException {
    long size = Files.size(file);
    try (var in = new RandomAccessFile(file.toFile(), "r")) {
      if (size < BYTES_AFTER_LAST_CURSOR || in.readLong() != MAGIC) {
        return null;
      } else if (in.readInt() != FORMAT_OF_FEED) {
        throw new CommandFailure(file + " has another format, so make a full backup first");
      }
      in.seek(size - BYTES_AFTER_LAST_CURSOR);
      int length = in.readInt();
      in.seek(in.getFilePointer() + Integer.BYTES);
      long start = size - BYTES_AFTER_LAST_CURSOR - length;
      if (in.readShort() != END || length < 0 || length > MAX_CURSOR_BYTES || start < 0) {
        throw new CommandFailure(file + " is unfinished or damaged");
      }
      byte[] cursor = new byte[length];
      in.seek(start);
      in.readFully(cursor);
      return cursor;
    }
  }

  /** A link fails if the name is taken, where a move could replace a file that has just come. */
  static void publish(Path partial, Path target) throws IOException {
    try {
      Files.createLink(target, partial);
      Files.delete(partial);
    } catch (FileSystemException _) {
      // Some file systems have no links. If the name is taken, this fails too.
      Files.move(partial, target);
    }
    try (var folder = FileChannel.open(target.resolveSibling("."))) {
      folder.force(true);
    }
  }

  /** Writes parts to a stream. */
  static final class Encoder {
    private final CRC32C crc = new CRC32C();
    private final DataOutputStream out;
    private long sum;
    private byte @Nullable [] cursor;

    Encoder(OutputStream to) {
      var buffered = new BufferedOutputStream(to, BUFFER_BYTES);
      out = new DataOutputStream(new CheckedOutputStream(buffered, crc));
    }

    void begin(Header header) throws IOException {
      out.writeLong(MAGIC);
      out.writeInt(header.format);
      writeId(header.cluster);
      writeCheck();
      if (header.isOfFeed()) {
        writeId(header.base);
        out.writeInt(header.partitions);
        writeCheck();
        writeCheckpoint(sealOf(sum));
      }
      out.flush();
    }

    /** In place of {@link #begin}, for a stream that stands just before a checkpoint's check. */
    void resume(Sums last) throws IOException {
      sum = last.sum;
      restartWith(last.check);
      out.flush();
    }

    void add(Part part) throws IOException {
      switch (part) {
        case Entry entry -> {
          boolean isLarge = WholeValues.needsParts(entry.type, entry.value);
          if (isLarge) {
            out.writeShort(LARGE_VALUE);
            out.writeInt(entry.value.length);
          }
          out.writeShort(entry.key.length);
          out.writeInt(entry.type.pack(isLarge ? 0 : entry.value.length));
          out.writeLong(entry.expiresAtMillis);
          out.write(entry.key);
          out.write(entry.value);
        }
        case Deletion(byte[] key) -> {
          out.writeShort(DELETION);
          out.writeShort(key.length);
          out.write(key);
        }
        case Relisting(int partition) -> {
          out.writeShort(RELISTING);
          out.writeShort(partition);
        }
        case Checkpoint(byte[] reached) -> {
          cursor = reached;
          writeCheckpoint(reached);
          writeCheckpoint(sealOf(sum));
          out.flush();
          return;
        }
      }
      writeCheck();
    }

    void end() throws IOException {
      if (cursor != null) {
        writeCheckpoint(cursor);
      }
      out.writeShort(END);
      writeCheck();
      out.flush();
    }

    private void writeId(UUID id) throws IOException {
      out.writeLong(id.getMostSignificantBits());
      out.writeLong(id.getLeastSignificantBits());
    }

    private void writeCheckpoint(byte[] bytes) throws IOException {
      out.writeShort(CHECKPOINT);
      out.writeInt(bytes.length);
      out.write(bytes);
      out.writeInt(bytes.length);
      restartWith((int) crc.getValue());
    }

    private void restartWith(int check) throws IOException {
      crc.reset();
      writeCheck(check);
    }

    private void writeCheck() throws IOException {
      writeCheck((int) crc.getValue());
    }

    private void writeCheck(int check) throws IOException {
      out.writeInt(check);
      sum = sumWith(sum, check);
    }
  }

  /** Hands out only parts that passed their check, and fails on anything else. */
  static final class Reader implements Closeable {
    private final Path file;
    private final CRC32C crc = new CRC32C();
    private final ReadAhead ahead;
    private final DataInputStream in;
    private @Nullable Header header;
    private byte @Nullable [] cursor;
    private Sums latest = new Sums(0, 0);
    private Sums lastSums = latest;
    private long sum;
    private boolean hasSeals;
    private boolean isAtCheckpoint;
    private long entries;

    Reader(Path file) throws IOException {
      this(file, Files.newInputStream(file));
    }

    /** Errors name {@code file}, whose bytes these are. */
    Reader(Path file, InputStream bytes) {
      this.file = file;
      ahead = new ReadAhead(bytes);
      in = new DataInputStream(new CheckedInputStream(ahead, crc));
    }

    Header header() {
      if (header == null) {
        try {
          header = readHeader();
        } catch (IOException cause) {
          throw failure(cause);
        }
      }
      return header;
    }

    Stream<Entry> entries() {
      return Stream.iterate(next(), Objects::nonNull, _ -> next())
          .filter(Entry.class::isInstance)
          .map(Entry.class::cast);
    }

    /** Reads the rest of the file, and says what it holds. */
    String verify() {
      entries().forEach(_ -> {});
      return summary();
    }

    String summary() {
      return "%,d values from cluster %s".formatted(entries, header().cluster);
    }

    /** That of the last checkpoint so far. */
    byte @Nullable [] cursor() {
      return cursor;
    }

    /** Those at the end of that checkpoint, or of its seal. */
    Sums lastSums() {
      return lastSums;
    }

    /** How many it has taken from its stream beyond the last part. */
    int bytesAhead() {
      return ahead.bytes();
    }

    @Override
    public void close() throws IOException {
      in.close();
    }

    /** Null at the end. */
    @Nullable Part next() {
      try {
        return readPart(header());
      } catch (IOException cause) {
        throw failure(cause);
      }
    }

    private RuntimeException failure(IOException cause) {
      return cause instanceof EOFException
          ? new CommandFailure(file + " is unfinished: it ends after " + entries + " keys")
          : new UncheckedIOException(cause);
    }

    private Header readHeader() throws IOException {
      if (in.readLong() != MAGIC) {
        throw new CommandFailure(file + " is not a Steadytail backup");
      }
      int format = in.readInt();
      var cluster = new UUID(in.readLong(), in.readLong());
      readCheck();
      if (format < 1 || format > FORMAT_OF_FEED) {
        throw new CommandFailure(file + " has format " + format + ", which needs a newer release");
      } else if (format < FORMAT_OF_FEED) {
        return new Header(format, cluster, Header.FULL, 0);
      }
      var read = new Header(format, cluster, new UUID(in.readLong(), in.readLong()), in.readInt());
      readCheck();
      requireIntact(read.partitions > 0 && read.partitions <= Slots.COUNT);
      return read;
    }

    private @Nullable Part readPart(Header of) throws IOException {
      int kind = in.readShort();
      requireIntact(kind >= (of.isOfFeed() ? LARGE_VALUE : END));
      boolean followsCheckpoint = isAtCheckpoint;
      isAtCheckpoint = kind == CHECKPOINT;
      if (kind == END) {
        requireIntact(!hasSeals);
        readEnd();
        return null;
      } else if (kind == CHECKPOINT) {
        return readCheckpoint(of, followsCheckpoint);
      }
      Part part =
          switch (kind) {
            case DELETION -> new Deletion(readBytes(in.readShort(), Limits.MAX_KEY_BYTES));
            case RELISTING -> new Relisting(in.readUnsignedShort());
            case LARGE_VALUE -> {
              int valueBytes = in.readInt();
              yield readEntry(in.readShort(), valueBytes);
            }
            default -> readEntry(kind, 0);
          };
      readCheck();
      if (part instanceof Entry entry) {
        requireIntact(Table.isValueOfAnySize(entry.type, entry.value));
        entries++;
      } else if (part instanceof Relisting(int partition)) {
        requireIntact(partition < of.partitions);
      }
      return part;
    }

    private Entry readEntry(int keyBytes, int largeBytes) throws IOException {
      int packed = in.readInt();
      long expiresAtMillis = in.readLong();
      requireIntact(packed >= 0 && ValueType.isPacked(packed));
      return new Entry(
          readBytes(keyBytes, Limits.MAX_KEY_BYTES),
          readBytes(ValueType.lengthOf(packed) + largeBytes, MAX_LARGE_BYTES),
          expiresAtMillis,
          ValueType.of(packed));
    }

    /** In a file with seals, a checkpoint counts only once its seal has passed. */
    private @Nullable Part readCheckpoint(Header of, boolean followsCheckpoint) throws IOException {
      long before = sum;
      byte[] bytes = readCursor();
      if (!hasSeals) {
        hasSeals = bytes.length == SEAL_BYTES && ByteBuffer.wrap(bytes).getLong() == SEAL;
        if (hasSeals) {
          requireIntact(Arrays.equals(bytes, sealOf(before)));
          return readPart(of);
        }
      } else {
        int next = in.readShort();
        if (next == END) {
          requireIntact(followsCheckpoint && Arrays.equals(bytes, cursor));
          readEnd();
          return null;
        }
        byte[] seal = sealOf(sum);
        requireIntact(next == CHECKPOINT && Arrays.equals(readCursor(), seal));
      }
      cursor = bytes;
      lastSums = latest;
      return new Checkpoint(bytes);
    }

    private byte[] readCursor() throws IOException {
      byte[] bytes = readBytes(in.readInt(), MAX_CURSOR_BYTES);
      requireIntact(in.readInt() == bytes.length);
      latest = new Sums((int) crc.getValue(), sum);
      crc.reset();
      readCheck(latest.check);
      return bytes;
    }

    private void readEnd() throws IOException {
      readCheck();
      requireIntact(in.read() < 0);
    }

    private byte[] readBytes(int length, int most) throws IOException {
      requireIntact(length >= 0 && length <= most);
      byte[] bytes = new byte[length];
      in.readFully(bytes);
      return bytes;
    }

    private void readCheck() throws IOException {
      readCheck((int) crc.getValue());
    }

    private void readCheck(int expected) throws IOException {
      requireIntact(in.readInt() == expected);
      sum = sumWith(sum, expected);
    }

    private void requireIntact(boolean intact) {
      if (!intact) {
        throw new CommandFailure(file + " is damaged after " + entries + " keys");
      }
    }
  }

  private static final class ReadAhead extends BufferedInputStream {
    ReadAhead(InputStream from) {
      super(from, BUFFER_BYTES);
    }

    int bytes() {
      return count - pos;
    }
  }
}
