package io.steadytail.bench.scenario;

import io.steadytail.bench.result.Kind;
import io.steadytail.bench.result.Latency;
import io.steadytail.bench.result.Window;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Tries rates on a running load. Only a longer trial shows that a rate is steady. */
final class Search {
  private static final double STEP = 1.3;
  private static final double PRECISION = 1.08;
  private static final int MOST_TRIALS = 12;

  private final Stage stage;
  private final List<String> trials = new ArrayList<>();
  private int start;
  private int end;

  Search(Stage stage) {
    this.stage = stage;
  }

  /**
   * The rig's steady capacity for a scenario. Zero means that none was found, which fails the run.
   * The CI form takes a figure that any machine serves.
   */
  static double capacity(Stage stage) throws IOException, InterruptedException {
    if (stage.options.form == Form.CI) {
      return 2 * stage.rate;
    }
    Search search = new Search(stage);
    double capacity = search.highest(Integer.MAX_VALUE);
    stage.verdict.always("a steady capacity is found", capacity > 0, search.trials());
    return capacity;
  }

  /**
   * The highest rate at which one window met the objectives, or zero. Once it has one, it looks no
   * further than {@code lastSecond}.
   */
  double highest(int lastSecond) throws IOException, InterruptedException {
    double good = 0;
    double bad = Double.POSITIVE_INFINITY;
    double rate = stage.rate;
    for (int i = 0; i < MOST_TRIALS && bad > good * PRECISION; i++) {
      if (good > 0 && stage.now() >= lastSecond) {
        break;
      }
      if (holds(rate, 1)) {
        good = rate;
      } else {
        bad = rate;
      }
      rate = good == 0 ? bad / STEP : Math.min(good * STEP, Math.sqrt(good * bad));
    }
    return good;
  }

  /**
   * Offers a rate until so many undisturbed windows have met the objectives, or one has missed. A
   * trial in which too many are disturbed proves nothing, and so fails.
   */
  boolean holds(double rate, int windows) throws IOException, InterruptedException {
    start = stage.load.changeRate(rate) + 1;
    stage.mark("%.0fk".formatted(rate / 1e3));
    end = start;
    int met = 0;
    int disturbed = 0;
    while (met < windows) {
      Window window = stage.between(end, end + Window.SECONDS);
      stage.rig.requireAlive();
      end = window.end();
      if (window.disturbed() && ++disturbed <= Math.max(2, windows / 9)) {
        continue;
      }
      if (window.disturbed() || !meetsObjectives(window)) {
        trials.add(
            "%.0fk missed%s (%s/%s, write %s, CPU %.0f+%.0f, generator %s%s)"
                .formatted(
                    rate / 1e3,
                    windows > 1 ? " after " + met : "",
                    Latency.show(window.of(Kind.READ).p99Millis()),
                    Latency.show(window.of(Kind.READ).p999Millis()),
                    Latency.show(window.of(Kind.WRITE).p99Millis()),
                    window.serverMicrosPerOperation(),
                    window.clientMicrosPerOperation(),
                    Latency.show(window.of(Kind.GENERATOR_DELAY).p99Millis()),
                    window.disturbed() ? ", noisy" : ""));
        rest(rate);
        return false;
      }
      met++;
    }
    trials.add("%.0fk met%s".formatted(rate / 1e3, windows > 1 ? " " + met : ""));
    return true;
  }

  /** When the last trial began. */
  int start() {
    return start;
  }

  int end() {
    return end;
  }

  String trials() {
    return String.join(", ", trials);
  }

  /** A rival is held to the read objective alone, which can only favour it. */
  private boolean meetsObjectives(Window window) {
    return window.meetsReadObjective() && (stage.isRival() || window.meetsWriteObjective());
  }

  /** Lets queues drain, so that one trial's backlog does not fail the next. */
  private void rest(double rate) throws InterruptedException {
    int second = stage.load.changeRate(rate / 4);
    for (int last = second + 20; second < last; second++) {
      Window window = stage.between(second, second + 1);
      if (meetsObjectives(window)) {
        return;
      }
    }
  }
}
