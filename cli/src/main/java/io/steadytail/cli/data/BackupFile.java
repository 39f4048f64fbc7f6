package io.steadytail.cli.data;

import io.steadytail.cli.CommandFailure;
import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.collection.Table;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
 * header  "STDYBKUP", format:4, cluster id:16, check:4
 * entry   key length:2, type:1, value length:3, expiry in Unix ms or zero:8, key, value, check:4
 * end     -1:2, check:4
 * </pre>
 *
 * Each check is the CRC32C of every byte before it, so entries that were dropped or reordered show
 * as well as flipped bits. Format 1 is the same, with only strings, whose type is zero.
 */
final class BackupFile {
  private static final long MAGIC = 0x5354_4459_424b_5550L;
  private static final int FORMAT = 2;
  private static final int END = -1;
  private static final int BUFFER_BYTES = 1 << 20;

  private BackupFile() {}

  /** One key. */
  record Entry(byte[] key, byte[] value, long expiresAtMillis, ValueType type) {}

  /** Writes under another name, so that a file with the backup's name is always whole. */
  static final class Writer implements Closeable {
    private final Path target;
    private final Path partial;
    private final FileChannel channel;
    private final CRC32C crc = new CRC32C();
    private final DataOutputStream out;
    private final int format;

    /** While a cluster can still go back to a release without types, so can its backups. */
    Writer(Path file, UUID clusterId, int clusterVersion) throws IOException {
      format = clusterVersion < ClusterVersion.TYPES ? 1 : FORMAT;
      target = file.toAbsolutePath();
      // A temporary file is readable by its owner alone.
      partial = Files.createTempFile(target.getParent(), target.getFileName() + ".", ".partial");
      partial.toFile().deleteOnExit();
      channel = FileChannel.open(partial, StandardOpenOption.WRITE);
      var buffered = new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES);
      out = new DataOutputStream(new CheckedOutputStream(buffered, crc));
      out.writeLong(MAGIC);
      out.writeInt(format);
      out.writeLong(clusterId.getMostSignificantBits());
      out.writeLong(clusterId.getLeastSignificantBits());
      writeCheck();
    }

    void add(Entry entry) {
      if (format == 1 && entry.type != ValueType.STRING) {
        throw new CommandFailure(
            "the upgrade was finished during the backup: start the backup again");
      }
      try {
        out.writeShort(entry.key.length);
        out.writeInt(entry.type.pack(entry.value.length));
        out.writeLong(entry.expiresAtMillis);
        out.write(entry.key);
        out.write(entry.value);
        writeCheck();
      } catch (IOException unwritable) {
        throw new UncheckedIOException(unwritable);
      }
    }

    void finish() throws IOException {
      out.writeShort(END);
      writeCheck();
      out.flush();
      channel.force(true);
      takeName();
      try (var folder = FileChannel.open(Objects.requireNonNull(target.getParent()))) {
        folder.force(true);
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
      Files.deleteIfExists(partial);
    }

    /** A link fails if the name is taken, where a move could replace a file that has just come. */
    private void takeName() throws IOException {
      try {
        Files.createLink(target, partial);
        Files.delete(partial);
      } catch (FileSystemException _) {
        // Some file systems have no links. If the name is taken, this fails too.
        Files.move(partial, target);
      }
    }

    private void writeCheck() throws IOException {
      out.writeInt((int) crc.getValue());
    }
  }

  /** Hands out only entries that passed their check, and fails on anything else. */
  static final class Reader implements Closeable {
    private final Path file;
    private final CRC32C crc = new CRC32C();
    private final DataInputStream in;
    private @Nullable UUID clusterId;
    private long entries;

    Reader(Path file) throws IOException {
      this(file, file);
    }

    /** Errors name {@code file}, whose bytes are in {@code copy}. */
    Reader(Path file, Path copy) throws IOException {
      this.file = file;
      var buffered = new BufferedInputStream(Files.newInputStream(copy), BUFFER_BYTES);
      in = new DataInputStream(new CheckedInputStream(buffered, crc));
    }

    Stream<Entry> entries() {
      return Stream.iterate(next(), Objects::nonNull, _ -> next()).map(Objects::requireNonNull);
    }

    /** Reads the whole file, and says what it holds. */
    String verify() {
      entries().forEach(_ -> {});
      return "%,d keys from cluster %s".formatted(entries, clusterId);
    }

    long entriesRead() {
      return entries;
    }

    @Override
    public void close() throws IOException {
      in.close();
    }

    private @Nullable Entry next() {
      try {
        if (clusterId == null) {
          readHeader();
        }
        return readEntry();
      } catch (EOFException _) {
        throw new CommandFailure(file + " is unfinished: it ends after " + entries + " keys");
      } catch (IOException unreadable) {
        throw new UncheckedIOException(unreadable);
      }
    }

    private void readHeader() throws IOException {
      if (in.readLong() != MAGIC) {
        throw new CommandFailure(file + " is not a Steadytail backup");
      }
      int format = in.readInt();
      clusterId = new UUID(in.readLong(), in.readLong());
      readCheck();
      if (format < 1 || format > FORMAT) {
        throw new CommandFailure(file + " has format " + format + ", which needs a newer release");
      }
    }

    private @Nullable Entry readEntry() throws IOException {
      int keyBytes = in.readShort();
      if (keyBytes == END) {
        readCheck();
        requireIntact(in.read() < 0);
        return null;
      }
      int packed = in.readInt();
      long expiresAtMillis = in.readLong();
      requireIntact(keyBytes >= 0 && keyBytes <= Limits.MAX_KEY_BYTES);
      requireIntact(packed >= 0 && ValueType.isPacked(packed));
      var entry =
          new Entry(
              new byte[keyBytes],
              new byte[ValueType.lengthOf(packed)],
              expiresAtMillis,
              ValueType.of(packed));
      in.readFully(entry.key);
      in.readFully(entry.value);
      readCheck();
      requireIntact(Table.isValue(entry.type, entry.value));
      entries++;
      return entry;
    }

    private void readCheck() throws IOException {
      int expected = (int) crc.getValue();
      requireIntact(in.readInt() == expected);
    }

    private void requireIntact(boolean intact) {
      if (!intact) {
        throw new CommandFailure(file + " is damaged after " + entries + " keys");
      }
    }
  }
}
