package io.steadytail.bench.scenario;

import io.steadytail.bench.load.Sweep;
import io.steadytail.bench.result.Chart;
import io.steadytail.bench.result.Chart.Line;
import io.steadytail.bench.result.Chart.Mark;
import io.steadytail.bench.result.Chart.Panel;
import io.steadytail.bench.result.Kind;
import io.steadytail.bench.result.Latency;
import io.steadytail.bench.result.Summary;
import io.steadytail.bench.result.Table;
import io.steadytail.bench.result.Window;
import io.steadytail.bench.scenario.Verdict.Finding;
import io.steadytail.bench.watch.History;
import io.steadytail.bench.watch.Sample;
import io.steadytail.bench.watch.Stat;
import io.steadytail.client.Count;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** Ends a run: judges what every scenario must hold, and writes the result and the chart. */
final class Conclusion {
  static final double MIB = 1 << 20;

  /** What is written as JSON. */
  record Result(
      String command,
      boolean held,
      Summary summary,
      List<Finding> findings,
      List<Mark> marks,
      Map<String, Long> clientCounters,
      List<Window> windows) {}

  private final Stage stage;
  private final String command;
  private final Verdict verdict;
  private final History history;
  private final int end;

  Conclusion(Stage stage, String command) {
    this.stage = stage;
    this.command = command;
    verdict = stage.verdict;
    history = stage.history;
    end = stage.finish();
  }

  /** Returns whether everything held. */
  boolean publish(String runName) throws IOException, InterruptedException {
    List<Window> windows = stage.judgedWindows(end);
    Summary summary = Summary.of(windows);
    verdict.atScale(
        "the read objective",
        summary.meetsReadObjective() && !summary.tooNoisy(),
        summary.undisturbed().metReadObjective()
            + " of "
            + summary.undisturbed().windows()
            + " undisturbed windows");
    double busy =
        windows.stream().mapToDouble(window -> window.cost().generatorBusy()).max().orElse(0);
    verdict.atScale(
        "the generator under 70% busy",
        busy < 0.7,
        "%.0f%% of %d cores in its busiest window, for %d clients"
            .formatted(
                100 * busy, stage.rig.layout().generatorCores(), stage.options.client.clients()));
    if (stage.versus.isPresent()) {
      stage.versus.get().report();
    }
    checkAnswers();
    if (!stage.isRival()) {
      noteWork();
    }
    Path out = stage.options.rig.out;
    Result result =
        new Result(
            command,
            verdict.held(),
            summary,
            verdict.findings(),
            verdict.marks(),
            history.at(end).client(),
            windows);
    JsonMapper.shared().writeValue(out.resolve(runName + ".json"), result);
    Files.writeString(
        out.resolve(runName + ".svg"),
        Chart.draw(runName, end, windows, panels(), verdict.marks()));
    Files.write(
        stage.logs.resolve("seconds.txt"),
        Stream.concat(Stream.of(Table.HEADING), stage.load.seconds(0, end).stream().map(Table::row))
            .toList());
    System.out.println("results in " + out.resolve(runName) + ".{json,svg}");
    verdict.findings().forEach(System.out::println);
    System.out.println(summary);
    System.out.println(lastLine(runName, summary, windows));
    return verdict.held();
  }

  private void checkAnswers() throws InterruptedException {
    long wrong = stage.between(-stage.warmUpSeconds, end).wrongAnswers();
    // Past a point, reading everything back from capped disks would take longer than the run.
    Window swept =
        new Sweep(stage.requests).readBack(Math.ceilDiv(stage.options.workload.keys, 200_000));
    verdict.always(
        "right answers",
        wrong + swept.wrongAnswers() == 0 && swept.goodOperations() > 0,
        "%d wrong; %d of %,d keys read back"
            .formatted(wrong, swept.wrongAnswers(), swept.goodOperations()));
  }

  private void noteWork() throws InterruptedException {
    double residentMib =
        Arrays.stream(history.series(0, end, sample -> sample.max(Stat.RESIDENT_BYTES)))
                .max()
                .orElse(0)
            / MIB;
    int limit = stage.plan.residentMib();
    if (limit > 0) {
      verdict.always(
          "memory <= " + limit + " MiB", residentMib <= limit, "%.0f".formatted(residentMib));
    }
    double hits = history.rise(0, end, Stat.CACHE_HITS);
    verdict.note(
        "work",
        "cleaned %.0f MiB, merged %.0f; cache hits %.0f%%; hedges %.1f%%, third replies %.1f%%"
            .formatted(
                history.rise(0, end, Stat.CLEANED_BYTES) / MIB,
                history.rise(0, end, Stat.MERGED_BYTES) / MIB,
                100 * hits / Math.max(1, hits + history.rise(0, end, Stat.VALUE_READS)),
                100 * stage.perRead(0, end, Count.HEDGES),
                100 * stage.perRead(0, end, Count.THIRD_REPLIES)));
    StringJoiner requests = new StringJoiner(", ");
    for (Count count : Count.values()) {
      double share = 100 * stage.perRead(0, end, count);
      if (share >= 0.05 && count != Count.READS) {
        requests.add("%s %.1f".formatted(count.name().toLowerCase(Locale.ROOT), share));
      }
    }
    verdict.note("the clients' work: for 100 reads", requests.toString());
  }

