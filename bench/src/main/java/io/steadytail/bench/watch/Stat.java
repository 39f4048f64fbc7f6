package io.steadytail.bench.watch;

import java.util.List;
import java.util.function.ToDoubleFunction;
import tools.jackson.databind.JsonNode;

/** A figure from a node's {@code /stats}. A count is carried across the node's restarts. */
public enum Stat {
  LIVE_BYTES(false, engine("liveBytes")),
  DISK_BYTES(false, engine("diskBytes")),
  DEBT_BYTES(false, engine("garbageBytes")),
  RUNS(false, engine("runs")),
  PARTITIONS_WHOLE(false, at("/whole")),
  PARTITIONS_BEHIND(
      false, stats -> stats.required("behind").valueStream().mapToDouble(JsonNode::asDouble).sum()),
  PARTITIONS_NOT_VOTING(false, at("/notVoting")),
  RESIDENT_BYTES(false, at("/kernel/residentBytes")),

  KERNEL_WRITTEN_BYTES(true, at("/kernel/writtenBytes")),
  INGESTED_BYTES(true, engine("ingestedBytes")),
  MERGED_BYTES(true, engine("mergedBytes")),
  CLEANED_BYTES(true, engine("cleanedBytes")),
  CLEANING_COPIED_BYTES(true, engine("movedBytes")),
  SCRUBBED_BYTES(true, engine("scrubbedBytes")),
  CACHE_HITS(true, engine("cacheHits")),
  VALUE_READS(true, engine("valueReads")),
  VALUE_DISK_READS(true, engine("valueDiskReads")),
  REPAIR_BYTES(true, replica("REPAIR_BYTES_FETCHED")),
  MOVE_BYTES(true, replica("MOVE_BYTES_FETCHED")),
  SLICES_ABOVE_FLOOR(true, scheduler("SLICES_ABOVE_FLOOR")),
  HEDGES_ADMITTED(true, scheduler("HEDGES_ADMITTED")),
  READS_REFUSED(true, replica("READS_REFUSED")),
  WRITES_REFUSED(true, replica("WRITES_REFUSED"));

  static final List<Stat> ALL = List.of(values());

  final boolean isCount;

  @SuppressWarnings("ImmutableEnumChecker") // The functions hold no state.
  final ToDoubleFunction<JsonNode> reader;

  Stat(boolean isCount, ToDoubleFunction<JsonNode> reader) {
    this.isCount = isCount;
    this.reader = reader;
  }

  private static ToDoubleFunction<JsonNode> at(String pointer) {
    return stats -> stats.requiredAt(pointer).asDouble();
  }

  private static ToDoubleFunction<JsonNode> engine(String name) {
    return stats -> stats.required("engines").valueStream().mapToDouble(at("/" + name)).sum();
  }

  private static ToDoubleFunction<JsonNode> replica(String event) {
    return stats -> stats.required("replica").path(event).asDouble(0);
  }

  private static ToDoubleFunction<JsonNode> scheduler(String event) {
    return stats -> stats.requiredAt("/scheduler/events").path(event).asDouble(0);
  }
}
