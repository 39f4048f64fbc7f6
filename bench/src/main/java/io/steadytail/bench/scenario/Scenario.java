package io.steadytail.bench.scenario;

import io.steadytail.bench.load.Workload;
import io.steadytail.bench.rig.RigOptions;
import java.io.IOException;

/** A script of events, played against a warm cluster under load. */
public interface Scenario {
  default Plan plan(Form form) {
    return Plan.slice(form, 0);
  }

  /** Changes the rig, before it starts. */
  default void prepare(RigOptions rig) throws IOException, InterruptedException {}

  /** Changes the traffic from the standard mix. */
  default void shape(Workload workload) {}

  /** Starts at second zero. The run ends when it returns. */
  void play(Stage stage) throws IOException, InterruptedException;
}
