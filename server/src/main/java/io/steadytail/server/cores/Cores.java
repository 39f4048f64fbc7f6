package io.steadytail.server.cores;

import io.netty.channel.epoll.Epoll;
import io.steadytail.core.Loop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each loop a core, and first call on it. That needs no privilege.
 *
 * <p>Cores are dealt only in a process with a loop for each core that it may use. With cores to
 * spare, or under a quota, Linux places the threads better than a fixed choice could.
 */
public final class Cores {
  private static final Logger LOG = LoggerFactory.getLogger(Cores.class);
  private static final Duration NEW_THREADS_INTERVAL = Duration.ofSeconds(5);

  private final int[] numbers;
  private final List<Thread> loops = new CopyOnWriteArrayList<>();

  private Cores(int[] numbers) {
    this.numbers = numbers;
  }

  /** Call it first. A start compiles for seconds, and other nodes may be serving on these cores. */
  public static void startGently(int shards) throws IOException {
    if (Epoll.isAvailable() && ownCores(shards).length == 0) {
      new Priorities(false).lower(Priorities.Stage.COLD);
    }
  }

  private static int[] ownCores(int shards) {
    // Netty's epoll library tells Linux from other systems.
    int[] allowed = Epoll.isAvailable() ? Threads.allowedCores() : new int[0];
    boolean underQuota = Runtime.getRuntime().availableProcessors() < allowed.length;
    return allowed.length == shards && !underQuota ? allowed : new int[0];
  }

  public static Cores deal(List<Loop> shards) {
    Cores cores = new Cores(ownCores(shards.size()));
    for (int shard = 0; shard < cores.numbers.length; shard++) {
      int core = cores.numbers[shard];
      shards.get(shard).execute(() -> settle(core));
    }
    shards.forEach(shard -> shard.execute(() -> cores.loops.add(Thread.currentThread())));
    return cores;
  }

  /** Call it once the process serves. */
  public void favourLoops() {
    favourLoops(() -> true, () -> {});
  }

  /**
   * The same, and some thread runs {@code onWarm} after the {@link WarmUp}.
   *
   * @param hasClients until it holds, compilers on own cores keep their priority. A rebuild fills
   *     the loops, and would otherwise run on cold code for minutes
   */
  public void favourLoops(BooleanSupplier hasClients, Runnable onWarm) {
    if (Epoll.isAvailable()) {
      Thread.ofPlatform()
          .name("priorities")
          .daemon()
          .start(() -> keepPriorities(hasClients, onWarm));
    } else {
      onWarm.run();
    }
  }

  private void keepPriorities(BooleanSupplier hasClients, Runnable onWarm) {
    var priorities = new Priorities(numbers.length > 0);
    try {
      try {
        awaitWarmCode(priorities, hasClients);
      } finally {
        onWarm.run();
      }
      while (!hasClients.getAsBoolean()) {
        Thread.sleep(WarmUp.STEP);
      }
      while (true) {
        priorities.lower(Priorities.Stage.WARM);
        Thread.sleep(NEW_THREADS_INTERVAL);
      }
    } catch (IOException | InterruptedException cause) {
      LOG.debug("threads keep their priority", cause);
    }
  }

  private void awaitWarmCode(Priorities priorities, BooleanSupplier hasClients)
      throws IOException, InterruptedException {
    var warmUp = new WarmUp();
    priorities.lower(Priorities.Stage.UNASKED);
    boolean asked = false;
    double busyShare;
    do {
      if (!asked && hasClients.getAsBoolean()) {
        asked = true;
        priorities.lower(Priorities.Stage.COLD);
      }
      long began = System.nanoTime();
      double worked = meanWorkNanos();
      Thread.sleep(WarmUp.STEP);
      busyShare = (meanWorkNanos() - worked) / (System.nanoTime() - began);
    } while (!warmUp.isOverAfter(priorities.optimiserHasWork(), busyShare));
  }

  private double meanWorkNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return loops.stream()
        .mapToLong(loop -> threads.getThreadCpuTime(loop.threadId()))
        .average()
        .orElse(0);
  }

  private static void settle(int core) {
    Threads.stayOn(core);
    Thread.ofPlatform().name("metronome").daemon().start(new Metronome(Thread.currentThread()));
  }
}
