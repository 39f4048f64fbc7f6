package io.steadytail.bench.result;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** The worst figures of any of some windows, and how many of them met each objective. */
public record Tail(
    int windows,
    int metReadObjective,
    int metWriteObjective,
    double readP99Millis,
    double readP999Millis,
    double lookupP99Millis,
    double writeP99Millis) {
  public static Tail of(List<Window> windows) {
    return new Tail(
        windows.size(),
        count(windows, Window::meetsReadObjective),
        count(windows, Window::meetsWriteObjective),
        worst(windows, window -> window.of(Kind.READ).p99Millis()),
        worst(windows, window -> window.of(Kind.READ).p999Millis()),
        worst(windows, window -> window.of(Kind.LOOKUP).p99Millis()),
        worst(windows, window -> window.of(Kind.WRITE).p99Millis()));
  }

  private static int count(List<Window> windows, Predicate<Window> test) {
    return (int) windows.stream().filter(test).count();
  }

  private static double worst(List<Window> windows, ToDoubleFunction<Window> figure) {
    return windows.stream().mapToDouble(figure).max().orElse(0);
  }

  @Override
  public String toString() {
    return "reads met %d/%d, worst p99 %s p999 %s%s; writes met %d, p99 %s"
        .formatted(
            metReadObjective,
            windows,
            Latency.show(readP99Millis),
            Latency.show(readP999Millis),
            lookupP99Millis > 0 ? " lookup p99 " + Latency.show(lookupP99Millis) : "",
            metWriteObjective,
            Latency.show(writeP99Millis));
  }
}
