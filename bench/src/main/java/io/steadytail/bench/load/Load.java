package io.steadytail.bench.load;

import io.steadytail.bench.result.Kind;
import io.steadytail.bench.result.Table;
import io.steadytail.bench.result.Window;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Open-loop traffic that runs until it is closed, and the record of each of its seconds. */
public final class Load implements AutoCloseable {
  /** A second's requests that are still unanswered this much later count as failed. */
  private static final int GRACE_SECONDS = 15;

  private static final long POLL_NANOS = Timeline.SECOND_NANOS / 10;

  /**
   * Where a run happens.
   *
   * @param startUnixSeconds when second zero begins
   * @param firstSecond negative if there is a warm-up
   * @param probeFolder on the disk that the noise probe should watch
   * @param servers the processes whose CPU time counts as the store's
   * @param sidecars those whose time counts as the client's, beside this one's
   */
  public record Setting(
      long startUnixSeconds,
      int firstSecond,
      int threads,
      Path probeFolder,
      Supplier<List<ProcessHandle>> servers,
      Supplier<List<ProcessHandle>> sidecars) {}

  private record Ended(int second, double clientCpuSeconds, double serverCpuSeconds) {}

  private final Workload workload;
  private final Setting setting;
  private final Timeline timeline;
  private final NoiseProbe probe;
  private final List<Arrivals> arrivals = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final ConcurrentSkipListMap<Integer, Double> rates = new ConcurrentSkipListMap<>();
  private final List<Window> seconds = new ArrayList<>();

  /** {@code rate} is in operations per second, of all generators together. */
  public Load(Requests requests, Setting setting, double rate) throws IOException {
    this.workload = requests.workload();
    this.setting = setting;
    long untilStartMillis = setting.startUnixSeconds() * 1000 - System.currentTimeMillis();
    timeline = new Timeline(System.nanoTime() + untilStartMillis * 1_000_000, workload.lookupKeys);
    probe = new NoiseProbe(timeline, setting.probeFolder());
    rates.put(Integer.MIN_VALUE, rate);
    SplittableRandom random =
        new SplittableRandom(
            workload.seed * 1009 + workload.generator + ((long) workload.loadsSoFar++ << 48));
    for (int i = 0; i < setting.threads(); i++) {
      Draws draws = new Draws(workload, random.split());
      arrivals.add(
          new Arrivals(requests, timeline, draws, this::threadRate, setting.firstSecond()));
    }
    arrivals.forEach(one -> threads.add(Thread.ofPlatform().name("arrivals").daemon().start(one)));
    threads.add(Thread.ofPlatform().name("tallies").daemon().start(this::collect));
  }

  /** The time on the run's clock, in seconds. */
  public double now() {
    return (System.nanoTime() - timeline.startOf(0)) / 1e9;
  }

  /** Sets the rate from a second that has not begun. */
  public void setRate(int fromSecond, double rate) {
    rates.put(fromSecond, rate);
  }

  /** Changes the rate at the next whole second that is safely ahead, and returns that second. */
  public int changeRate(double rate) {
    int second = (int) Math.ceil(now() + 0.05);
    setRate(second, rate);
    return second;
  }

  /** Rises in even steps to {@code rate}, so that code is compiled before it is pressed. */
  public void ramp(int fromSecond, int toSecond, double rate) {
    for (int second = fromSecond; second <= toSecond; second++) {
      setRate(second, rate * (second - fromSecond + 1) / (toSecond - fromSecond + 1));
    }
  }

  public void sleepUntil(double second) throws InterruptedException {
    if (!Arrivals.sleepUntil(timeline.startOf(0) + (long) (second * 1e9))) {
      throw new InterruptedException();
    }
  }

  /** Waits until the requests due in these seconds have ended, and returns each second. */
  public synchronized List<Window> seconds(int from, int to) throws InterruptedException {
    while (setting.firstSecond() + seconds.size() < to) {
      wait();
    }
    return List.copyOf(seconds.subList(from - setting.firstSecond(), to - setting.firstSecond()));
  }

  @Override
  public void close() throws IOException {
    threads.forEach(Thread::interrupt);
    probe.close();
  }

  private double threadRate(int second) {
    double burst = Math.floorMod(second, Window.SECONDS) == 5 ? workload.burst : 1;
    return rates.floorEntry(second).getValue() * burst / workload.generators / setting.threads();
  }

  private void collect() {
    CpuMeter client =
        new CpuMeter(
            () ->
                Stream.concat(Stream.of(ProcessHandle.current()), setting.sidecars().get().stream())
                    .toList());
    CpuMeter servers = new CpuMeter(setting.servers());
    ArrayDeque<Ended> unclosed = new ArrayDeque<>();
    int next = setting.firstSecond() - 1;
    System.out.println(Table.HEADING);
    for (long at = timeline.startOf(next + 1); Arrivals.sleepUntil(at); at += POLL_NANOS) {
      if (timeline.secondOf(at) > next) {
        Ended ended =
            new Ended(next, client.secondsSinceLastCall(), servers.secondsSinceLastCall());
        if (next++ >= setting.firstSecond()) {
          unclosed.add(ended);
        }
      } else {
        while (!unclosed.isEmpty() && isOver(unclosed.element().second())) {
          record(unclosed.remove());
        }
      }
    }
  }

  private boolean isOver(int second) {
    int reached = arrivals.stream().mapToInt(Arrivals::reachedSecond).min().orElseThrow();
    Tally tally = timeline.tally(second);
    return reached > second + GRACE_SECONDS
        || (reached > second
            && Arrays.stream(Kind.values()).allMatch(kind -> tally.unfinished(kind) == 0));
  }

  private synchronized void record(Ended ended) {
    int second = ended.second();
    seconds.add(
        timeline
            .tally(second)
            .close(
                second, workload.lookupKeys, ended.clientCpuSeconds(), ended.serverCpuSeconds()));
    timeline.forget(second);
    notifyAll();
    if (Math.floorMod(second + 1, Window.SECONDS) == 0) {
      int from = Math.max(0, seconds.size() - Window.SECONDS);
      System.out.println(Table.row(Window.sum(seconds.subList(from, seconds.size()))));
    }
  }
}
