package io.steadytail.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SyncTraceTest {
  @Test
  void onlyASuccessfulLaterSyncOfTheSameFileCounts() {
    var trace = new SyncTrace();
    trace.read(
        """
        1.000000 pwrite64(7</d/log-1>, "\\0probe-1-end\\0", 4096, 0) = 4096 <0.500000>
        1.200000 fdatasync(7</d/log-1>) = 0 <1.000000>
        2.000000 fdatasync(8</d/log-2>) = 0 <1.000000>
        3.000000 fdatasync(7</d/log-1>) = -1 EIO (Input/output error) <1.000000>
        5.000000 fdatasync(7</d/log-1>) = 0 (DELAYED) <1.000000>
        """
            .lines());
    assertThat(trace.syncedBy(SyncTrace.probe(1), 5_999_999)).isFalse();
    assertThat(trace.syncedBy(SyncTrace.probe(1), 6_000_000)).isTrue();
    assertThat(trace.syncedBy(SyncTrace.probe(2), 6_000_000)).isFalse();
  }
}
