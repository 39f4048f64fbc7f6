package io.steadytail.engine.clean;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Records;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.index.Root;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import io.steadytail.engine.log.Segment;
import io.steadytail.engine.log.Segments;
import io.steadytail.engine.log.StoredValue;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Fills the empty cache of a store that has just opened: from the {@link SavedCache} if there is
 * one, and else from its own log, newest values first.
 *
 * <p>Clients would fill it too, but at one disk operation a value, and while peers carry the reads
 * that this disk can't. Here one operation brings dozens. It stops when the cache is full.
 */
public final class Refill {
  /** It is worth a steady pace, but yields to everything else. */
  private static final Work WORK = Work.SCRUB;

  private static final double URGENCY = 0.8;

  private final Device device;
  private final Index index;
  private final Segments segments;
  private final SavedCache saved;
  private final int sliceBytes;
  private int unreadBelow;
  private BiPredicate<Integer, byte[]> wanted = (_, _) -> false;
  private Runnable done = () -> {};
  private boolean filling;

  public Refill(Device device, Index index, Segments segments, SavedCache saved, int sliceBytes) {
    this.saved = saved;
    this.device = device;
    this.index = index;
    this.segments = segments;
    this.sliceBytes = sliceBytes;
  }

  /**
   * @param isReadHere says, of a partition and a key, whether its value is usually read here
   */
  public void start(BiPredicate<Integer, byte[]> isReadHere, Runnable whenDone) {
    done = whenDone;
    wanted = isReadHere;
    filling = true;
    device.reportDebt(WORK, URGENCY);
    saved.load(
        device.paced(WORK),
        warm -> {
          unreadBelow = warm ? 0 : Integer.MAX_VALUE;
          surveyNext();
        });
  }

  /** Saves the cache for the next start, unless that would pass a cold one off as warm. */
  public void save(Runnable whenDone) {
    if (filling) {
      whenDone.run();
    } else {
      saved.save(whenDone);
    }
  }

  private void surveyNext() {
    List<Segment> group = Survey.group(index, segments.below(unreadBelow));
    if (group.isEmpty() || !index.cached.hasRoomToRefill()) {
      filling = false;
      device.reportDebt(WORK, 0);
      done.run();
    } else {
      unreadBelow = group.getLast().number;
      readNext(new Survey(index, group, device.paced(WORK), sliceBytes));
    }
  }

  private void readNext(Survey survey) {
    survey.next(window -> read(survey, window));
  }

  private void read(Survey survey, @Nullable Window window) {
    if (window == null || !index.cached.hasRoomToRefill()) {
      surveyNext();
      return;
    }
    window.values().removeIf(value -> !isWanted(value));
    // The wait comes first, so that a refill that is held back pins no segment.
    device
        .paced(WORK)
        .step(
            window.values().isEmpty() ? Cost.CPU_ONLY : window.cost(),
            () -> window.read(Pace.atOnce(WORK), this::keep, _ -> readNext(survey)));
  }

  private boolean isWanted(StoredValue value) {
    int ref = Window.refIfLive(index, value);
    return ref != Index.NONE
        && !Records.isRecords(value.partition())
        && !index.cached.holds(ref)
        && (Records.isPages(value.partition())
            ? wanted.test(Records.owner(value.partition()), Root.ownerOf(index.entries.key(ref)))
            : wanted.test(value.partition(), index.entries.key(ref)));
  }

  /** What can't be read is left for a client's read, or the scrub, to report. */
  private void keep(StoredValue value, byte @Nullable [] bytes) {
    int ref = Window.refIfLive(index, value);
    if (bytes != null && ref != Index.NONE) {
      index.cached.refill(ref, bytes);
    }
  }
}
