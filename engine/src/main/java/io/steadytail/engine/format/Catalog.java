package io.steadytail.engine.format;

import io.steadytail.core.Invariant;
import io.steadytail.engine.Position;
import io.steadytail.engine.format.Manifest.Checkpoint;
import io.steadytail.engine.format.Manifest.Run;
import io.steadytail.engine.format.Manifest.ScrubPlace;
import io.steadytail.engine.io.Device;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** The store's shape as it is now. Change it, then {@link #save} before relying on the change. */
public final class Catalog {
  private static final int OPENINGS_KEPT = 64;
  private static final int VOIDING_STEP = 2;

  public final ManifestFiles files;
  public final List<Run> runs = new ArrayList<>();
  public final Map<Integer, Long> lossMarks = new TreeMap<>();
  public final Map<Long, Integer> pulses = new TreeMap<>();
  public final Map<Long, Integer> pulsesHeard = new TreeMap<>();
  public Checkpoint checkpoint = Checkpoint.START;
  public ScrubPlace scrub = ScrubPlace.START;
  public boolean lostKeys;

  private final List<Position> openings = new ArrayList<>();

  private long lastOpening;
  private boolean continuesLastOpening;

  /** The openings that no position names. The manifest has their ids, which are odd, less one. */
  private final Set<Long> unnamed = new HashSet<>();

  private Runnable beforeSave = () -> {};
  private IntSupplier keysPerPartition = () -> 0;
  private Label label;
  private int nextNumber = 1;

  public Catalog(Device device, UUID clusterId) {
    label = new Label(Label.FORMAT, clusterId, 0, 0);
    files = new ManifestFiles(device, this::describe);
  }

  /** Names who brings the segments' rows up to date, just before each save. */
  public void listSegmentsWith(Runnable lister) {
    beforeSave = lister;
  }

  public void countKeysWith(IntSupplier counter) {
    keysPerPartition = counter;
  }

  public void create(long storeId) {
    label = new Label(Label.FORMAT, label.clusterId(), storeId, 0);
  }

  public void restore(Manifest manifest) {
    label = manifest.label().upgraded();
    nextNumber = manifest.nextNumber();
    lostKeys = manifest.lostKeys();
    checkpoint = manifest.checkpoint();
    scrub = manifest.scrub();
    for (Position saved : manifest.openings()) {
      long id = saved.opening() | 1;
      openings.add(new Position(id, saved.sequence()));
      if (id != saved.opening()) {
        unnamed.add(id);
      }
    }
    runs.addAll(manifest.runs());
    lossMarks.putAll(manifest.lossMarks());
    pulses.putAll(manifest.pulses());
    pulsesHeard.putAll(manifest.pulsesHeard());
  }

  public Label label() {
    return label;
  }

  public int takeNumber() {
    Invariant.check(nextNumber < Integer.MAX_VALUE, "file numbers last as long as the folder");
    return nextNumber++;
  }

  public void skipNumber(int taken) {
    nextNumber = Math.max(nextNumber, taken + 1);
  }

  /** After damage, no earlier position counts as reached: each opening takes the next odd id. */
  public void voidOpenings() {
    openings.replaceAll(Catalog::voided);
    pulses.clear();
    List<Long> ids = unnamed.stream().map(id -> id + VOIDING_STEP).toList();
    unnamed.clear();
    unnamed.addAll(ids);
  }

  /** Ends the last opening at the sequence number that recovery reached, and starts another. */
  public void beginOpening(long opening, long sequence) {
    if (!openings.isEmpty()) {
      lastOpening = opening();
      openings.add(new Position(openings.removeLast().opening(), sequence));
    }
    if (openings.size() >= OPENINGS_KEPT && 2 * unnamed.size() >= OPENINGS_KEPT) {
      // Recent ones stay, since a crash may have beaten the saving of a name.
      forget(
          openings.stream()
              .filter(each -> unnamed.contains(each.opening()))
              .findFirst()
              .orElseThrow());
    }
    unnamed.add(opening);
    openings.add(new Position(opening, sequence));
  }

  /** A position in the present opening, which others may keep. */
  public Position positionAt(long sequence) {
    if (unnamed.remove(opening())) {
      save(() -> {});
    }
    return new Position(opening(), sequence);
  }

  public boolean hasReached(Position position, long headSequence) {
    if (position.opening() == opening()) {
      return position.sequence() <= headSequence;
    }
    for (Position end : openings) {
      if (end.opening() == position.opening()) {
        return position.sequence() <= end.sequence();
      }
    }
    return position.equals(Position.START);
  }

  /** As {@link #hasReached}, but openings that damage has voided count too. */
  public boolean hasEverReached(Position position, long headSequence) {
    return Stream.iterate(position, Catalog::voided)
        .limit(OPENINGS_KEPT)
        .anyMatch(each -> hasReached(each, headSequence));
  }

  public void save(Runnable done) {
    files.save(done);
  }

  private static Position voided(Position position) {
    return new Position(position.opening() + VOIDING_STEP, position.sequence());
  }

  public long opening() {
    return openings.getLast().opening();
  }

  /** Any other opening than the last may have ended on another copy of the disk. */
  public void noteEndReached(long ofOpening) {
    continuesLastOpening = ofOpening == lastOpening && !lostKeys;
  }

  /** Whether that opening came just before this one, and all that it acknowledged is here. */
  public boolean continues(long opening) {
    return continuesLastOpening && opening == lastOpening;
  }

  /** The only way in which an opening that a position names is forgotten. */
  public void forgetOldOpenings() {
    while (openings.size() > OPENINGS_KEPT) {
      forget(openings.getFirst());
    }
  }

  private void forget(Position forgotten) {
    openings.remove(forgotten);
    pulses.remove(forgotten.opening());
    unnamed.remove(forgotten.opening());
  }

  private Position asSaved(Position end) {
    return unnamed.contains(end.opening()) ? new Position(end.opening() - 1, end.sequence()) : end;
  }

  private Manifest describe(long generation) {
    beforeSave.run();
    return new Manifest(
        label,
        generation,
        nextNumber,
        lostKeys,
        checkpoint,
        openings.stream().map(this::asSaved).toList(),
        runs,
        List.of(),
        keysPerPartition.getAsInt(),
        lossMarks,
        pulses,
        pulsesHeard,
        scrub);
  }
}
