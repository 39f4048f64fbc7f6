package io.steadytail.bench.result;

import java.util.List;

/** A run as a whole. It is judged without its disturbed windows, but always shown with them. */
public record Summary(Window total, int seconds, Tail all, Tail undisturbed) {
  public static Summary of(List<Window> windows) {
    return new Summary(
        Window.sum(windows),
        windows.stream().mapToInt(Window::seconds).sum(),
        Tail.of(windows),
        Tail.of(windows.stream().filter(window -> !window.disturbed()).toList()));
  }

  /** Whether so many windows were disturbed that the run proves nothing about time. */
  public boolean tooNoisy() {
    return (all.windows() - undisturbed.windows()) * 10 > all.windows();
  }

  public boolean meetsReadObjective() {
    return undisturbed.windows() > 0 && undisturbed.metReadObjective() == undisturbed.windows();
  }

  public boolean meetsBothObjectives() {
    return meetsReadObjective() && undisturbed.metWriteObjective() == undisturbed.windows();
  }

  /** One line, for a part of a run. */
  public String brief() {
    return all
        + "; "
        + (all.windows() - undisturbed.windows())
        + " disturbed, "
        + total.failedReads()
        + " failed reads";
  }

  private String costs() {
    Cost cost = total.cost();
    return "an operation: packets TCP %.2f UDP %.2f; context switches server %.2f client %.2f; generator %.0f%% busy, its delay p99 %s ms"
        .formatted(
            total.perOperation((double) cost.tcpPackets()),
            total.perOperation((double) cost.udpPackets()),
            total.perOperation((double) cost.serverSwitches()),
            total.perOperation((double) cost.clientSwitches()),
            100 * cost.generatorBusy(),
            Latency.show(total.of(Kind.GENERATOR_DELAY).p99Millis()));
  }

  @Override
  public String toString() {
    String text =
        "%,d ops/s; wrong %d, failed reads %d, writes %d; CPU us/op server %.1f client %.1f\n%s\nall windows: %s"
            .formatted(
                total.goodOperations() / Math.max(1, seconds),
                total.wrongAnswers(),
                total.failedReads(),
                total.of(Kind.WRITE).failed(),
                total.serverMicrosPerOperation(),
                total.clientMicrosPerOperation(),
                costs(),
                all);
    if (undisturbed.windows() == all.windows()) {
      return text + " (none disturbed)";
    }
    return text + "\nundisturbed: " + undisturbed + (tooNoisy() ? " (too noisy to count)" : "");
  }
}
