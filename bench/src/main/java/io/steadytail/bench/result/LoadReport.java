package io.steadytail.bench.result;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a generator writes as JSON. The seconds hold everything, and the rest is derived from them.
 *
 * @param startUnixSeconds when second zero began
 * @param counters the client library's own
 */
public record LoadReport(
    long startUnixSeconds,
    Summary summary,
    Map<String, Long> counters,
    List<Window> windows,
    List<Window> seconds) {
  public static LoadReport of(long start, Map<String, Long> counters, List<Window> seconds) {
    List<Window> windows = Window.group(seconds);
    return new LoadReport(start, Summary.of(windows), counters, windows, seconds);
  }

  public static LoadReport read(Path file) {
    return JsonMapper.shared().readValue(file, LoadReport.class);
  }

  /** Adds up the histograms of generators that ran side by side. */
  public static LoadReport merge(List<LoadReport> reports) {
    long start = reports.getFirst().startUnixSeconds();
    Map<String, Long> counters = new TreeMap<>();
    for (LoadReport report : reports) {
      if (report.startUnixSeconds() != start) {
        throw new IllegalArgumentException("the runs began at different times: use --start-at");
      }
      report.counters().forEach((name, count) -> counters.merge(name, count, Long::sum));
    }
    Map<Integer, List<Window>> bySecond =
        reports.stream()
            .flatMap(report -> report.seconds().stream())
            .collect(Collectors.groupingBy(Window::start, TreeMap::new, Collectors.toList()));
    return of(start, counters, bySecond.values().stream().map(Window::sum).toList());
  }

  public void write(Path file) {
    JsonMapper.shared().writeValue(file, this);
  }
}
