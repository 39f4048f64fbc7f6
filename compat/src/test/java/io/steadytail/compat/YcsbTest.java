package io.steadytail.compat;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.compat.ycsb.SteadytailBinding;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class YcsbTest {
  @Test
  void workloadsRunWithEveryValueVerified(@TempDir Path dir) {
    try (var _ = TestCluster.start(dir, TestCluster.FIRST_PORT, 3)) {
      assertThat(ycsb("-load", "a")).contains("[INSERT], Return=OK, 2000");
      for (String workload : List.of("a", "b", "c")) {
        String report = ycsb("-t", workload);
        assertThat(report).contains("[READ], Return=OK", "[VERIFY], Return=OK");
        assertThat(report.lines().filter(line -> line.contains("Return=")))
            .allMatch(line -> line.contains("Return=OK"));
      }
    }
  }

  private static String ycsb(String phase, String workload) {
    return Run.of(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "-cp",
            System.getProperty("java.class.path"),
            "site.ycsb.Client",
            phase,
            "-db",
            SteadytailBinding.class.getName(),
            "-threads",
            4,
            "-P",
            "ycsb/common.properties",
            "-P",
            "ycsb/" + workload + ".properties",
            "-p",
            "steadytail.seeds=" + TestCluster.HOST + ":" + TestCluster.FIRST_PORT,
            "-p",
            "recordcount=2000",
            "-p",
            "operationcount=4000")
        .succeeded();
  }
}
