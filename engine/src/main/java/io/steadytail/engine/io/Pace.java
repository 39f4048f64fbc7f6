package io.steadytail.engine.io;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import java.util.function.BiConsumer;

/**
 * How a job takes its steps.
 *
 * @param work what the disk is told that they are for
 * @param gate runs each step when its turn comes
 */
public record Pace(Work work, BiConsumer<Cost, Runnable> gate) {
  public static Pace atOnce(Work work) {
    return new Pace(work, (_, step) -> step.run());
  }

  public void step(Cost cost, Runnable step) {
    gate.accept(cost, step);
  }
}
