package io.steadytail.bench.load;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The user and system CPU time of some processes, which may come and go. */
final class CpuMeter {
  private final Supplier<List<ProcessHandle>> processes;
  private final Map<Long, Duration> used = new HashMap<>();

  CpuMeter(Supplier<List<ProcessHandle>> processes) {
    this.processes = processes;
  }

  double secondsSinceLastCall() {
    long nanos = 0;
    for (ProcessHandle process : processes.get()) {
      Duration before = used.getOrDefault(process.pid(), Duration.ZERO);
      Duration now = process.info().totalCpuDuration().orElse(before);
      used.put(process.pid(), now);
      nanos += now.minus(before).toNanos();
    }
    return nanos / 1e9;
  }
}
