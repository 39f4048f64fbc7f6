package io.steadytail.bench.rocks;

import io.steadytail.bench.rig.DiskCaps;
import io.steadytail.engine.LsmStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.rocksdb.RocksDBException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Fills a folder without limits, then reopens it in a pinned and capped process, under load. */
@Command(name = "engine", description = "One node's traffic on our engine or RocksDB, no network.")
public final class EngineCommand implements Callable<Integer> {
  private static final String CHILD = "steadytail.bench.engine";
  private static final int WINDOW_SECONDS = 10;
  private static final int HOLD_FROM_SECOND = 30;
  private static final double MIB = 1 << 20;

  private final Recorder reads = new Recorder(2);
  private final Recorder writes = new Recorder(2);

  @Mixin private Traffic traffic = new Traffic();
  @Spec private CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException, RocksDBException {
    if (Boolean.getBoolean(CHILD)) {
      measure();
      return 0;
    }
    if (!Files.exists(traffic.dir)) {
      preload();
    }
    if (!traffic.capped) {
      return relaunch(List.of());
    }
    try (var caps = new DiskCaps(traffic.dir)) {
      caps.add();
      return relaunch(caps.enter(0));
    }
  }

  private void preload() throws IOException, RocksDBException {
    long start = System.nanoTime();
    try (var engines = new Engines(traffic, 1L << 32)) {
      var filling = new ArrayList<CompletableFuture<Boolean>>();
      for (Engines.Shard shard : engines.shards) {
        var done = new CompletableFuture<Boolean>();
        shard.loop().execute(() -> load(shard).preload(0, () -> done.complete(true)));
        filling.add(done);
      }
      filling.forEach(CompletableFuture::join);
    }
    System.out.printf("filled in %.1f s%n", (System.nanoTime() - start) / 1e9);
  }

  private int relaunch(List<String> wrapper) throws IOException, InterruptedException {
    var command = new ArrayList<>(wrapper);
    command.addAll(List.of("setpriv", "--pdeathsig", "KILL"));
    if (!traffic.cores.isEmpty()) {
      command.addAll(List.of("taskset", "-c", traffic.cores));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-D" + CHILD + "=true", "-cp", System.getProperty("java.class.path")));
    command.add(spec.root().userObject().getClass().getName());
    command.addAll(spec.root().commandLine().getParseResult().originalArgs());
    return new ProcessBuilder(command).inheritIO().start().waitFor();
  }

  private void measure() throws IOException, InterruptedException, RocksDBException {
    long opening = System.nanoTime();
    try (var engines = new Engines(traffic, traffic.rocksMibPerSecond << 20)) {
      System.out.printf("opened in %.1f s%n", (System.nanoTime() - opening) / 1e9);
      List<ShardLoad> loads = engines.shards.stream().map(this::load).toList();
      for (int i = 0; i < loads.size(); i++) {
        engines.shards.get(i).loop().execute(loads.get(i)::start);
      }
      System.out.println(
          "second  p50 ms  p99 ms p999 ms  write p99  failed  cores  read MiB/s  written/ingested"
              + "  disk/live  resident MiB");
      Usage before = Usage.now();
      for (int second = 0; second < traffic.seconds; second += WINDOW_SECONDS) {
        if (second == HOLD_FROM_SECOND || second == HOLD_FROM_SECOND + traffic.holdSeconds) {
          engines.holdCompaction(second == HOLD_FROM_SECOND ? traffic.holdSeconds : 0);
        }
        Thread.sleep(WINDOW_SECONDS * 1000L);
        Usage after = Usage.now();
        printWindow(second, before, after);
        before = after;
      }
      loads.forEach(ShardLoad::stop);
      if (engines.shards.getFirst().store() instanceof LsmStore ours) {
        var loop = engines.shards.getFirst().loop();
        System.out.println(CompletableFuture.supplyAsync(ours::stats, loop::execute).join());
      }
    }
  }

  private ShardLoad load(Engines.Shard shard) {
    return new ShardLoad(shard.loop(), shard.store(), traffic, reads, writes);
  }

  private void printWindow(int second, Usage before, Usage after) {
    Histogram read = reads.getIntervalHistogram();
    Histogram written = writes.getIntervalHistogram();
    double itemBytes = traffic.valueBytes + ShardLoad.KEY_BYTES;
    System.out.printf(
        "%6d %7.2f %7.2f %7.2f %10.2f %7d %6.2f %11.1f %17.2f %10.2f %13.0f%n",
        second,
        read.getValueAtPercentile(50) / 1e3,
        read.getValueAtPercentile(99) / 1e3,
        read.getValueAtPercentile(99.9) / 1e3,
        written.getValueAtPercentile(99) / 1e3,
        failures(read) + failures(written),
        (after.cpuNanos() - before.cpuNanos()) / 1e9 / WINDOW_SECONDS,
        (after.readBytes() - before.readBytes()) / MIB / WINDOW_SECONDS,
        (after.writtenBytes() - before.writtenBytes())
            / (Math.max(1, written.getTotalCount() - failures(written)) * itemBytes),
        Usage.sizeOf(traffic.dir.toFile()) / (traffic.keys * itemBytes),
        after.residentBytes() / MIB);
  }

  private static long failures(Histogram latencies) {
    long failed = ShardLoad.FAILED_MICROS;
    return latencies.getMaxValue() < failed ? 0 : latencies.getCountAtValue(failed);
  }
}
