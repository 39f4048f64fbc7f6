package io.steadytail.engine.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.engine.format.Manifest.SegmentInfo;
import io.steadytail.engine.io.Device;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import io.steadytail.testkit.UnlimitedPacer;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A manifest of some dozens of blocks, of which a save writes few. */
class ManifestFilesTest {

  private final SimWorld world = new SimWorld(1);
  private final SimDisk disk = new SimDisk(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final TreeMap<Integer, SegmentInfo> listed = new TreeMap<>();
  private SimLoop loop;
  private Catalog catalog;

  ManifestFilesTest() {
    restart();
    change(600, 0);
    await(save());
  }

  @Test
  void aPowerCutLeavesTheLastSaveOrTheOneBefore() {
    int torn = 0;
    for (int round = 0; round < 300; round++) {
      await(save()); // A process's first save is whole.
      List<SegmentInfo> before = List.copyOf(listed.values());
      change(1 + random.nextInt(30), random.nextInt(31));
      CompletableFuture<Boolean> saved = save();
      world.runFor(Duration.ofNanos(random.nextLong(7_000_000)));
      loop.kill();
      disk.powerLoss();
      torn += inCopy(0) == null || inCopy(1) == null ? 1 : 0;

      List<SegmentInfo> after = List.copyOf(listed.values());
      restart();
      assertThat(List.copyOf(listed.values())).isIn(saved.isDone() ? after : before, after);
    }
    assertThat(torn).isGreaterThan(50);
  }

  /** After a failed sync the page cache shows what the disk lacks, and no later sync writes it. */
  @Test
  void soDoesOneAfterARestartThatFoundACopyOnlyInThePageCache() {
    for (int round = 0; round < 300; round++) {
      await(save());
      List<SegmentInfo> before = List.copyOf(listed.values());
      change(10, 10);
      List<SegmentInfo> after = List.copyOf(listed.values());
      CompletableFuture<Boolean> saved = save();
      world.runFor(Duration.ofNanos(random.nextLong(5_000_000)));
      disk.failSyncs(1);
      world.await(() -> saved.isDone() || catalog.files.isFailing());
      loop.kill();
      disk.heal();
      restart();

      var _ = save();
      world.runFor(Duration.ofNanos(random.nextLong(7_000_000)));
      loop.kill();
      disk.powerLoss();
      restart();

      assertThat(listed).as("a sound copy is left").isNotEmpty();
      assertThat(List.copyOf(listed.values())).isIn(saved.isDone() ? after : before, after);
    }
  }

  @Test
  void eitherCopyAloneHoldsASaveThatErrorsDelayed() {
    disk.failWrites(0.05);
    disk.failSyncs(0.2);
    for (int round = 0; round < 200; round++) {
      change(random.nextInt(60), Math.min(listed.size(), random.nextInt(64)));
      await(save());
      assertThat(inCopy(0)).isEqualTo(inCopy(1)).isEqualTo(List.copyOf(listed.values()));
      if (round % 5 == 0) {
        disk.powerLoss();
        assertThat(inCopy(0)).isEqualTo(inCopy(1)).isEqualTo(List.copyOf(listed.values()));
        restart();
      }
    }
  }

  @Test
  void theNextSaveRestoresACopyThatIsGoneOrCutShort() {
    disk.remove("manifest-a");
    disk.truncate("manifest-b", 5000);
    await(save());
    assertThat(inCopy(0)).isEqualTo(inCopy(1)).hasSize(600);
  }

  @Test
  void savesThatChangeNothingMendEveryBlockInTurn() {
    for (int sector = 0; sector < 30; sector++) {
      disk.flipBit("manifest-b", sector * 4096L);
    }
    for (int i = 0; i < 8; i++) {
      assertThat(inCopy(1)).isNull();
      await(save());
    }
    assertThat(inCopy(1)).hasSize(600);
  }

  private void change(int added, int removed) {
    for (int i = 0; i < added; i++) {
      list(catalog.takeNumber());
      list(anyNumber());
    }
    for (int i = 0; i < removed; i++) {
      catalog.files.unlist(listed.remove(anyNumber()).number());
    }
  }

  private int anyNumber() {
    return listed.ceilingKey(random.nextInt(listed.lastKey() + 1));
  }

  private void list(int number) {
    listed.put(number, new SegmentInfo(number, number, random.nextLong(), 99, true, 0));
    catalog.files.list(listed.get(number));
  }

  private CompletableFuture<Boolean> save() {
    var saved = new CompletableFuture<Boolean>();
    catalog.save(() -> saved.complete(true));
    return saved;
  }

  private void restart() {
    loop = world.newLoop();
    catalog = catalogOn(disk, loop);
    Manifest manifest = load(catalog, disk.fileNames());
    listed.clear();
    if (manifest != null) {
      catalog.restore(manifest);
      manifest.segments().forEach(segment -> listed.put(segment.number(), segment));
      manifest.segments().forEach(catalog.files::list);
    }
  }

  /** Null if it is not sound. */
  private List<SegmentInfo> inCopy(int copy) {
    var other = new SimDisk(0);
    other.rollBack(disk.snapshot());
    Manifest manifest =
        load(catalogOn(other, world.newLoop()), List.of(ManifestFiles.NAMES.get(copy)));
    return manifest == null ? null : manifest.segments();
  }

  private static Catalog catalogOn(SimDisk disk, SimLoop loop) {
    var device = new Device(loop, disk.mount(loop), new UnlimitedPacer(loop), 4096);
    return new Catalog(device, new UUID(1, 2));
  }

  private Manifest load(Catalog into, List<String> names) {
    var loaded = new CompletableFuture<Manifest>();
    into.files.load(names, loaded::complete, loaded::completeExceptionally);
    return await(loaded);
  }

  private <T> T await(CompletableFuture<T> future) {
    assertThat(world.runUntil(future::isDone, Duration.ofMinutes(1))).isTrue();
    return future.join();
  }
}
