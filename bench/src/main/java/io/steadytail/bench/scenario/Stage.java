package io.steadytail.bench.scenario;

import io.steadytail.bench.driver.Alternating;
import io.steadytail.bench.driver.ClientOptions.Via;
import io.steadytail.bench.load.Load;
import io.steadytail.bench.load.Requests;
import io.steadytail.bench.result.Window;
import io.steadytail.bench.rig.CassandraNodes;
import io.steadytail.bench.rig.Rig;
import io.steadytail.bench.rig.SteadytailNodes;
import io.steadytail.bench.watch.History;
import io.steadytail.bench.watch.Poller;
import io.steadytail.bench.watch.Sample;
import io.steadytail.bench.watch.Stat;
import io.steadytail.client.Count;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A cluster that is filled, warm and under load, with all that a scenario may do to it. */
public final class Stage implements AutoCloseable {
  /** Something that a scenario waits for. */
  interface Condition {
    boolean holds() throws IOException, InterruptedException;
  }

  final RunOptions options;
  final Plan plan;
  final Site site;
  final Rig rig;
  final double rate;
  final Verdict verdict;
  final Alternating target;
  final Requests requests;
  final Load load;
  final History history;
  final int warmUpSeconds;
  final Path logs;
  final Optional<Versus> versus;

  private final @Nullable SteadytailNodes nodes;
  private final @Nullable CassandraNodes cassandra;
  private final @Nullable Poller poller;
  private final BitSet waived = new BitSet();
  private int end;

  Stage(RunOptions options, Plan plan, Site site, String runName)
      throws IOException, InterruptedException {
    this.options = options;
    this.plan = plan;
    this.site = site;
    rig = site.rig;
    nodes = site.nodes;
    cassandra = site.cassandra;
    target = site.target;
    requests = site.requests;
    rate = options.rate > 0 ? options.rate : plan.rate();
    verdict = new Verdict(options.form);
    logs = options.rig.logs(runName);
    poller = nodes == null ? null : new Poller(rig, nodes, logs.resolve("stats.jsonl"));
    if (!site.isFilled() && !site.fill(poller)) {
      verdict.always("cleaning has begun", false, "not after overwriting the data ten times");
    }
    versus = Optional.ofNullable(options.versus).map(option -> new Versus(this, option));
    int usualWarmUp = options.form == Form.CI ? 3 : isCassandra() ? 40 : 20;
    warmUpSeconds = options.warmUpSeconds > 0 ? options.warmUpSeconds : usualWarmUp;
    long start = Instant.now().getEpochSecond() + 2 + warmUpSeconds;
    load =
        new Load(
            requests,
            new Load.Setting(
                start,
                -warmUpSeconds,
                options.client.arrivalThreads(),
                rig.data(),
                site::servers,
                rig::sidecars),
            rate);
    load.ramp(-warmUpSeconds, -warmUpSeconds * 3 / 4, rate);
    history = new History(load, this::sample);
    if (options.form != Form.CI) {
      load.sleepUntil(-warmUpSeconds / 3.0); // Until then the compilers need every core.
      rig.pinGenerator();
    }
    load.sleepUntil(0);
  }

  private Sample sample(int second) throws IOException {
    versus.ifPresent(other -> other.turn(second));
    return poller == null
        ? new Sample(List.of(), List.of(), Map.of())
        : poller.pollInTurn(second, target.counters());
  }

  boolean isRival() {
    return nodes == null;
  }

  boolean isCassandra() {
    return options.client.via == Via.CASSANDRA;
  }

  SteadytailNodes nodes() {
    return Objects.requireNonNull(nodes, "this scenario is only for Steadytail");
  }

  CassandraNodes cassandra() {
    return Objects.requireNonNull(cassandra);
  }

  Poller poller() {
    return Objects.requireNonNull(poller, "this scenario is only for Steadytail");
  }

  int nodeCount() {
    return rig.layout().nodes();
  }

  /** The second that is under way. */
  int now() {
    return (int) load.now();
  }

  /** A duration in seconds, for the form that is running. */
  int time(int full, int brief, int ci) {
    return (int) Math.max(1, Math.round(options.form.pick(full, brief, ci) * options.timeScale));
  }

  /** Lets the load run, and returns the second reached. */
  int pass(int seconds) throws IOException, InterruptedException {
    int end = now() + seconds;
    while (now() < end) {
      load.sleepUntil(now() + 1);
      rig.requireAlive();
    }
    return end;
  }

