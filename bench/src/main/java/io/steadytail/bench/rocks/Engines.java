package io.steadytail.bench.rocks;

import io.steadytail.core.disk.Completion;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.LsmStore;
import io.steadytail.engine.Store;
import io.steadytail.engine.files.FileDisk;
import io.steadytail.scheduler.Scheduler;
import io.steadytail.scheduler.SchedulerSettings;
import io.steadytail.server.process.EpollReadiness;
import io.steadytail.transport.NettyLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.rocksdb.RocksDBException;

/** One node's stores of either engine, each on a loop of its own. */
final class Engines implements AutoCloseable {
  private static final UUID CLUSTER = new UUID(1, 1);

  record Shard(NettyLoop loop, Store store) {}

  final List<Shard> shards = new ArrayList<>();

  private final Scheduler scheduler = new Scheduler(SchedulerSettings.defaults());
  private final List<RocksTables> tables = new CopyOnWriteArrayList<>();
  private final List<FileDisk> disks = new ArrayList<>();

  Engines(Traffic traffic, long rocksBytesPerSecond) throws IOException {
    long cacheBytes = (traffic.cacheMib << 20) / traffic.shards;
    RocksTuning tuning =
        traffic.engine == Traffic.Engine.ROCKS
            ? new RocksTuning(rocksBytesPerSecond, cacheBytes, traffic.rocksOptions)
            : null;
    var opening = new ArrayList<CompletableFuture<Shard>>();
    for (int i = 0; i < traffic.shards; i++) {
      var loop = new NettyLoop("shard-" + i, Engines::halt);
      Path folder = Files.createDirectories(traffic.dir.resolve("shard-" + i));
      opening.add(
          tuning == null
              ? openOurs(loop, folder, cacheBytes, traffic)
              : openRocks(loop, folder, tuning));
    }
    opening.forEach(shard -> shards.add(shard.join()));
  }

  void holdCompaction(int seconds) throws RocksDBException {
    scheduler.holdCompaction(Duration.ofSeconds(seconds));
    for (RocksTables shard : tables) {
      shard.holdCompaction(seconds > 0);
    }
  }

  @Override
  public void close() throws RocksDBException {
    for (Shard shard : shards) {
      if (shard.store instanceof LsmStore ours) {
        CompletableFuture.runAsync(ours::close, shard.loop::execute).join();
      }
      shard.loop.close();
      if (shard.store instanceof RocksStore rocks) {
        rocks.close();
      }
    }
    disks.forEach(FileDisk::close);
  }

  private CompletableFuture<Shard> openOurs(
      NettyLoop loop, Path folder, long cacheBytes, Traffic traffic) {
    var opened = new CompletableFuture<Shard>();
    var done =
        new Completion<LsmStore>() {
          @Override
          public void succeeded(LsmStore store) {
            opened.complete(new Shard(loop, store));
          }

          @Override
          public void failed(IOException cause) {
            opened.completeExceptionally(cause);
          }
        };
    var disk =
        traffic.ioThreads
            ? new FileDisk(loop, folder, true)
            : EpollReadiness.disk(loop, folder, true);
    disks.add(disk);
    var settings = EngineSettings.defaults(cacheBytes, Long.MAX_VALUE);
    loop.execute(
        () ->
            LsmStore.open(
                loop,
                scheduler.metered(loop, disk),
                scheduler.pacer(loop),
                settings,
                CLUSTER,
                done));
    return opened;
  }

  private CompletableFuture<Shard> openRocks(NettyLoop loop, Path folder, RocksTuning tuning) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            var opened = new RocksTables(folder, tuning);
            tables.add(opened);
            // Our engine opens with every version in memory, so this one does too.
            for (int partition = 0; partition < ShardLoad.PARTITIONS; partition++) {
              opened.rows(partition, 0);
            }
            return new Shard(loop, new RocksStore(loop, opened));
          } catch (RocksDBException cause) {
            throw new IllegalStateException(cause);
          }
        },
        loop::execute);
  }

  private static void halt(Throwable cause) {
    cause.printStackTrace(System.out);
    Runtime.getRuntime().halt(1);
  }
}
