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
    Process run =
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
            .redirectErrorStream(true)
            .start();
    String output = run.inputReader().readAllAsString();
    assertThat(run.waitFor()).as(output).isZero();
    assertThat(output).contains("KILL_ALL=", "FREEZE=", "WIPE=", "ROLLBACK=", "DAMAGE=");
  }
}
