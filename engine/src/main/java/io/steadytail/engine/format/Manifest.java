package io.steadytail.engine.format;

import static io.steadytail.engine.format.MalformedException.require;

import io.steadytail.core.Invariant;
import io.steadytail.engine.Position;
import io.steadytail.engine.Records;
import io.steadytail.engine.io.Sectors;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * Which files make up a store.
 *
 * @param nextNumber above every segment's and file's number
 * @param openings oldest first, each with the last sequence number that it is known to have reached
 * @param runs oldest first
 * @param segments by number
 * @param keysPerPartition the mean, which only tells an opening how large to make its tables
 * @param lossMarks by partition, for those that have one
 * @param pulses the count of each of this store's openings, by its id
 * @param pulsesHeard the same for the openings of its peers
 */
public record Manifest(
    Label label,
    long generation,
    int nextNumber,
    boolean lostKeys,
    Checkpoint checkpoint,
    List<Position> openings,
    List<Run> runs,
    List<SegmentInfo> segments,
    int keysPerPartition,
    Map<Integer, Long> lossMarks,
    Map<Long, Integer> pulses,
    Map<Long, Integer> pulsesHeard,
    ScrubPlace scrub) {
  public static final int MAX_SEGMENT_BYTES = 64 << 20;
  public static final int MAX_BYTES = 64 << 20;

  private static final int MAX_BLOCK_SECTORS = 2048;
  private static final int MAX_RUN_SECTORS = 1 << 30;
  private static final int MAX_ROW_BYTES = 32;
  private static final int END_OF_SEGMENTS = 0;

  /**
   * The runs hold everything before this point in the log.
   *
   * @param batch the number of the batch that comes next
   * @param sequence the last sequence number before it
   */
  public record Checkpoint(int segment, int sector, long batch, long sequence) {
    public static final Checkpoint START = new Checkpoint(0, Label.SECTORS, 1, 0);
  }

  /**
   * @param sequence no entry in the run is newer
   */
  public record Run(int fileId, long stamp, int blockSectors, int endSector, long sequence) {
    public String name() {
      return "run-" + fileId;
    }

    public long sizeBytes() {
      return (long) endSector * Sectors.BYTES;
    }
  }

  /**
   * @param hot whether it takes batches, not the survivors of cleaning
   * @param sealedAt where its batches end, once a recovery has decided that, or 0
   */
  public record SegmentInfo(
      int number, int fileId, long stamp, int sectors, boolean hot, int sealedAt) {
    static final int BYTES = 25;

    public static String name(int fileId) {
      return "log-" + fileId;
    }

    void encode(ByteBuffer out) {
      Invariant.check(sectors <= MAX_SEGMENT_BYTES / Sectors.BYTES, "a manifest can be read back");
      out.putInt(number).putInt(fileId).putLong(stamp);
      out.putInt(sectors).put((byte) (hot ? 1 : 0)).putInt(sealedAt);
    }

    private static SegmentInfo decode(int number, ByteBuffer in) throws MalformedException {
      int fileId = intIn(in, 1, Integer.MAX_VALUE);
      long stamp = in.getLong();
      int sectors = intIn(in, Label.SECTORS + 1, MAX_SEGMENT_BYTES / Sectors.BYTES);
      return new SegmentInfo(number, fileId, stamp, sectors, in.get() != 0, intIn(in, 0, sectors));
    }
  }

  /**
   * How far the scrub has come. It checks the runs and then the segments, each from the newest.
   *
   * @param runsBelow those with lower file numbers are left
   */
  public record ScrubPlace(int runsBelow, int segmentsBelow) {
    public static final ScrubPlace START = new ScrubPlace(Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  /** What lies between the segments' rows and the checksum. {@link ManifestImage} has the rest. */
  ByteBuffer encodeAfterSegments() {
    int rows = openings.size() + runs.size() + pulses.size() + pulsesHeard.size();
    // One loss marks many partitions at once, and the file can't grow much on a full disk.
    Map<Long, BitSet> marked = new TreeMap<>();
    lossMarks.forEach((id, mark) -> marked.computeIfAbsent(mark, _ -> new BitSet()).set(id));
    int markBytes =
        marked.values().stream().mapToInt(ids -> MAX_ROW_BYTES + ids.length() / Byte.SIZE).sum();
    var out =
        ByteBuffer.allocate(128 + rows * MAX_ROW_BYTES + markBytes).order(ByteOrder.LITTLE_ENDIAN);
    out.putInt(END_OF_SEGMENTS);
    out.putLong(generation).putInt(nextNumber).put((byte) (lostKeys ? 1 : 0));
    out.putInt(checkpoint.segment).putInt(checkpoint.sector);
    out.putLong(checkpoint.batch).putLong(checkpoint.sequence);
    out.putInt(openings.size());
    for (Position opening : openings) {
      out.putLong(opening.opening()).putLong(opening.sequence());
    }
    out.putInt(runs.size());
    for (Run run : runs) {
      out.putInt(run.fileId).putLong(run.stamp).putInt(run.blockSectors);
      out.putInt(run.endSector).putLong(run.sequence);
    }
    out.putInt(keysPerPartition).putInt(marked.size());
    marked.forEach(
        (mark, ids) -> {
          byte[] bits = ids.toByteArray();
          out.putLong(mark).putInt(bits.length).put(bits);
        });
    for (Map<Long, Integer> counts : List.of(pulses, pulsesHeard)) {
      out.putInt(counts.size());
      counts.forEach((opening, count) -> out.putLong(opening).putInt(count));
    }
    return out.putInt(scrub.runsBelow).putInt(scrub.segmentsBelow).flip();
  }

  /** Reads a manifest from position 0. Whatever follows it is ignored. */
  public static Manifest decode(ByteBuffer in) throws MalformedException {
    try {
      Label label = Label.decode(in);
      List<SegmentInfo> segments = label.format() < 5 ? new ArrayList<>() : decodeSegments(in);
      long generation = in.getLong();
      int nextNumber = intIn(in, 1, Integer.MAX_VALUE);
      boolean lostKeys = in.get() != 0;
      var checkpoint =
          new Checkpoint(
              intIn(in, 0, nextNumber),
              intIn(in, Label.SECTORS, MAX_SEGMENT_BYTES / Sectors.BYTES),
              in.getLong(),
              sequence(in));
      var openings = new ArrayList<Position>();
      for (int left = in.getInt(); left > 0; left--) {
        openings.add(new Position(in.getLong(), in.getLong()));
      }
      var runs = new ArrayList<Run>();
      for (int left = in.getInt(); left > 0; left--) {
        runs.add(
            new Run(
                intIn(in, 1, nextNumber - 1),
                in.getLong(),
                intIn(in, 1, MAX_BLOCK_SECTORS),
                intIn(in, Label.SECTORS, MAX_RUN_SECTORS),
                sequence(in)));
        require(runs.getLast().sequence <= checkpoint.sequence, "a run is past the checkpoint");
      }
      for (int left = label.format() < 5 ? in.getInt() : 0; left > 0; left--) {
        segments.add(SegmentInfo.decode(in.getInt(), in));
      }
      checkNumbers(segments, nextNumber);
      int keysPerPartition = label.format() < 3 ? 0 : intIn(in, 0, Integer.MAX_VALUE);
      Map<Integer, Long> lossMarks = label.format() < 5 ? Map.of() : decodeLossMarks(in);
      Map<Long, Integer> pulses = label.format() < 5 ? Map.of() : decodePulses(in);
      Map<Long, Integer> pulsesHeard = label.format() < 5 ? Map.of() : decodePulses(in);
      var scrub = label.format() < 5 ? ScrubPlace.START : new ScrubPlace(in.getInt(), in.getInt());
      require(checksum(in) == in.getInt(), "torn manifest");
      return new Manifest(
          label,
          generation,
          nextNumber,
          lostKeys,
          checkpoint,
          openings,
          runs,
          segments,
          keysPerPartition,
          lossMarks,
          pulses,
          pulsesHeard,
          scrub);
    } catch (BufferUnderflowException _) {
      throw new MalformedException("the manifest is cut short");
    }
  }

  /** They come first and in any order, so that a change to one moves no other. */
  private static List<SegmentInfo> decodeSegments(ByteBuffer in) throws MalformedException {
    var segments = new ArrayList<SegmentInfo>();
    for (int number = in.getInt(); number != END_OF_SEGMENTS; number = in.getInt()) {
      segments.add(SegmentInfo.decode(number, in));
    }
    segments.sort(Comparator.comparingInt(SegmentInfo::number));
    return segments;
  }

  private static void checkNumbers(List<SegmentInfo> segments, int nextNumber)
      throws MalformedException {
    int last = 0;
    for (SegmentInfo segment : segments) {
      require(
          segment.number > last && Math.max(segment.number, segment.fileId) < nextNumber,
          "number out of range");
      last = segment.number;
    }
  }

  private static Map<Integer, Long> decodeLossMarks(ByteBuffer in) throws MalformedException {
    Map<Integer, Long> marks = new TreeMap<>();
    for (int left = in.getInt(); left > 0; left--) {
      long mark = in.getLong();
      byte[] bits = new byte[intIn(in, 0, Records.END / Byte.SIZE)];
      in.get(bits);
      BitSet.valueOf(bits).stream().forEach(partition -> marks.put(partition, mark));
    }
    return marks;
  }

  private static Map<Long, Integer> decodePulses(ByteBuffer in) throws MalformedException {
    Map<Long, Integer> counts = new TreeMap<>();
    for (int left = in.getInt(); left > 0; left--) {
      counts.put(in.getLong(), intIn(in, 1, Integer.MAX_VALUE));
    }
    return counts;
  }

  private static long sequence(ByteBuffer in) throws MalformedException {
    long sequence = in.getLong();
    require(sequence >= 0 && sequence <= ChangeCodec.MAX_SEQUENCE, "sequence number");
    return sequence;
  }

  private static int intIn(ByteBuffer in, int min, int max) throws MalformedException {
    int number = in.getInt();
    require(number >= min && number <= max, "number out of range");
    return number;
  }

  static int checksum(ByteBuffer upToPosition) {
    var crc = new CRC32C();
    crc.update(upToPosition.slice(0, upToPosition.position()));
    return (int) crc.getValue();
  }
}
