package io.steadytail.server.cores;

import io.netty.channel.epoll.Epoll;
import io.steadytail.core.Loop;
import java.util.List;

/**
 * Gives each loop a core, and first call on it. That needs no privilege.
 *
 * <p>Cores are dealt only in a process with a loop for each core that it may use. With cores to
 * spare, or under a quota, Linux places the threads better than a fixed choice could.
 */
public final class Cores {
  private final int[] numbers;

  private Cores(int[] numbers) {
    this.numbers = numbers;
  }

  public static Cores deal(List<Loop> shards) {
    // Netty's epoll library tells Linux from other systems.
    int[] allowed = Epoll.isAvailable() ? Threads.allowedCores() : new int[0];
    boolean underQuota = Runtime.getRuntime().availableProcessors() < allowed.length;
    Cores cores = new Cores(allowed.length == shards.size() && !underQuota ? allowed : new int[0]);
    for (int shard = 0; shard < cores.numbers.length; shard++) {
      int core = cores.numbers[shard];
      shards.get(shard).execute(() -> settle(core));
    }
    return cores;
  }

  /** Call it once the node serves. */
  public void favourLoops() {
    if (Epoll.isAvailable()) {
      Thread.ofPlatform().name("priorities").daemon().start(new Priorities(numbers.length > 0));
    }
  }

  private static void settle(int core) {
    Threads.stayOn(core);
    Thread.ofPlatform().name("metronome").daemon().start(new Metronome(Thread.currentThread()));
  }
}
