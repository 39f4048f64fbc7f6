package io.steadytail.engine.log;

import io.steadytail.engine.format.Label;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors.Verdict;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.function.IntConsumer;

/**
 * Says, behind a hot segment's label, where its synced batches end. It is synced after each batch
 * and before that is acknowledged, so whatever is garbled past it was never acknowledged (R9).
 *
 * <p>The two are never in flight together, so one power cut can't garble both.
 */
final class CommitMark {
  static final int UNKNOWN = -1;

  /** Segments that an older format left open have no mark. */
  static final int FIRST_FORMAT = 4;

  private static final int BYTES = Long.BYTES + Integer.BYTES;

  private CommitMark() {}

  static ByteBuffer encode(Label store, Segment segment, int endSector) {
    var out = ByteBuffer.allocate(Label.BYTES + BYTES).order(ByteOrder.LITTLE_ENDIAN);
    store.forFile(segment.fileId).encode(out);
    return out.putLong(segment.stamp).putInt(endSector);
  }

  /** Completes with the sector at which the synced batches end, or {@link #UNKNOWN}. */
  static void read(Segment segment, Pace pace, IntConsumer done) {
    labelOf(segment)
        .read(
            Label.BYTES,
            BYTES,
            pace,
            span -> {
              ByteBuffer in = span.view(Label.BYTES, BYTES);
              if (span.worst() != Verdict.INTACT) {
                done.accept(UNKNOWN);
              } else {
                // Another stamp is from an earlier use of the file.
                done.accept(in.getLong() == segment.stamp ? in.getInt() : Label.SECTORS);
              }
            });
  }

  private static SectorFile labelOf(Segment segment) {
    SectorFile file = Objects.requireNonNull(segment.file);
    return new SectorFile(file.device(), file.file(), Label.STAMP);
  }
}