  /** Lets calm windows pass before the first event. */
  int calm() throws IOException, InterruptedException {
    return pass(time(30, 20, 2));
  }

  int mark(String label) {
    verdict.mark(load.now(), label);
    return now();
  }

  Sample latest() throws InterruptedException {
    return history.at(now());
  }

  /** Returns whether it came to hold in time. */
  boolean await(int limitSeconds, Condition condition) throws IOException, InterruptedException {
    int end = now() + limitSeconds;
    do {
      pass(1);
      if (condition.holds()) {
        return true;
      }
    } while (now() < end);
    return false;
  }

  /** Requires that something happens at all, and on the real rig that it meets a deadline. */
  void deadline(String what, int since, int seconds, Condition condition)
      throws IOException, InterruptedException {
    boolean happened = await(since + seconds * 3 / 2 + 60 - now(), condition);
    int took = now() - since;
    if (happened) {
      mark(what);
      verdict.atScale(what + " within " + seconds + " s", took <= seconds, took + " s");
    } else {
      verdict.always(what, false, "not after " + took + " s");
      if (nodes != null) {
        System.out.println(nodes.command("status"));
      }
    }
  }

  /**
   * Whether the cluster is healthy. The nodes' own figures are cheaper, so they are asked first.
   */
  boolean isHealthy() throws IOException, InterruptedException {
    Sample sample = latest();
    return IntStream.range(0, sample.nodes().size())
            .filter(node -> rig.process(node).isPresent())
            .allMatch(
                node -> sample.answered().get(node) && sample.of(node, Stat.PARTITIONS_BEHIND) == 0)
        && nodes().isHealthy();
  }

  void requireNoFailedRequest(int from, int to) throws InterruptedException {
    Window all = between(from, to);
    long failed = all.operations() - all.goodOperations();
    verdict.always("no failed request", failed == 0, "" + failed);
  }

  void requireOnlyRefusals(String what, Requests.Unclean before) {
    Requests.Unclean unclean = requests.uncleanSoFar().since(before);
    verdict.atScale(
        what + ": no timeout and no uncertain write",
        unclean.timedOut() + unclean.uncertain() == 0,
        "%,d and %,d".formatted(unclean.timedOut(), unclean.uncertain()));
  }

  void requireNoFailedRead(int from, int to) throws InterruptedException {
    long failed = between(from, to).failedReads();
    verdict.always("no failed read", failed == 0, "" + failed);
  }

  /** Leaves some seconds out of the read objective. */
  void waive(int from, int to) {
    waived.set(from, to);
  }

  /**
   * The first second, from this one on, at which no window is cut short. The CI form doesn't wait.
   */
  int windowEndAfter(int second) {
    int start = waived.length();
    return options.form == Form.CI
        ? second
        : start + Math.ceilDiv(second - start, Window.SECONDS) * Window.SECONDS;
  }

  /** Ends the run at a second that has passed. */
  void endAt(int second) {
    end = second;
  }

  /** Stops the load, and returns the second at which the run ends. */
  int finish() {
    int soonest = load.changeRate(rate);
    if (end == 0) {
      end = windowEndAfter(soonest);
    }
    load.setRate(Math.max(end, soonest), 0);
    return end;
  }

  double perRead(int from, int to, Count count) throws InterruptedException {
    return history.rise(from, to, sample -> sample.client(count))
        / Math.max(1, history.rise(from, to, sample -> sample.client(Count.READS)));
  }

  /** Each stretch between waivers is cut into windows of its own. */
  List<Window> judgedWindows(int end) throws InterruptedException {
    List<Window> windows = new ArrayList<>();
    for (int from = waived.nextClearBit(0); from < end; ) {
      int next = waived.nextSetBit(from);
      int to = next < 0 ? end : Math.min(next, end);
      windows.addAll(Window.group(load.seconds(from, to)));
      from = waived.nextClearBit(to);
    }
    return windows;
  }

  Window between(int from, int to) throws InterruptedException {
    return Window.sum(load.seconds(from, to));
  }

  @Override
  public void close() throws IOException {
    history.close();
    load.close();
    if (versus.isPresent()) {
      versus.get().close();
    }
    if (poller != null) {
      poller.close();
    }
  }
}
