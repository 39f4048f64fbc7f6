package io.steadytail.scheduler;

import static io.steadytail.scheduler.model.Device.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import io.steadytail.scheduler.model.KernelCap;
import io.steadytail.scheduler.model.ModelNode;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  private final SimWorld world = new SimWorld(3);
  private final SimLoop loop = world.newLoop();
  private final Scheduler scheduler = new Scheduler(SchedulerSettings.defaults());
  private final Pacer pacer = scheduler.pacer(loop);
  private final SimDisk simDisk = new SimDisk(3);

  @Test
  void slicesOfOneKindRunLaterAndInOrderWhateverTheirSize() {
    List<Integer> ran = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      int slice = i;
      Cost cost = i % 10 == 0 ? new Cost(1, 4 << 20, 4 << 20, 4 << 20) : Cost.CPU_ONLY;
      pacer.submit(Work.REPAIR, cost, () -> ran.add(slice));
    }
    assertThat(ran).isEmpty();

    world.await(() -> ran.size() == 50);

    assertThat(ran).isEqualTo(IntStream.range(0, 50).boxed().toList());
  }

  @Test
  void aBriefSlicePassesThoseThatWaitForAThrottle() {
    Pacer throttled = new Scheduler(SchedulerSettings.fixed(100_000)).pacer(loop);
    int[] copies = {0};
    boolean[] listed = {false};
    for (int i = 0; i < 10; i++) {
      throttled.submit(Work.REPAIR, new Cost(0, 0, 0, 64_000), () -> copies[0]++);
    }
    world.await(() -> copies[0] == 2);

    throttled.submitBrief(Work.REPAIR, () -> listed[0] = true);
    world.await(() -> listed[0]);

    assertThat(copies[0]).isEqualTo(2);
  }

  @Test
  void aScrubHurriesOnlyWhileItIsAwaited() {
    int[] mebibytes = {0};
    Runnable submit =
        () -> pacer.submit(Work.SCRUB, new Cost(1, 1 << 20, 0, 0), () -> mebibytes[0]++);
    IntStream.range(0, 1000).forEach(_ -> submit.run());
    world.runFor(Duration.ofSeconds(5));
    assertThat(mebibytes[0]).isLessThan(25);

    pacer.reportDebt(Work.SCRUB, 0.8);
    world.runFor(Duration.ofSeconds(5));

    assertThat(mebibytes[0]).isGreaterThan(100);
  }

  @Test
  void idleNodeSetsNoTimers() {
    pacer.admitRead(false, true);
    pacer.submit(Work.SCRUB, Cost.CPU_ONLY, () -> {});
    world.runFor(Duration.ofSeconds(1));

    assertThat(world.step()).isFalse();
  }

  @Test
  void swampedClientsStopHedgesButNeverCauseARefusal() {
    for (int i = 0; i < 100; i++) {
      pacer.reportClientLatency(200_000);
      world.runFor(Duration.ofMillis(50));
      assertThat(pacer.admitRead(false, true)).isTrue();
      assertThat(pacer.admitWrite()).isTrue();
    }
    assertThat(pacer.admitRead(true, false)).isFalse();

    world.runFor(Duration.ofSeconds(2));
    assertThat(pacer.admitRead(true, false)).isTrue();
  }

  @Test
  void heldCompactionWaitsWhileOtherWorkRuns() {
    List<Work> ran = new ArrayList<>();
    scheduler.holdCompaction(Duration.ofSeconds(30));
    for (Work work : List.of(Work.COMPACTION, Work.FOREGROUND)) {
      pacer.submit(work, Cost.CPU_ONLY, () -> ran.add(work));
    }

    world.runFor(Duration.ofSeconds(29));
    assertThat(ran).containsExactly(Work.FOREGROUND);
    assertThat(scheduler.stats().explanation()).isEqualTo("compaction is held on request");
    world.runFor(Duration.ofSeconds(2));
    assertThat(ran).containsExactly(Work.FOREGROUND, Work.COMPACTION);
  }

  @Test
  void largeBackgroundTransfersAreSplitAndSurviveAnEarlyClose() {
    Disk disk = scheduler.metered(loop, simDisk.mount(loop));
    byte[] bytes = new byte[1 << 20];
    world.random().nextBytes(bytes);
    MemorySegment from = Arena.ofAuto().allocate(bytes.length, 512);
    from.copyFrom(MemorySegment.ofArray(bytes));
    MemorySegment into = Arena.ofAuto().allocate(2L * bytes.length, 512);
    DiskFile file = await(done -> disk.open("f", done));
    this.<Boolean>await(done -> file.write(0, from, true, Work.COMPACTION, done));

    int read =
        this.<Integer>await(
            done -> {
              file.read(0, into, Work.COMPACTION, done);
              file.close();
            });

    assertThat(into.asSlice(0, read).mismatch(from)).isEqualTo(-1);
    world.runFor(Duration.ofSeconds(1));
    var used = scheduler.stats().work().get(Work.COMPACTION).used();
    assertThat(used.get(Resource.WRITE_OPS)).isGreaterThan(1);
    assertThat(used.get(Resource.WRITE_BYTES)).isEqualTo(bytes.length);
  }

  @Test
  void limitsAreRememberedAcrossARestartUnlessTheirFileIsDamaged() {
    ModelNode node = nodeInDebt(world);
    node.scheduler.remember(loop, simDisk.mount(loop));
    node.run(6);
    long found = node.scheduler.stats().limits().get(Resource.READ_BYTES);
    assertThat(found).isBetween((long) (50 * MIB), (long) (70 * MIB));

    scheduler.remember(loop, simDisk.mount(loop));
    world.runFor(Duration.ofSeconds(1));
    assertThat(scheduler.stats().limits()).containsEntry(Resource.READ_BYTES, found);

    simDisk.flipBit("device-limits", 100);
    Scheduler afterDamage = new Scheduler(SchedulerSettings.defaults());
    afterDamage.remember(loop, simDisk.mount(loop));
    world.runFor(Duration.ofSeconds(1));
    assertThat(afterDamage.stats().limits()).isEmpty();
  }

  @Test
  void oneSeedGivesOneHistory() {
    SimWorld first = new SimWorld(11);
    SimWorld second = new SimWorld(11);
    nodeInDebt(first).run(1);
    nodeInDebt(second).run(1);

    assertThat(first.digest()).isEqualTo(second.digest());
  }

  private static ModelNode nodeInDebt(SimWorld world) {
    KernelCap device = new KernelCap(world, 60 * MIB, 10_000);
    ModelNode node = new ModelNode(world, device, SchedulerSettings.defaults());
    node.debtLimitBytes = 4e9;
    node.debtBytes = 2e9;
    return node;
  }

  private <T> T await(Consumer<Completion<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    operation.accept(Completion.of(result::complete, result::completeExceptionally));
    world.await(result::isDone);
    return result.join();
  }
}
