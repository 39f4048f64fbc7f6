package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.SimDisk;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A power cut that garbles only what was never acknowledged costs nothing. Damage still shows. */
class GarbledTailTest {
  private final StoreRig rig = new StoreRig(1).open();

  @BeforeEach
  void acknowledgeAWrite() {
    rig.put(0, "acknowledged", bytes("v"));
    rig.sync();
  }

  @Test
  void aGarbledBlockPastTheEndOfTheLog() {
    rig.kill();
    rig.disk.garbleAfterLogs(8);

    expectNoLoss();
  }

  /** A write that is torn just where an earlier power cut garbled the file leaves the same. */
  @Test
  void aGarbledSectorInAWriteThatWasCompleteButNotAcknowledged() {
    rig.put(0, "in flight", StoreRig.value(1, 700));
    rig.await(
        () ->
            rig.disk.snapshot().files().values().stream()
                .anyMatch(file -> new String(file, ISO_8859_1).contains("in flight")));
    assertThat(rig.store.get(0, bytes("in flight"))).isNull();
    rig.kill();
    rig.disk.garbleEndsOfLogs();

    expectNoLoss();
  }

  @Test
  void aPowerCutAtAnyMomentOfACommit() {
    for (int micros = 0; micros < 2000; micros += 10) {
      String key = "key" + micros;
      rig.rest(1);
      rig.put(0, key, StoreRig.value(micros, 700));
      rig.world.runFor(Duration.ofNanos(1000L * micros));
      boolean acknowledged = rig.store.get(0, bytes(key)) != null;
      rig.kill();
      rig.disk.powerLoss();
      rig.disk.garbleWhereLogsWereWritten(8);

      expectNoLoss();
      assertThat(!acknowledged || rig.read(0, key) != null).as(key).isTrue();
    }
  }

  @Test
  void anAcknowledgedWriteThatIsGarbledIsDamageWithOrWithoutItsMark() {
    rig.put(0, "to its last sector", StoreRig.value(1, 700));
    rig.sync();
    rig.kill();
    rig.disk.garbleEndsOfLogs();
    SimDisk.Snapshot garbled = rig.disk.snapshot();
    assertThat(rig.open().store.integrity().hasLostKeys()).isTrue();

    rig.kill();
    rig.disk.rollBack(garbled);
    logs().forEach(log -> rig.disk.flipBit(log, 0));
    assertThat(rig.open().store.integrity().hasLostKeys()).isTrue();
  }

  /** As after a disk has lied about a sync. */
  @Test
  void anAcknowledgedWriteThatIsMissingIsDamage() {
    rig.rest(1);
    Map<String, byte[]> before = rig.disk.snapshot().files();
    rig.put(0, "lost", bytes("v"));
    rig.sync();
    rig.kill();
    Map<String, byte[]> after = rig.disk.snapshot().files();
    for (String log : logs().filter(before::containsKey).toList()) {
      System.arraycopy(after.get(log), 0, before.get(log), 0, 512);
      after.put(log, before.get(log));
    }
    rig.disk.rollBack(new SimDisk.Snapshot(after));

    assertThat(rig.open().store.integrity().hasLostKeys()).isTrue();
  }

  private Stream<String> logs() {
    return rig.disk.fileNames().stream()
        .filter(name -> name.startsWith("log-") && rig.disk.size(name) > 0);
  }

  private void expectNoLoss() {
    assertThat(rig.open().read(0, "acknowledged")).isEqualTo(bytes("v"));
    assertThat(rig.store.integrity().hasLostKeys()).as("counts as damaged").isFalse();
  }
}
