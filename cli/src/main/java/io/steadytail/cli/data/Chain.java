package io.steadytail.cli.data;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.data.BackupFile.Checkpoint;
import io.steadytail.cli.data.BackupFile.Deletion;
import io.steadytail.cli.data.BackupFile.Entry;
import io.steadytail.cli.data.BackupFile.Header;
import io.steadytail.cli.data.BackupFile.Part;
import io.steadytail.cli.data.BackupFile.Reader;
import io.steadytail.cli.data.BackupFile.Relisting;
import io.steadytail.protocol.map.Slots;
import java.io.FilterInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A full backup and the incremental ones that follow it. Only each key's last state comes out, so a
 * restore needs no order, never writes a value that was replaced, and deletes nothing.
 */
final class Chain {
  /**
   * One backup.
   *
   * @param copy its bytes, if the file can be read only once
   */
  record Link(Path file, @Nullable FileChannel copy) {
    Reader open() throws IOException {
      if (copy == null) {
        return new Reader(file);
      }
      return new Reader(
          file,
          new FilterInputStream(Channels.newInputStream(copy.position(0))) {
            @Override
            public void close() {
              // The copy has no name to be opened by again.
            }
          });
    }

    long bytes() throws IOException {
      return copy == null ? Files.size(file) : copy.size();
    }
  }

  private interface Visitor {
    void visit(Part part, long number) throws IOException;
  }

  private final List<Link> links;

  /** By partition, the number of the part at which it was last listed afresh. */
  private final long[] relisted = new long[Slots.COUNT];

  private int partitions;
  private long parts;
  private LongPredicate isReplaced = _ -> false;

  Chain(List<Link> links) {
    this.links = links;
  }

  /** Reads every link once, and fails unless each is whole and follows the one before. */
  void check(Consumer<String> report) throws IOException {
    parts = walk((_, _) -> {}, report);
  }

  /** The same, and it finds the entries that count. */
  void prepare(Consumer<String> report) throws IOException {
    long bytes = 0;
    for (Link link : links) {
      bytes += link.bytes();
    }
    try (var repeats = new Repeats(bytes)) {
      Visitor note =
          (part, number) -> {
            switch (part) {
              case Entry entry -> repeats.add(entry.key(), number);
              case Deletion(byte[] key) -> repeats.add(key, number);
              case Relisting(int partition) -> relisted[partition] = number;
              case Checkpoint _ -> {}
            }
          };
      parts = walk(note, report);
      isReplaced = repeats.allButTheLast(parts);
    }
  }

  /** Call {@link #prepare} first. */
  void forEachKey(Consumer<Entry> each, Progress progress) throws IOException {
    Visitor give =
        (part, number) -> {
          if (part instanceof Entry entry
              && !isReplaced.test(number)
              && number >= relisted[Slots.of(entry.key()) * partitions / Slots.COUNT]) {
            each.accept(entry);
            progress.add(entry.key(), entry.value());
            progress.show((double) number / parts);
          }
        };
    if (walk(give, _ -> {}) != parts) {
      throw new CommandFailure("a backup was replaced during the restore");
    }
  }

  /** Returns how many parts there are. */
  private long walk(Visitor visitor, Consumer<String> report) throws IOException {
    long number = 0;
    UUID base = Header.FULL;
    Path before = null;
    for (Link link : links) {
      try (Reader reader = link.open()) {
        boolean full = reader.header().base().equals(Header.FULL);
        if (before == null && !full) {
          throw new CommandFailure(
              link.file + " is incremental: name the full backup first, then each later one");
        } else if (before != null && (full || !reader.header().base().equals(base))) {
          throw new CommandFailure(link.file + " does not follow " + before);
        }
        partitions = reader.header().partitions();
        for (Part part = reader.next(); part != null; part = reader.next()) {
          visitor.visit(part, number++);
        }
        report.accept(link.file + " is whole: " + reader.summary());
        base = Header.baseOf(reader.cursor());
        before = link.file;
      }
    }
    return number;
  }
}
