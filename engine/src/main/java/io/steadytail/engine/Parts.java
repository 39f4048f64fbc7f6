package io.steadytail.engine;

import io.steadytail.core.Loop;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.pace.Pacer;
import io.steadytail.engine.clean.Cleaner;
import io.steadytail.engine.clean.CleaningDebt;
import io.steadytail.engine.clean.Inspection;
import io.steadytail.engine.clean.Refill;
import io.steadytail.engine.clean.SavedCache;
import io.steadytail.engine.clean.Scrub;
import io.steadytail.engine.format.Catalog;
import io.steadytail.engine.format.Change;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.log.LogWriter;
import io.steadytail.engine.log.SegmentSupply;
import io.steadytail.engine.log.Segments;
import io.steadytail.engine.log.Space;
import io.steadytail.engine.log.StoredValue;
import io.steadytail.engine.log.ValueReads;
import io.steadytail.engine.log.WriteAhead;
import io.steadytail.engine.runs.Memtable;
import io.steadytail.engine.runs.Runs;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** One store's components, wired together. */
final class Parts {
  final EngineSettings settings;
  final Device device;
  final Catalog catalog;
  final Segments segments;
  final Index index;
  final Memtable memtable;
  final Space space;
  final SegmentSupply supply;
  final LogWriter log;
  final WriteAhead ahead;
  final ValueReads reads;
  final Runs runs;
  final Cleaner cleaner;
  final CleaningDebt debt;
  final Scrub scrub;
  final Inspection inspection;
  final FileWatch files;
  final Refill refill;
  final Checkup checkup;

  Parts(
      Loop loop,
      Disk disk,
      Pacer pacer,
      EngineSettings settings,
      MemoryBudget memory,
      UUID clusterId,
      ObjLongConsumer<Change> onDurable,
      Consumer<StoredValue> onDamage) {
    this.settings = settings;
    device = new Device(loop, disk, pacer, settings.sliceBytes());
    catalog = new Catalog(device, clusterId);
    segments = new Segments(catalog);
    index = new Index(settings, memory, segments);
    memtable = new Memtable(index, catalog);
    space = new Space(device, settings, index.tally, memtable::stateBytes);
    supply = new SegmentSupply(device, catalog, segments, space);
    log = new LogWriter(device, settings, catalog, supply, space, memtable::prefetch, onDurable);
    ahead = new WriteAhead(device, settings, segments, supply, space, log);
    reads = new ValueReads(device, segments, index, settings.sliceBytes(), onDamage);
    runs = new Runs(device, settings, catalog, index, memtable, log, supply, space);
    cleaner = new Cleaner(device, settings, index, segments, supply, log, space, onDamage);
    debt = new CleaningDebt(device, settings, index.tally, segments, cleaner, log, space);
    scrub = new Scrub(device, settings, catalog, index, segments, runs, onDamage);
    inspection = new Inspection(device, settings.sliceBytes(), index, segments, onDamage);
    files = new FileWatch(this);
    var saved =
        new SavedCache(
            device, catalog, index, () -> space.spareBytes(memory.stores()), settings.sliceBytes());
    refill = new Refill(device, index, segments, saved, settings.sliceBytes());
    checkup = new Checkup(this);
  }

  EngineStats stats() {
    var counters = device.counters;
    return new EngineStats(
        index.tally.values() - index.hidden.values(),
        index.tally.expiringValues() - index.hidden.expiringValues(),
        index.tally.tombstones() - index.hidden.tombstones(),
        index.tally.liveBytes() - index.hidden.liveBytes() + index.paged.liveBytes(),
        segments.sizeBytes() + space.blankBytes() + runs.sizeBytes() + catalog.files.sizeBytes(),
        cleaner.excessBytes(),
        runs.tailBytes(),
        catalog.runs.size(),
        index.heldBytes(),
        index.shareOfBudget(),
        index.cached.heldBytes(),
        space.refusesValues(),
        checkup.trouble(),
        counters.ingestedBytes,
        counters.writtenBytes,
        counters.commits,
        counters.flushedBytes,
        counters.mergedBytes,
        counters.cleanedBytes,
        counters.movedBytes,
        counters.scrubbedBytes,
        counters.cacheHits,
        counters.valueReads,
        counters.valueDiskReads,
        counters.damagedValues,
        counters.diskErrors);
  }
}
