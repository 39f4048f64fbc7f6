package io.steadytail.engine.log;

import io.steadytail.engine.format.Catalog;
import io.steadytail.engine.format.Label;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Sectors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The segments that the manifest lists, and how much of each is live. There may be tens of
 * thousands, so no task goes through them all.
 *
 * <p>A segment is <i>fresh</i> while it is open or a restart would replay it, then {@link Settled},
 * and at last retiring. Only a fresh one changes its size or its row in the manifest.
 */
public final class Segments implements Index.Usage {

  private final NavigableMap<Integer, Segment> inOrder = new TreeMap<>();

  /** The same again, since every put asks twice. */
  private final Int2ObjectHashMap<Segment> byNumber = new Int2ObjectHashMap<>();

  private final List<Segment> fresh = new ArrayList<>();
  private final Settled settled = new Settled();
  private final Map<Integer, Segment> suspects = new TreeMap<>();
  private final Catalog catalog;
  private long sizeBytes;

  public Segments(Catalog catalog) {
    this.catalog = catalog;
    catalog.listSegmentsWith(this::listFresh);
  }

  public @Nullable Segment get(int number) {
    return byNumber.get(number);
  }

  /** Those with lower numbers, newest first. Take only a few, and go on from the last of them. */
  public Stream<Segment> below(int number) {
    // A stream over a part of the map would begin by counting that part.
    return Stream.iterate(
            inOrder.lowerEntry(number), Objects::nonNull, last -> inOrder.lowerEntry(last.getKey()))
        .map(Map.Entry::getValue);
  }

  public int count() {
    return byNumber.size();
  }

  public int newestNumber() {
    return inOrder.isEmpty() ? 0 : inOrder.lastKey();
  }

  public Collection<Segment> suspects() {
    return suspects.values();
  }

  /** Those that a restart would replay, oldest first. */
  public Stream<Segment> tail() {
    return fresh.stream().filter(this::isInTail);
  }

  public Settled settled() {
    fresh.removeIf(this::settle);
    return settled;
  }

  public long sizeBytes() {
    return sizeBytes;
  }

  public void add(Segment segment) {
    inOrder.put(segment.number, segment);
    byNumber.put(segment.number, segment);
    fresh.add(segment);
    sizeBytes += segment.sizeBytes();
    segment.onSuspect = () -> suspects.put(segment.number, segment);
    if (segment.isSuspect()) {
      segment.onSuspect.run();
    }
  }

  /** Whether the value at a location is known to be gone. */
  public boolean isLost(long location) {
    Segment segment = get(Location.segment(location));
    return segment == null
        || segment.file == null
        || segment.damagedOffsets.contains(Location.offset(location));
  }

  @Override
  public void count(int sign, int number, int valueBytes) {
    Segment segment = get(number);
    if (segment != null) {
      segment.liveValues += sign;
      segment.liveBytes += (long) sign * (Location.MARK_BYTES + valueBytes);
      if (settled.contains(segment)) {
        settled.count(sign, segment, valueBytes);
      }
    }
  }

  void grow(Segment segment, int endSector) {
    int added = Math.max(0, endSector - segment.sectors);
    segment.sectors += added;
    sizeBytes += (long) added * Sectors.BYTES;
  }

  void retire(Segment segment) {
    segment.retiring = true;
    settled.remove(segment);
  }

  void remove(Segment retiring) {
    inOrder.remove(retiring.number);
    byNumber.remove(retiring.number);
    suspects.remove(retiring.number);
    retiring.onSuspect = () -> {};
    sizeBytes -= retiring.sizeBytes();
    catalog.files.unlist(retiring.number);
  }

  private boolean isInTail(Segment segment) {
    return segment.hot
        && segment.number >= catalog.checkpoint.segment()
        && segment.sealedAt != Label.SECTORS;
  }

  /** Says whether a fresh one was ready to. */
  private boolean settle(Segment segment) {
    if (segment.open || isInTail(segment)) {
      return false;
    }
    settled.add(segment);
    catalog.files.list(segment.info());
    return true;
  }

  private void listFresh() {
    fresh.removeIf(this::settle);
    fresh.forEach(segment -> catalog.files.list(segment.info()));
  }
}
