package io.steadytail.cluster.admin;

import static io.steadytail.cluster.admin.ClusterStatus.Problem.BY_ITSELF;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.cluster.wire.Control.Report;
import io.steadytail.core.pace.Debt;
import io.steadytail.protocol.map.Member;
import java.util.ArrayList;
import java.util.List;

/** Which of a node's background work is later than it may be. */
record Arrears(List<Problem> problems, List<Problem> warnings) {
  private static final String RESTART_NOTHING =
      "restart no other node meanwhile, or their keys will wait for the silent one";

  static Arrears of(Member node, Report report) {
    List<Problem> problems = new ArrayList<>();
    List<Problem> warnings = new ArrayList<>();
    for (Debt debt : requireNonNullElse(report.overdue(), List.<Debt>of())) {
      // The others also leap past their bounds after a mass delete, and are paid in due course.
      (debt.kind().growsOnlyByWrites() ? problems : warnings).add(describe(node, debt));
    }
    int unsealed = requireNonNullElse(report.unsealed(), 0);
    if (unsealed > 0) {
      String what = node.name() + " has yet to go on without a silent node";
      warnings.add(new Problem(what, unsealed, null, RESTART_NOTHING));
    }
    return new Arrears(problems, warnings);
  }

  private static Problem describe(Member node, Debt debt) {
    String work =
        switch (debt.kind()) {
          case REPAIR -> "comparing its copies with its peers'";
          case EXPIRY -> "removing expired values";
          case PURGE -> "forgetting deleted keys";
          case CLEANING -> "cleaning its log";
          case IMAGES -> "merging its index files";
        };
    String what =
        "%s is behind with %s, by %d %s"
            .formatted(node.name(), work, debt.size(), debt.kind().unit());
    Long millis = debt.ageNanos() > 0 ? NANOSECONDS.toMillis(debt.ageNanos()) : null;
    return new Problem(what, 0, millis, BY_ITSELF);
  }
}
