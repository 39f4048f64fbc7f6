package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.process.Shell;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** An open bug. See journal/bugs/heap-passes-its-allowance.md. */
class HeapLimitIT {
  /** All that docs/reference/resources.md lets a flood add to a node of one shard. */
  private static final long ALLOWANCE_MIB = 100 + 96 + 160;

  @Test
  void aNodesHeapCannotGrowPastItsAllowance() throws Exception {
    String options = "STEADYTAIL_JAVA_OPTS=-XX:+PrintFlagsFinal -XX:-AlwaysPreTouch";
    String flags = Shell.run("env", options, Shell.STEADYTAIL, "server", "--help").succeeded();
    long growth = mebibytes(flags, "MaxHeapSize") - mebibytes(flags, "InitialHeapSize");

    assertThat(mebibytes(flags, "MaxHeapSize")).isLessThanOrEqualTo(4096);
    KnownBug.expectFailure(
        "MiB that the heap may grow",
        () ->
            assertThat(growth).as("MiB that the heap may grow").isLessThanOrEqualTo(ALLOWANCE_MIB));
  }

  private static long mebibytes(String flags, String name) {
    var flag = Pattern.compile(" " + name + " += (\\d+)").matcher(flags);
    assertThat(flag.find()).as(name).isTrue();
    return Long.parseLong(flag.group(1)) >> 20;
  }
}
