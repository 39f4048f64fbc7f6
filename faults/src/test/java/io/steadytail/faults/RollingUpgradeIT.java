package io.steadytail.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** From the commit in {@code compat/previous-release} to this build, back, and forward for good. */
class RollingUpgradeIT {
  /**
   * Unlike the nodes' usual collector, the serial one stops them for up to 350 ms as their classes
   * and code grow. After 250 ms, a node is meant to refuse some of the writes that waited.
   */
  private static final String NO_FULL_GC = "-XX:MetaspaceSize=256m -XX:ReservedCodeCacheSize=512m";

  @Test
  void noRequestFailsAndEveryPromiseHolds(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws Exception {
    ProcessBuilder builder =
        Shell.builder(
                Shell.STEADYTAIL,
                "faults",
                "upgrade",
                "--from=" + Builds.previousRelease(),
                "--dir=" + dir.resolve("run"),
                "--port=24600",
                "--rate=300",
                "--set=partitions=64")
            .redirectErrorStream(true);
    // On few cores, the optimising compilers of so many starting JVMs would take most of the time.
    builder.environment().put("STEADYTAIL_JAVA_OPTS", "-XX:TieredStopAtLevel=1 " + NO_FULL_GC);
    builder.environment().put("STEADYTAIL_NODE_JVM", "-XX:+UseSerialGC -Xmn64m -Xms1g");
    Process run = builder.start();
    String output = run.inputReader().readAllAsString();

    assertThat(run.waitFor()).as(output).isZero();
    assertThat(output).contains("BACK=3, FINISH=1, FORWARD=6", "gateway=", "shard=");
    assertThat(output).contains("the feed is on", "feed=", "feed-copy=");
    assertThat(output).containsPattern("the older build's Java clients say(?s).*java-async=");
  }
}
