package io.steadytail.engine.format;

import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Says whose a file is. Every file starts with one.
 *
 * @param storeId random, and kept for the life of one shard's folder
 * @param fileId the number in the file's name, or 0 in a manifest
 */
public record Label(int format, UUID clusterId, long storeId, int fileId) {
  public static final int FORMAT = 5;

  /** Each format since has only added to this one. */
  private static final int OLDEST_FORMAT = 1;

  /** Segments and runs keep their label in a block of its own, shared only with the commit mark. */
  public static final int SECTORS = 8;

  /** The stamp of labels and manifests, which must be readable before anything is known. */
  public static final long STAMP = 0x6c69_6174_7964_7453L;

  public static final int BYTES = 32;

  public Label forFile(int id) {
    return new Label(format, clusterId, storeId, id);
  }

  /** The same label in the present format. */
  public Label upgraded() {
    return new Label(FORMAT, clusterId, storeId, fileId);
  }

  /** Why a file with this label must not be touched by a cluster's node, if so. */
  public @Nullable IOException refusal(String name, UUID ownClusterId) {
    if (format < OLDEST_FORMAT || format > FORMAT) {
      return new IOException(
          "data file %s has format version %d, and this release reads versions %d to %d"
              .formatted(name, format, OLDEST_FORMAT, FORMAT));
    }
    if (!clusterId.equals(ownClusterId)) {
      return new IOException(
          "data file %s belongs to another cluster (%s, not %s)"
              .formatted(name, clusterId, ownClusterId));
    }
    return null;
  }

  public void write(
      Device device, DiskFile file, Pace pace, Runnable done, Consumer<IOException> failed) {
    var out = ByteBuffer.allocate(SECTORS * Sectors.PAYLOAD).order(ByteOrder.LITTLE_ENDIAN);
    encode(out);
    new SectorFile(device, file, STAMP).write(0, out, false, pace, done, failed);
  }

  /** Completes with null if the label is damaged. */
  public static void read(Device device, DiskFile file, Consumer<@Nullable Label> done) {
    new SectorFile(device, file, STAMP)
        .read(
            0,
            BYTES,
            Pace.atOnce(Work.FOREGROUND),
            span ->
                done.accept(
                    span.worst() == Sectors.Verdict.INTACT ? decode(span.view(0, BYTES)) : null));
  }

  public void encode(ByteBuffer out) {
    out.putInt(format);
    out.putLong(clusterId.getMostSignificantBits()).putLong(clusterId.getLeastSignificantBits());
    out.putLong(storeId).putInt(fileId);
  }

  static Label decode(ByteBuffer in) {
    return new Label(in.getInt(), new UUID(in.getLong(), in.getLong()), in.getLong(), in.getInt());
  }
}
