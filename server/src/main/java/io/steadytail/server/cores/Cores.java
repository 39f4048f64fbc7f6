package io.steadytail.server.cores;

import io.netty.channel.epoll.Epoll;
import io.steadytail.core.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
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
  private static final Duration CLIENTS_INTERVAL = Duration.ofMillis(50);
  private static final Duration TIME_TO_COMPILE = Duration.ofSeconds(30);
  private static final Duration NEW_THREADS_INTERVAL = Duration.ofSeconds(5);

  private final int[] numbers;

  private Cores(int[] numbers) {
    this.numbers = numbers;
  }

  /** Call it first. A start compiles for seconds, and other nodes may be serving on these cores. */
  public static void startGently(int shards) throws IOException {
    if (Epoll.isAvailable() && ownCores(shards).length == 0) {
      new Priorities(false).lower(Priorities.Stage.COLD);
    }
  }

  /** Puts this thread, and all that it starts, behind the compilers and other processes. */
  public static void giveWay() {
    if (Epoll.isAvailable()) {
      Threads.setOwnNiceness(Threads.ownNiceness() + 13);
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
    return cores;
  }

  /**
   * Call it once the process serves.
   *
   * @param hasClients until it holds, compilers on own cores keep their priority
   * @param isWarm whether its warm-up got to its end
   */
  public void favourLoops(BooleanSupplier hasClients, boolean isWarm) {
    if (Epoll.isAvailable()) {
      Thread.ofPlatform()
          .name("priorities")
          .daemon()
          .start(() -> keepPriorities(hasClients, isWarm));
    }
  }

  private void keepPriorities(BooleanSupplier hasClients, boolean isWarm) {
    var priorities = new Priorities(numbers.length > 0);
    try {
      priorities.lower(Priorities.Stage.UNASKED);
      while (!hasClients.getAsBoolean()) {
        Thread.sleep(CLIENTS_INTERVAL);
      }
      if (!isWarm) {
        priorities.lower(Priorities.Stage.COLD);
        Thread.sleep(TIME_TO_COMPILE);
      }
      while (true) {
        priorities.lower(Priorities.Stage.WARM);
        Thread.sleep(NEW_THREADS_INTERVAL);
      }
    } catch (IOException | InterruptedException cause) {
      LOG.debug("threads keep their priority", cause);
    }
  }

  private static void settle(int core) {
    Threads.stayOn(core);
    Thread.ofPlatform().name("metronome").daemon().start(new Metronome(Thread.currentThread()));
  }
}
