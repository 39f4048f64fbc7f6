package io.steadytail.engine.log;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.index.Entries;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Pace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes values to cold segments before their puts, which then log only a location.
 *
 * <p>Through the log, a copied byte would be written twice, since the log's files are prewritten,
 * and clients' commits would wait behind it. A value is synced before its put is logged, and one
 * whose put never comes is garbage like any other.
 */
public final class WriteAhead {
  private static final class Request {
    final IdentityHashMap<Item, Long> locations = new IdentityHashMap<>();
    final List<Segment> pinned = new ArrayList<>();
    final Work work;
    final Runnable task;
    int unwritten;

    Request(Work work, Runnable task) {
      this.work = work;
      this.task = task;
    }
  }

  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private final Device device;
  private final EngineSettings settings;
  private final SegmentSupply supply;
  private final Space space;
  private final LogWriter log;
  private final ColdWriter cold;
  private @Nullable Request running;
  private boolean busy;

  public WriteAhead(
      Device device,
      EngineSettings settings,
      Segments segments,
      SegmentSupply supply,
      Space space,
      LogWriter log) {
    this.device = device;
    this.settings = settings;
    this.supply = supply;
    this.space = space;
    this.log = log;
    cold = new ColdWriter(device, segments, supply, space, 4 * settings.sliceBytes());
  }

  /** See {@link io.steadytail.engine.Store#writeAhead}. */
  public boolean write(List<Item> items, Work work, boolean drawsOnReserve, Runnable task) {
    long bytes = 0;
    for (Item item : items) {
      bytes += item.value() == null ? 0 : item.value().length;
    }
    // Less is not worth a sync of its own, and a full disk is for the puts to report.
    if (!(drawsOnReserve && fitsOnlyAhead(bytes))
        && (bytes < settings.sliceBytes() / 8 || space.isNearlyFull())) {
      task.run();
      return true;
    }
    if (isBackedUp(work)) {
      return false;
    }
    var request = new Request(work, task);
    items.forEach(item -> queue(item, request));
    requests.add(request);
    space.wroteAhead(bytes);
    if (!busy) {
      busy = true;
      device.soon(this::writeNext);
    }
    return true;
  }

  /** The log refuses a value that it might have to wait for room for. Here nothing else waits. */
  private boolean fitsOnlyAhead(long bytes) {
    return space.isTooFullToLog(bytes)
        && supply.canSpareFile(Math.toIntExact(bytes + cold.waitingBytes()));
  }

  public boolean isBackedUp(Work work) {
    return cold.waitingBytes() >= settings.maxPendingBytes() * (work == Work.FOREGROUND ? 2L : 1L);
  }

  public boolean holds(Item item) {
    return running != null && running.locations.containsKey(item);
  }

  /** Where this item's value lies, or {@link Location#NONE}. Each place is given out once. */
  public long take(Item item) {
    Long location = running == null ? null : running.locations.remove(item);
    return location == null ? Location.NONE : location;
  }

  public void tick() {
    if (!busy) {
      cold.tidy();
    }
  }

  private void queue(Item item, Request request) {
    byte[] value = item.value();
    if (value == null) {
      return;
    }
    request.unwritten++;
    cold.add(
        new ColdWriter.Value(
            Entries.tagOf(KeyOrder.hash(item.key())),
            value,
            (segment, location) -> {
              segment.pins++;
              request.pinned.add(segment);
              request.locations.put(item, location);
              request.unwritten--;
            }));
  }

  private void writeNext() {
    while (!requests.isEmpty() && requests.getFirst().unwritten == 0 && !device.isClosed()) {
      run(requests.removeFirst());
    }
    busy = !requests.isEmpty() && !device.isClosed();
    if (busy) {
      boolean awaited = requests.stream().anyMatch(request -> request.work == Work.FOREGROUND);
      Work work = awaited ? Work.FOREGROUND : requests.getFirst().work;
      cold.writeSome(
          Pace.atOnce(work), false, this::writeNext, () -> space.measure(this::leaveToLog));
    }
  }

  /**
   * The log keeps trying until a write succeeds, so nothing here has to. If the cause was a lack of
   * space, that is known by now, and the puts are refused.
   */
  private void leaveToLog() {
    cold.clear();
    requests.forEach(request -> request.unwritten = 0);
    writeNext();
  }

  private void run(Request request) {
    running = request;
    request.task.run();
    running = null;
    // The index keeps the segments from then on.
    log.whenDurable(() -> request.pinned.forEach(segment -> segment.pins--));
  }
}
