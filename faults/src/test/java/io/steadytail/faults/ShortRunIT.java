package io.steadytail.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One round of the faults that need no privileges and no fourth node. */
class ShortRunIT {
  @Test
  void everyPromiseHolds(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    var builder =
        new ProcessBuilder(
                "../bin/steadytail",
                "faults",
                "run",
                "--dir=" + dir.resolve("run"),
                "--port=24000",
                "--seconds=0",
                "--rate=500",
                "--set=partitions=64",
                "--faults=kill_all,freeze,wipe,rollback,damage")
            .redirectErrorStream(true);
    // On two cores, the optimising compilers of five starting JVMs would take most of the time.
    builder.environment().put("STEADYTAIL_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
    builder.environment().put("STEADYTAIL_NODE_JVM", "-XX:+UseSerialGC");
    Process run = builder.start();
    String output = run.inputReader().readAllAsString();
    assertThat(run.waitFor()).as(output).isZero();
    assertThat(output).contains("KILL_ALL=", "FREEZE=", "WIPE=", "ROLLBACK=", "DAMAGE=", "shard=");
  }
}
