package io.steadytail.engine.log;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Change;
import io.steadytail.engine.format.ChangeCodec;
import io.steadytail.engine.format.Label;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.format.MalformedException;
import io.steadytail.engine.format.Manifest.Checkpoint;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors;
import io.steadytail.engine.io.Sectors.Verdict;
import io.steadytail.engine.io.Span;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replays the log from a checkpoint, and seals its segments where the replay ended.
 *
 * <p>Batches are numbered, so the next one shows whether a bad stretch held any. At the end of the
 * log the {@link CommitMark} shows it, or else only a sector that was never written (R9). Every
 * whole batch is replayed, also behind damage (R11). Each is held back until the next is seen,
 * because one whose write failed may be followed by its replacement.
 */
public final class LogReplay {
  private static final Pace PACE = Pace.atOnce(Work.FOREGROUND);
  private static final int PROBE_SECTORS = 256;

  private record Held(Segment segment, int sector, Batch batch, Span span, boolean wasSynced) {
    int offset() {
      return sector * Sectors.PAYLOAD;
    }
  }

  private final ArrayDeque<Segment> tail = new ArrayDeque<>();
  private final Device device;
  private final Checkpoint checkpoint;
  private final boolean hasMarks;
  private final Predicate<Change> apply;
  private @Nullable Held held;

  /** The last segment, since the held batch, whose end may hide another. */
  private @Nullable Segment doubted;

  private long nextBatch;
  private long replayedBytes;
  private @Nullable String damagedFile;

  /**
   * @param format of the manifest, and so of the segments that no opening has sealed
   * @param apply says whether the change made sense
   */
  public LogReplay(
      Device device,
      Segments segments,
      Checkpoint checkpoint,
      int format,
      Predicate<Change> apply) {
    this.device = device;
    this.checkpoint = checkpoint;
    this.apply = apply;
    hasMarks = format >= CommitMark.FIRST_FORMAT;
    nextBatch = checkpoint.batch();
    segments.tail().forEach(tail::add);
  }

  public long nextBatch() {
    return nextBatch;
  }

  public long replayedBytes() {
    return replayedBytes;
  }

  public @Nullable String damagedFile() {
    return damagedFile;
  }

  public void run(Runnable done) {
    Segment segment = tail.poll();
    if (segment == null) {
      finish(done);
    } else if (segment.sealedAt != 0) {
      read(segment, segment.sealedAt, done);
    } else if (hasMarks && segment.file != null) {
      CommitMark.read(segment, PACE, syncedEnd -> read(segment, syncedEnd, done));
    } else {
      read(segment, CommitMark.UNKNOWN, done);
    }
  }

  private void read(Segment segment, int syncedEnd, Runnable done) {
    int start = segment.number == checkpoint.segment() ? checkpoint.sector() : Label.SECTORS;
    int end = segment.sealedAt == 0 ? segment.sectors : segment.sealedAt;
    SectorFile file = segment.file;
    if (file == null || start > end) {
      markDamaged(segment);
      run(done);
      return;
    }
    int probed = Math.min(end - start, PROBE_SECTORS);
    file.read(
        start * Sectors.PAYLOAD,
        probed * Sectors.PAYLOAD,
        PACE,
        probe -> {
          if (probed == end - start || (segment.sealedAt == 0 && isUnused(probe, start))) {
            parse(segment, probe, start, syncedEnd, done);
          } else {
            file.read(
                start * Sectors.PAYLOAD,
                (end - start) * Sectors.PAYLOAD,
                PACE,
                whole -> parse(segment, whole, start, syncedEnd, done));
          }
        });
  }

  private static boolean isUnused(Span span, int start) {
    for (int sector = start; sector < span.endSector(); sector++) {
      if (span.verdict(sector) == Verdict.INTACT) {
        return false;
      }
    }
    return span.verdict(span.endSector() - 1) == Verdict.STALE;
  }

