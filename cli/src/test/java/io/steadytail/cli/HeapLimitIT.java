package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the limit that a node's JVM is given, since the growth itself depends on timing. */
class HeapLimitIT {
  @TempDir private Path dir;

  @ParameterizedTest
  @CsvSource({"1, 480, 836", "2, 480, 1092", "16, 1920, 6116"})
  void aNodesHeapCannotGrowPastItsAllowance(int shards, long size, long limit) throws Exception {
    String flags = flagsOf(shards, "");
    assertThat(mebibytes(flags, "SoftMaxHeapSize")).isEqualTo(size);
    assertThat(mebibytes(flags, "MaxHeapSize")).isEqualTo(limit);
  }

  @Test
  void anOperatorCanStillGiveALargerHeap() throws Exception {
    String flags = flagsOf(1, "-Xms800m -XX:SoftMaxHeapSize=800m");
    assertThat(mebibytes(flags, "SoftMaxHeapSize")).isEqualTo(800);
    assertThat(mebibytes(flags, "MaxHeapSize")).isEqualTo(4096);
  }

  private String flagsOf(int shards, String more) throws Exception {
    String settings = "name = n\nseeds = 127.0.0.1:7400\ndata = " + dir + "\nshards = " + shards;
    Path config = Files.writeString(dir.resolve("conf"), settings);
    String options = "STEADYTAIL_JAVA_OPTS=-XX:+PrintFlagsFinal -XX:-AlwaysPreTouch " + more;
    return Shell.run("env", options, Shell.STEADYTAIL, "server", "--config=" + config, "--help")
        .succeeded();
  }

  private static long mebibytes(String flags, String name) {
    var flag = Pattern.compile(" " + name + " += (\\d+)").matcher(flags);
    assertThat(flag.find()).as(name).isTrue();
    return Long.parseLong(flag.group(1)) >> 20;
  }
}
