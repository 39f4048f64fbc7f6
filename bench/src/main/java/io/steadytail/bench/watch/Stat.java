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
  PARTITIONS_WHOLE(false, shards(shard -> shard.requiredAt("/status/whole").asDouble())),
  PARTITIONS_BEHIND(false, shards(shard -> shard.requiredAt("/status/behind").size())),
  PARTITIONS_NOT_VOTING(false, shards(Stat::notVoting)),
  RESIDENT_BYTES(false, kernel("residentBytes")),

  KERNEL_WRITTEN_BYTES(true, kernel("writtenBytes")),
  INGESTED_BYTES(true, engine("ingestedBytes")),
  MERGED_BYTES(true, engine("mergedBytes")),
  CLEANED_BYTES(true, engine("cleanedBytes")),
  CLEANING_COPIED_BYTES(true, engine("movedBytes")),
  CACHE_HITS(true, engine("cacheHits")),
  VALUE_READS(true, engine("valueReads")),
  VALUE_DISK_READS(true, engine("valueDiskReads")),
  REPAIR_BYTES(true, replica("REPAIR_BYTES_FETCHED")),
  MOVE_BYTES(true, replica("MOVE_BYTES_FETCHED")),
  SLICES_ABOVE_FLOOR(true, scheduler("SLICES_ABOVE_FLOOR")),
  HEDGES_ADMITTED(true, scheduler("HEDGES_ADMITTED")),
  READS_REFUSED(true, scheduler("READS_REFUSED")),
  WRITES_REFUSED(true, scheduler("WRITES_REFUSED"));

  static final List<Stat> ALL = List.of(values());

  final boolean isCount;

  @SuppressWarnings("ImmutableEnumChecker") // The functions hold no state.
  final ToDoubleFunction<JsonNode> reader;

  Stat(boolean isCount, ToDoubleFunction<JsonNode> reader) {
    this.isCount = isCount;
    this.reader = reader;
  }

  private static ToDoubleFunction<JsonNode> shards(ToDoubleFunction<JsonNode> figure) {
    return stats -> stats.required("shards").valueStream().mapToDouble(figure).sum();
  }

  private static ToDoubleFunction<JsonNode> engine(String name) {
    return shards(shard -> shard.requiredAt("/engine/" + name).asDouble());
  }

  private static ToDoubleFunction<JsonNode> replica(String name) {
    return shards(shard -> shard.requiredAt("/status/counters/" + name).asDouble());
  }

  private static ToDoubleFunction<JsonNode> scheduler(String event) {
    return stats -> stats.requiredAt("/scheduler/events").path(event).asDouble(0);
  }

  private static ToDoubleFunction<JsonNode> kernel(String name) {
    return stats -> stats.requiredAt("/kernel/" + name).asDouble();
  }

  private static double notVoting(JsonNode shard) {
    return shard
        .requiredAt("/status/behind")
        .valueStream()
        .filter(partition -> !partition.required("voting").asBoolean())
        .count();
  }
}
