package io.steadytail.engine;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Change;
import io.steadytail.engine.index.Entries;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.index.Root;
import io.steadytail.engine.log.StoredValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** What damage has cost a {@link Store}, at opening and since (R9). */
public final class Integrity {
  /** Hears of a damaged or unreadable value, maybe more than once. Its entry stays. */
  public interface DamageListener {
    void valueDamaged(int partition, byte[] key);
  }

  /**
   * A page of damaged values. Any page may be empty.
   *
   * @param reached the sequence number past which the next one starts
   */
  public record Damaged(List<Entry> entries, long reached, boolean last) {}

  /** About half a millisecond's worth. */
  private static final int ENTRIES_PER_LOOK = 4096;

  private final Parts parts;
  private final Index index;
  private final Entries entries;
  private final Writes writes;
  private DamageListener damageListener = (_, _) -> {};
  private boolean lostKeys;

  Integrity(Parts parts, Writes writes) {
    this.parts = parts;
    this.writes = writes;
    index = parts.index;
    entries = index.entries;
  }

  /** Call it once the folder is recovered. */
  void start() {
    lostKeys = parts.catalog.lostKeys;
  }

  /**
   * Whether opening found damage and can't tell which keys it hit (R9). All that is intact is kept
   * (R11), so an item or a state may be old, and a value may be back whose tombstone was lost.
   * History starts anew. It stays true, across restarts, until {@link #acknowledgeLostKeys}.
   */
  public boolean hasLostKeys() {
    return lostKeys;
  }

  public void acknowledgeLostKeys() {
    if (lostKeys) {
      lostKeys = false;
      parts.log.append(new Change.LossAcknowledged(), Work.FOREGROUND);
    }
  }

  /** Names who hears of each value that a read, cleaning or the scrub finds damaged. */
  public void onDamage(DamageListener listener) {
    damageListener = listener;
  }

  /**
   * Whether the next start may miss something that is not counted as damaged: a suspect file has
   * yet to be read through, or one that is lost has yet to be written again.
   */
  public boolean isInDoubt() {
    return parts.inspection.isRunning() || parts.files.missesFile() || parts.runs.hasDamaged();
  }

  /** How many values were found damaged or unreadable, and have not been put again. */
  public int damagedValues(int partition) {
    return index.damagedValues(partition);
  }

  /**
   * Looks through some of the entries past a sequence number for those values. It stops at a number
   * of them, or once they reach a size.
   */
  public Damaged damagedAfter(int partition, long sequence, int mostValues, int enoughBytes) {
    var page =
        new IntPredicate() {
          final List<Entry> found = new ArrayList<>();
          long reached = sequence;
          long bytes;
          int visited;

          @Override
          public boolean test(int ref) {
            if (visited++ == ENTRIES_PER_LOOK
                || found.size() == mostValues
                || bytes >= enoughBytes) {
              return false;
            }
            reached = entries.sequence(ref);
            if (entries.isDamaged(ref)) {
              found.add(entries.entry(ref, entries.key(ref)));
              bytes += found.getLast().valueBytes();
            }
            return true;
          }
        };
    boolean last = damagedValues(partition) == 0 || index.walk(partition, sequence, page);
    return new Damaged(page.found, page.reached, last);
  }

  /** Whether a value was found damaged. One that only fails to read may yet be intact (R11). */
  public boolean isValueLost(int partition, byte[] key) {
    int ref = index.find(partition, key);
    return ref != Index.NONE
        && (entries.type(ref).isPaged()
            ? writes.paged.anyPiece(partition, key, this::isLost)
            : isLost(ref));
  }

  private boolean isLost(int ref) {
    return entries.isDamaged(ref) && parts.segments.isLost(entries.location(ref));
  }

  /** Removes one entry, whose value is lost. */
  public void forget(int partition, byte[] key) {
    int ref = index.find(partition, key);
    if (ref != Index.NONE) {
      writes.remove(writes.removal(partition, ref));
    }
  }

  void found(StoredValue value) {
    int ref = index.find(value.partition(), value.tag(), value.sequence());
    if (ref != Index.NONE && entries.location(ref) == value.location()) {
      if (!entries.isDamaged(ref)) {
        parts.device.counters.damagedValues++;
        index.markDamaged(value.partition(), ref);
        parts.inspection.startIfDue();
      }
      if (Records.isPages(value.partition())) {
        byte[] key = Root.ownerOf(entries.key(ref));
        writes.paged.markIfDamaged(Records.owner(value.partition()), key);
        damageListener.valueDamaged(Records.owner(value.partition()), key);
      } else {
        damageListener.valueDamaged(value.partition(), entries.key(ref));
      }
    }
  }
}
