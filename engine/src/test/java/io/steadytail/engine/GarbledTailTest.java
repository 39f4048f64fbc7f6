package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A power cut that garbles only what was never acknowledged should cost nothing. But an
 * acknowledged write that rotted would leave the same bytes, so the disk counts as damaged.
 */
class GarbledTailTest {
  private static final String DAMAGED = "counts as damaged";

  private final StoreRig rig = new StoreRig(1).open();

  @BeforeEach
  void acknowledgeAWrite() {
    rig.put(0, "acknowledged", bytes("v"));
    rig.sync();
  }

  @Test
  void aGarbledBlockPastTheEndOfTheLog() throws Exception {
    rig.kill();
    rig.disk.garbleWhereLogsWereWritten(8);

    expectOnlyAFalseAlarm();
  }

  /** A write that is torn just where an earlier power cut garbled the file leaves the same. */
  @Test
  void aGarbledSectorInAWriteThatWasCompleteButNotAcknowledged() throws Exception {
    rig.put(0, "in flight", StoreRig.value(1, 700));
    rig.await(
        () ->
            rig.disk.snapshot().files().values().stream()
                .anyMatch(file -> new String(file, ISO_8859_1).contains("in flight")));
    assertThat(rig.store.get(0, bytes("in flight"))).isNull();
    rig.kill();
    rig.disk.garbleEndsOfLogs();

    expectOnlyAFalseAlarm();
  }

  private void expectOnlyAFalseAlarm() throws Exception {
    assertThat(rig.open().read(0, "acknowledged")).isEqualTo(bytes("v"));
    KnownBug.expectFailure(
        DAMAGED, () -> assertThat(rig.store.integrity().hasLostKeys()).as(DAMAGED).isFalse());
  }
}
