package io.steadytail.bench.rocks;

import java.util.Properties;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.RocksDB;
import org.rocksdb.WALRecoveryMode;

/** RocksDB's options. The shards share one rate limiter, as they share one disk. */
final class RocksTuning {
  private static final int SLICE_BYTES = 128 << 10;
  private static final long REFILL_MICROS = 5_000;

  private final RateLimiter limiter;
  private final long cacheBytes;
  private final Properties overrides;

  RocksTuning(long backgroundBytesPerSecond, long cacheBytesPerShard, Properties valueOverrides) {
    RocksDB.loadLibrary();
    limiter =
        new RateLimiter(backgroundBytesPerSecond, REFILL_MICROS, 10, RateLimiterMode.WRITES_ONLY);
    cacheBytes = cacheBytesPerShard;
    overrides = valueOverrides;
  }

  DBOptions database() {
    return new DBOptions()
        .setCreateIfMissing(true)
        .setCreateMissingColumnFamilies(true)
        .setUseDirectReads(true)
        .setUseDirectIoForFlushAndCompaction(true)
        .setRateLimiter(limiter)
        .setMaxBackgroundJobs(4)
        .setRecycleLogFileNum(2)
        .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
        .setMaxTotalWalSize(96 << 20)
        .setCompactionReadaheadSize(SLICE_BYTES)
        .setWritableFileMaxBufferSize(SLICE_BYTES);
  }

  /** Versions get a block cache that holds them all, as the index does in our engine. */
  ColumnFamilyOptions entries() {
    Properties options = common("512M");
    options.setProperty("write_buffer_size", "16M");
    options.setProperty("memtable_whole_key_filtering", "true");
    return ColumnFamilyOptions.getColumnFamilyOptionsFromProps(options);
  }

  ColumnFamilyOptions values() {
    Properties options = common("256M");
    options.setProperty("write_buffer_size", "32M");
    options.setProperty("memtable_whole_key_filtering", "true");
    options.setProperty("enable_blob_files", "true");
    options.setProperty("min_blob_size", "256");
    options.setProperty("blob_file_size", "32M");
    options.setProperty("enable_blob_garbage_collection", "true");
    options.setProperty("blob_garbage_collection_age_cutoff", "0.15");
    options.setProperty("blob_compaction_readahead_size", Integer.toString(SLICE_BYTES));
    options.setProperty("blob_cache", Long.toString(cacheBytes));
    options.setProperty("prepopulate_blob_cache", "kFlushOnly");
    // Blobs are cleaned only when their keys are compacted, so all keys share one level.
    options.setProperty("max_bytes_for_level_base", "1G");
    options.putAll(overrides);
    return ColumnFamilyOptions.getColumnFamilyOptionsFromProps(options);
  }

  private static Properties common(String blockCache) {
    var options = new Properties();
    options.setProperty("compression", "kNoCompression");
    options.setProperty("memtable_prefix_bloom_size_ratio", "0.02");
    options.setProperty(
        "block_based_table_factory",
        "{block_cache="
            + blockCache
            + ";filter_policy=bloomfilter:10;prepopulate_block_cache=kFlushAndCompaction;"
            + "data_block_index_type=kDataBlockBinaryAndHash}");
    return options;
  }
}
