package io.steadytail.bench.scenario;

import io.steadytail.bench.result.Chart.Mark;
import java.util.ArrayList;
import java.util.List;

/** The conditions that a run met and missed, and what happened when. */
public final class Verdict {
  /** How a condition came out. */
  public enum State {
    HELD,
    MISSED,
    /** It depends on time or on the size of the data, and this was the CI form. */
    UNJUDGED,
    /** A figure with no limit. */
    NOTE
  }

  /** One condition, with the figures that decided it. */
  public record Finding(State state, String condition, String figures) {
    @Override
    public String toString() {
      return state + " " + condition + ": " + figures;
    }
  }

  private final Form form;
  private final List<Finding> findings = new ArrayList<>();
  private final List<Mark> marks = new ArrayList<>();

  Verdict(Form form) {
    this.form = form;
  }

  /** A condition that holds at any size and speed. */
  void always(String condition, boolean held, String figures) {
    findings.add(new Finding(held ? State.HELD : State.MISSED, condition, figures));
  }

  /** A condition that needs the real rig. */
  void atScale(String condition, boolean held, String figures) {
    State state = form == Form.CI ? State.UNJUDGED : held ? State.HELD : State.MISSED;
    findings.add(new Finding(state, condition, figures));
  }

  void note(String subject, String figures) {
    findings.add(new Finding(State.NOTE, subject, figures));
  }

  void mark(double second, String label) {
    System.out.printf("%6.0f  -- %s%n", second, label);
    marks.add(new Mark(second, label));
  }

  List<Finding> findings() {
    return findings;
  }

  List<Mark> marks() {
    return marks;
  }

  boolean held() {
    return findings.stream().noneMatch(finding -> finding.state() == State.MISSED);
  }
}
