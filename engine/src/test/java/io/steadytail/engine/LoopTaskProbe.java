package io.steadytail.engine;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Times every task on the loop of one shard of a dense node, while it takes 20 MB of writes a
 * second, cleans, scrubs and refills its cache. {@code bench/loop-tasks} runs it.
 *
 * <p>The same tasks are run several times, and each counts with its least CPU time. That leaves out
 * the compiler's warm-up and the machine's noise, but nothing that the task itself always does.
 */
final class LoopTaskProbe {

  private static final int REPEATS = 3;
  private static final int SECONDS = 25;

  /** With a mean of 0.6, cleaning is a little behind. */
  private static final double LEAST_LIVE = 0.3;

  /** Small, since simulated time would fill it far faster than huge pages are made ready. */
  private static final long CACHE_BYTES = 4 << 20;

  private LoopTaskProbe() {}

  /** Takes the shard's live gigabytes, and the size of a value. */
  public static void main(String[] args) {
    var settings = EngineSettings.defaults(CACHE_BYTES, 6L << 30);
    int segments = (int) (Double.parseDouble(args[0]) * 1e9 / 0.58 / settings.maxSegmentBytes());
    int valueBytes = Integer.parseInt(args[1]);
    long[] least = run(settings, segments, valueBytes);
    for (int repeat = 1; repeat < REPEATS; repeat++) {
      long[] nanos = run(settings, segments, valueBytes);
      if (nanos.length != least.length) {
        throw new IllegalStateException("the runs differ");
      }
      Arrays.setAll(least, task -> Math.min(least[task], nanos[task]));
    }
    System.out.println("the least of each: " + summary(least));
  }

  private static long[] run(EngineSettings settings, int segments, int valueBytes) {
    var shard = new SyntheticStore(settings, segments, valueBytes, LEAST_LIVE);
    ThreadMXBean thread = ManagementFactory.getThreadMXBean();
    LongStream.Builder tasks = LongStream.builder();
    shard.meter =
        task -> {
          long start = thread.getCurrentThreadCpuTime();
          task.run();
          tasks.add(thread.getCurrentThreadCpuTime() - start);
        };
    shard.disk.manifestBytes = 0;
    shard.store.refillCache((_, _) -> true, () -> {});
    shard.overwrite(20_000_000 / valueBytes, SECONDS);
    shard.meter = Runnable::run;
    shard.checkValues(10_000);
    EngineStats stats = shard.store.stats();
    long[] nanos = tasks.build().toArray();
    System.out.printf(
        "%,d segments, %,d keys, %.0f GB live; MB moved %d, scrubbed %d, of manifests %d%n  %s%n",
        segments,
        stats.values(),
        stats.liveBytes() / 1e9,
        stats.movedBytes() / 1_000_000,
        stats.scrubbedBytes() / 1_000_000,
        shard.disk.manifestBytes / 1_000_000,
        summary(nanos));
    return nanos;
  }

  private static String summary(long[] nanos) {
    return "%,d tasks, %,d ms in all, the longest %.2f ms, %d of 1 ms or more"
        .formatted(
            nanos.length,
            Arrays.stream(nanos).sum() / 1_000_000,
            Arrays.stream(nanos).max().orElseThrow() / 1e6,
            Arrays.stream(nanos).filter(each -> each >= 1_000_000).count());
  }
}