  private void parse(Segment segment, Span span, int start, int syncedEnd, Runnable done) {
    int end = start;
    for (int sector = start; sector < span.endSector(); ) {
      Batch batch = header(segment, span, sector);
      if (batch == null) {
        sector++;
        continue;
      }
      if (sector > end) {
        markDamaged(segment); // A hole with a batch behind it was synced once.
      }
      if (span.worst(sector * Sectors.PAYLOAD, batch.length()) == Verdict.INTACT) {
        accept(new Held(segment, sector, batch, span, sector < syncedEnd));
        end = sector + batch.sectors();
      }
      sector += batch.sectors();
    }
    if (syncedEnd == CommitMark.UNKNOWN
        ? end < span.endSector() && !neverHeldBatch(segment, span, end)
        : end < syncedEnd) {
      doubted = segment;
    }
    if (span.worst().compareTo(Verdict.STALE) > 0) {
      segment.markSuspect();
    }
    segment.sealedAt = end;
    device.soon(() -> run(done));
  }

  /** An acknowledged batch has written all of its sectors, whatever has garbled some since. */
  private boolean neverHeldBatch(Segment segment, Span span, int start) {
    Batch batch = header(segment, span, start);
    if (batch == null && span.verdict(start) == Verdict.INTACT) {
      return false;
    }
    int end = start + (batch == null ? Batch.sectorsFor(device, 0) : batch.sectors());
    return end > segment.sectors
        || IntStream.range(start, end).anyMatch(sector -> span.verdict(sector) == Verdict.STALE);
  }

  private static @Nullable Batch header(Segment segment, Span span, int sector) {
    if (span.verdict(sector) != Verdict.INTACT) {
      return null;
    }
    Batch batch = Batch.read(span.view(sector * Sectors.PAYLOAD, Batch.HEADER_BYTES));
    boolean sound =
        batch.stamp() == segment.stamp
            && batch.sectors() > 0
            && batch.sectors() <= span.endSector() - sector
            && batch.length() >= Batch.HEADER_BYTES
            && batch.length() <= batch.sectors() * Sectors.PAYLOAD;
    return sound ? batch : null;
  }

  private void accept(Held next) {
    if (held != null
        && held.segment != next.segment
        && held.batch.number() == next.batch.number()) {
      held.segment.sealedAt = held.sector;
      held.segment.markSuspect();
      held = next;
    } else if (next.batch.number() >= nextBatch) {
      if (next.batch.number() > nextBatch) {
        markDamaged(doubted == null ? next.segment : doubted);
      } else if (held != null && doubted != null && doubted != held.segment) {
        markDamaged(doubted); // It may have begun with the held batch's replacement.
      }
      applyHeld();
      held = next;
      nextBatch = next.batch.number() + 1;
    } else {
      markDamaged(next.segment);
      return;
    }
    doubted = null;
  }

  private void applyHeld() {
    if (held == null) {
      return;
    }
    int offset = held.offset() + Batch.HEADER_BYTES;
    var bytes = held.span.view(offset, held.batch.length() - Batch.HEADER_BYTES);
    replayedBytes += (long) held.batch.sectors() * Sectors.BYTES;
    try {
      for (Change change : ChangeCodec.readAll(bytes, Location.of(held.segment.number, offset))) {
        if (!apply.test(change)) {
          markDamaged(held.segment);
          return;
        }
      }
    } catch (MalformedException _) {
      markDamaged(held.segment);
    }
  }

  private void markDamaged(Segment segment) {
    segment.markSuspect();
    damagedFile = damagedFile == null ? segment.fileName() : damagedFile;
  }

  private void finish(Runnable done) {
    if (doubted != null) {
      markDamaged(doubted);
    }
    applyHeld();
    if (held == null || held.wasSynced || held.sector % device.sectorsFor(1) != 0) {
      done.run();
    } else {
      rewrite(held, done);
    }
  }

  /**
   * A batch past the mark may be in the page cache only. A sync is not enough: after a failed one,
   * Linux calls those pages clean. Writing the same bytes again can't tear anything.
   */
  private void rewrite(Held last, Runnable done) {
    Objects.requireNonNull(last.segment.file)
        .write(
            last.sector,
            last.sector + last.batch.sectors(),
            last.span.view(last.offset(), last.batch.length()),
            true,
            PACE,
            done,
            _ -> device.retry(() -> rewrite(last, done)));
  }
}
