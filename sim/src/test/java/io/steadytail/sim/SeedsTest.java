package io.steadytail.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.sim.cluster.Coverage;
import io.steadytail.sim.run.SeedRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A fixed set of random runs. {@code bin/steadytail sim} runs as many more as you like. */
class SeedsTest {
  @Test
  void everyPromiseHoldsUnderFaults() {
    assertThat(reachedBy(1500, false, false))
        .contains(
            "replica: seals",
            "replica: competing seals",
            "replica: restarts through a seal",
            "replica: abstentions",
            "replica: tombstones purged",
            "replica: stale keys dropped",
            "replica: values healed",
            "replica: keys expired",
            "engine: bytes of log cleaned",
            "engine: bytes merged",
            "declined: OLD_ERA",
            "declined: DISK_FULL",
            "client: operations UNCERTAIN",
            "client: whole scans",
            "operator: losses accepted",
            "accept-loss: values that must stay");
  }

  @Test
  void everyPromiseHoldsWhileMembersChange() {
    assertThat(reachedBy(500, true, false))
        .contains(
            "map: moves finished",
            "map: moves aborted while COPYING",
            "map: moves aborted while SWAPPED",
            "map: rebuilt after losing Raft",
            "fault: removal of a live node",
            "fault: silence past the timer",
            "fault: wrong map",
            "fault: old control folder");
  }

  @Test
  void conditionalWritesKeepEveryPromiseUnderFaults() {
    assertThat(reachedBy(500, false, true))
        .contains(
            "client: conditional writes done",
            "replica: rounds failed",
            "replica: changes refused",
            "replica: records purged");
  }

  @Test
  void conditionalWritesKeepEveryPromiseWhileMembersChange() {
    assertThat(reachedBy(150, true, true)).contains("map: moves finished", "replica: rounds");
  }

  @Test
  void recordingMessagesDoesNotChangeARun() {
    assertThat(SeedRun.of(3, true, true).digest()).isEqualTo(SeedRun.of(3, true).digest());
  }

  /** Identity hashes and the order of immutable sets differ only between processes. */
  @Test
  void anotherProcessReplaysSeedsExactly() throws IOException, InterruptedException {
    long fingerprint =
        LongStream.rangeClosed(1, 40).map(seed -> SeedRun.of(seed, true).digest()).sum();
    Process replay =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Sim.class.getName(),
                "--seeds=40",
                "--threads=2",
                "--membership")
            .redirectErrorStream(true)
            .start();

    assertThat(new String(replay.getInputStream().readAllBytes(), UTF_8))
        .contains("%016x".formatted(fingerprint), "40 passed, 0 failed");
    assertThat(replay.waitFor()).isZero();
  }

  private static String reachedBy(int seeds, boolean membership, boolean conditional) {
    Coverage reached = new Coverage();
    List<Coverage> runs =
        LongStream.rangeClosed(1, seeds)
            .parallel()
            .mapToObj(
                seed -> {
                  SeedRun run = SeedRun.of(seed, membership, conditional, false);
                  assertThat(run.failure()).withFailMessage(run::report).isNull();
                  return run.coverage();
                })
            .toList();
    runs.forEach(reached::add);
    return reached.toString();
  }
}