  /** The whole run in a line, so that {@code grep -E '^(PASS|FAIL)'} sums up a series. */
  private String lastLine(String runName, Summary summary, List<Window> windows) {
    StringJoiner line = new StringJoiner("; ");
    line.add((verdict.held() ? "PASS " : "FAIL ") + runName + ": " + brief(windows));
    line.add(
        "%d ops/s, write p99 %s, CPU %.1f+%.1f"
            .formatted(
                summary.total().goodOperations() / Math.max(1, summary.seconds()),
                Latency.show(summary.all().writeP99Millis()),
                summary.total().serverMicrosPerOperation(),
                summary.total().clientMicrosPerOperation()));
    verdict.marks().forEach(mark -> line.add("%s @%.0f".formatted(mark.label(), mark.second())));
    verdict.findings().stream()
        .filter(finding -> finding.state() == Verdict.State.MISSED)
        .forEach(finding -> line.add(finding.toString()));
    return line.toString();
  }

  /**
   * Read p99/p999 by window, then "!" and the failed requests. A star marks a disturbed window, and
   * a tilde one in which the host withheld half a core. Long runs show only their last windows.
   */
  private static String brief(List<Window> windows) {
    return windows.subList(Math.max(0, windows.size() - 36), windows.size()).stream()
        .map(
            window ->
                Latency.show(window.of(Kind.READ).p99Millis())
                    + "/"
                    + Latency.show(window.of(Kind.READ).p999Millis())
                    + (window.operations() > window.goodOperations()
                        ? "!" + (window.operations() - window.goodOperations())
                        : "")
                    + (window.disturbed() ? "*" : "")
                    + (window.cost().stolenSeconds() > window.seconds() / 2.0 ? "~" : ""))
        .collect(Collectors.joining(" "));
  }

  private List<Panel> panels() throws InterruptedException {
    List<Window> seconds = stage.load.seconds(0, end);
    List<Panel> panels = new ArrayList<>();
    panels.add(
        new Panel(
            "Reads in each second, ms (failures at the top)",
            List.of(
                line("p99", seconds, second -> second.of(Kind.READ).p99Millis()),
                line("p999", seconds, second -> second.of(Kind.READ).p999Millis())),
            List.of(5.0, 20.0)));
    panels.add(
        plain(
            "Thousands of operations a second",
            line("succeeded", seconds, second -> second.goodOperations() / 1e3),
            line(
                "failed",
                seconds,
                second -> (second.operations() - second.goodOperations()) / 1e3)));
    if (stage.isRival()) {
      return panels;
    }
    panels.add(
        plain(
            "Background work, all nodes, MiB/s",
            rate("log cleaned", sample -> sample.sum(Stat.CLEANED_BYTES) / MIB),
            rate("runs merged", sample -> sample.sum(Stat.MERGED_BYTES) / MIB),
            rate("repaired", sample -> sample.sum(Stat.REPAIR_BYTES) / MIB),
            rate("moved", sample -> sample.sum(Stat.MOVE_BYTES) / MIB)));
    panels.add(
        plain(
            "Debt of the worst node",
            new Line(
                "uncleaned MiB",
                history.series(1, end, sample -> sample.max(Stat.DEBT_BYTES) / MIB)),
            new Line("runs", history.series(1, end, sample -> sample.max(Stat.RUNS)))));
    panels.add(
        plain(
            "Extra requests, % of reads",
            share("hedges", Count.HEDGES),
            share("third replies", Count.THIRD_REPLIES),
            share("replacements", Count.REPLACEMENTS),
            share("redirects", Count.REDIRECTS)));
    return panels;
  }

  private static Panel plain(String title, Line... lines) {
    return new Panel(title, List.of(lines), List.of());
  }

  private static Line line(String name, List<Window> seconds, ToDoubleFunction<Window> figure) {
    return new Line(name, seconds.stream().mapToDouble(figure).toArray());
  }

  private Line rate(String name, ToDoubleFunction<Sample> count) throws InterruptedException {
    double[] counts = history.series(0, end, count);
    return new Line(
        name, IntStream.range(0, end).mapToDouble(i -> counts[i + 1] - counts[i]).toArray());
  }

  private Line share(String name, Count count) throws InterruptedException {
    double[] percent = new double[end];
    for (int second = 0; second < end; second++) {
      percent[second] = 100 * stage.perRead(second, second + 1, count);
    }
    return new Line(name, percent);
  }
}
