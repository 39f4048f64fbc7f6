package io.steadytail.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Work;
import java.time.Duration;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Seeded runs against a model. {@code -Dengine.seeds=N} runs more of them. */
@ParameterizedClass
@EnumSource(Workload.Kind.class)
class RandomFaultsTest {
  private static final int SEEDS = Integer.getInteger("engine.seeds", 100);
  private static final long FIRST_SEED = Long.getLong("engine.firstSeed", 0);
  private static final int ROUNDS = 8;

  @Parameter Workload.Kind kind;

  @Test
  void crashKeepsAPrefixThatHoldsEveryDurableChange() {
    eachRound(
        work -> {
          work.run(work.random.nextInt(600));
          crashAndCheck(work);
        });
  }

  @Test
  void failedWritesAndSyncsOnlyDelayDurability() {
    eachRound(
        work -> {
          work.rig.disk.failSyncs(work.random.nextInt(4) * 0.1);
          work.rig.disk.failWrites(work.random.nextInt(3) * 0.03);
          work.run(work.random.nextInt(400));
          crashAndCheck(work);
        });
  }

  /** With buffered I/O, a start reads from the page cache what a failed sync kept off the disk. */
  @Test
  void whatAStartFindsAfterFailedSyncsSurvivesAPowerCut() {
    eachRound(
        work -> {
          work.run(work.random.nextInt(200));
          work.rig.disk.failSyncs(0.5);
          work.run(work.random.nextInt(20));
          work.rig.kill();
          work.rig.disk.heal();
          reopenAndCheck(work);

          work.rig.kill();
          work.rig.disk.powerLoss();
          reopenAndCheck(work);
        });
  }

  @Test
  void readErrorsThatPassLoseNothing() {
    eachRound(
        work -> {
          work.valuesMayBeDamaged = true;
          work.rig.disk.failReads(work.random.nextDouble(0.3, 1.3));
          work.run(work.random.nextInt(600));
          work.rig.rest(3);
          work.rig.disk.heal();
          work.valuesMayBeDamaged = false;
          work.checkEverything();
          crashAndCheck(work);
        });
  }

  @Test
  void fullDiskLosesNothingAndNeedsNoRestart() {
    eachRound(
        work -> {
          work.rig.disk.capacity(work.rig.disk.usedBytes() + work.random.nextInt(150_000));
          work.run(work.random.nextInt(600));
          if (work.random.nextBoolean()) {
            work.rig.disk.heal();
            work.rig.rest(2);
            work.checkEverything();
            assertThat(work.rig.store.room(true, false)).isEqualTo(Store.Put.ACCEPTED);
          } else {
            work.rig.kill();
            work.rig.disk.heal();
            work.rig.disk.powerLoss();
            reopenAndCheck(work);
          }
        });
  }

  @Test
  void crashesOnADiskWithNoFreeByteLoseNothing() {
    eachRound(
        work -> {
          work.run(work.random.nextInt(300));
          work.rig.rest(2);
          work.rig.disk.capacity(0);
          work.rig.rest(2);
          work.run(work.random.nextInt(600));
          crashAndCheck(work);
          work.rig.disk.heal();
          work.rig.rest(2);
        });
  }

  @Test
  void damageIsNeverSilentAndNeverGivesAWrongValue() {
    eachRound(
        work -> {
          work.run(work.random.nextInt(600));
          work.rig.sync();
          work.valuesMayBeDamaged = true;
          String harm = work.rig.disk.damageSomething();
          if (work.random.nextBoolean()) {
            work.run(work.random.nextInt(200));
            work.rig.sync();
          }
          Position head = work.rig.store.replication().head();
          work.rig.powerCycle();
          if (work.rig.store.integrity().hasLostKeys()) {
            assertThat(work.rig.store.replication().hasReached(head)).isFalse();
            adoptWhatIsLeft(work);
          } else {
            assertThat(
                    work.model.recover(
                        work.entries(), work.rig.store.replication().recoveredStates()))
                .as(harm)
                .isTrue();
          }
          refetchDamagedValues(work);
        });
  }

  private static void crashAndCheck(Workload work) {
    Position head = work.rig.store.replication().head();
    do {
      work.rig.kill();
      if (work.random.nextBoolean()) {
        work.rig.disk.powerLoss();
        if (work.random.nextBoolean()) {
          work.rig.disk.garbleWhereLogsWereWritten(work.random.nextInt(9));
        }
      }
      if (work.random.nextInt(4) == 0) {
        work.rig.disk.garbleAfterLogs(1 + work.random.nextInt(8));
      }
      work.rig.beginOpening();
      work.rig.world.runFor(Duration.ofNanos(work.random.nextInt(15_000_000)));
    } while (work.random.nextInt(3) == 0);
    reopenAndCheck(work);
    assertThat(work.rig.store.replication().hasReached(head)).isTrue();
  }

  private static void reopenAndCheck(Workload work) {
    work.rig.open();
    assertThat(work.rig.store.integrity().hasLostKeys()).as("lost keys").isFalse();
    assertThat(work.model.recover(work.entries(), work.rig.store.replication().recoveredStates()))
        .as("a prefix")
        .isTrue();
    work.checkEverything();
    assertThat(work.rig.reportedDamage).isEmpty();
  }

  private static void adoptWhatIsLeft(Workload work) {
    var left =
        new Model.Contents(
            new TreeMap<>(), new TreeMap<>(work.rig.store.replication().recoveredStates()));
    work.entries()
        .forEach(
            (name, entry) -> {
              Item written = work.everWritten.get(entry.version());
              assertThat(written.key()).isEqualTo(entry.key());
              left.items().put(name, written);
            });
    work.model.restart(left);
    work.rig.store.integrity().acknowledgeLostKeys();
  }

  /** Plays the peer: whatever the scrub reports is stored again, and then all must be readable. */
  private static void refetchDamagedValues(Workload work) {
    work.rig.rest(10);
    for (String name : work.model.accepted.items().keySet()) {
      if (work.rig.reportedDamage.contains(name)) {
        Item item = work.model.accepted.items().get(name);
        int partition = Integer.parseInt(name.substring(0, name.indexOf('/')));
        assertThat(work.rig.store.put(partition, item, Work.REPAIR)).isEqualTo(Store.Put.ACCEPTED);
        work.rig.sync();
        work.inSequenceOrder = false;
      }
    }
    work.valuesMayBeDamaged = false;
    work.checkEverything();
  }

  private void eachRound(Consumer<Workload> round) {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
        .forEach(
            seed -> {
              try {
                var work = new Workload(seed, kind);
                for (int i = 0; i < ROUNDS; i++) {
                  round.accept(work);
                }
              } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError("seed " + seed, failure);
              }
            });
  }
}
