package io.steadytail.bench.rocks;

import java.nio.file.Path;
import java.util.Properties;
import picocli.CommandLine.Option;

/** The options of an engine run. The defaults are one node's share of the Slice rig. */
final class Traffic {
  enum Engine {
    LSM,
    ROCKS
  }

  @Option(names = "--engine", description = "lsm (ours) or rocks.")
  Engine engine = Engine.LSM;

  @Option(names = "--dir", required = true, description = "Filled first, unless it exists.")
  Path dir = Path.of("");

  @Option(names = "--keys")
  int keys = 2_000_000;

  @Option(names = "--value-bytes", description = "At least 16.")
  int valueBytes = 1024;

  @Option(names = "--shards")
  int shards = 2;

  @Option(names = "--cache-mib")
  long cacheMib = 512;

  @Option(names = "--reads", description = "Value reads a second.")
  double reads = 16_667;

  @Option(names = "--lookups", description = "Version reads a second.")
  double lookups = 23_333;

  @Option(names = "--writes", description = "Writes a second.")
  double writes = 10_000;

  @Option(names = "--uniform-reads")
  boolean uniformReads;

  @Option(names = "--uniform-writes")
  boolean uniformWrites;

  @Option(names = "--seconds")
  int seconds = 300;

  @Option(names = "--hold", description = "Holds compaction for this many seconds, from the 30th.")
  int holdSeconds;

  @Option(names = "--cores", description = "Pins the run, as for taskset -c.")
  String cores = "";

  @Option(names = "--capped", description = "60 MiB/s and 10,000 IOPS each way. Needs root.")
  boolean capped;

  @Option(names = "--io-threads", description = "Our engine reads with threads, not io_uring.")
  boolean ioThreads;

  @Option(names = "--rocks-mib-per-second", description = "RocksDB's rate limiter.")
  long rocksMibPerSecond = 35;

  @Option(names = "--rocks", description = "An option of RocksDB's values, as NAME=VALUE.")
  Properties rocksOptions = new Properties();
}
