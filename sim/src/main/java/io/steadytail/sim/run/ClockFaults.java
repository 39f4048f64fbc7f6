package io.steadytail.sim.run;

import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Wall clocks that jump: always the same one, one after another, or any number at once. And
 * monotonic clocks that stand still.
 */
final class ClockFaults {
  private static final double LARGEST_ERROR_MILLIS = (double) Duration.ofDays(30).toMillis();

  private final Chaos chaos;
  private final Dice dice;
  private final Workload workload;
  private @Nullable SimNode lastWrong;

  private ClockFaults(Chaos chaos, Workload workload) {
    this.chaos = chaos;
    this.dice = chaos.dice;
    this.workload = workload;
  }

  /** Two wrong clocks excuse any expiry, so the check bites harder when only one is at a time. */
  static void offer(Chaos chaos, Workload workload) {
    ClockFaults faults = new ClockFaults(chaos, workload);
    SimNode unreliable = chaos.anyNode();
    chaos.offer(
        chaos.dice.<Runnable>pick(
            List.of(
                () -> faults.jump(unreliable), faults::jumpAny, faults::passOn, faults::passOn)));
    chaos.offer(faults::jumpAClient);
    chaos.offer(faults::suspend);
  }

  /** Ahead or behind, by anything from less than a write takes to a month. */
  static long anyErrorMillis(Dice dice) {
    return dice.spread(1, LARGEST_ERROR_MILLIS) * dice.pick(List.of(-1, 1));
  }

  /** No promise rests on a client's clock, so this excuses nothing and is never undone. */
  private void jumpAClient() {
    SimClient client = dice.pick(workload.clients());
    long errorMillis = anyErrorMillis(dice);
    chaos.note("client's clock jump", client + " to an error of " + errorMillis + " ms");
    client.loop().setClockErrorMillis(errorMillis);
  }

  /**
   * Machines that share a host sleep together. Their wall clocks go on, so this excuses nothing.
   */
  private void suspend() {
    List<SimNode> nodes = chaos.cluster.members().stream().filter(_ -> !dice.oneIn(4)).toList();
    boolean bootClockCounts = dice.oneIn(2);
    chaos.note("suspension", nodes);
    nodes.forEach(node -> node.suspend(bootClockCounts));
    chaos.undoAfter(dice.millis(2, 3000), () -> nodes.forEach(SimNode::resume));
  }

  private void jumpAny() {
    if (!dice.oneIn(3)) {
      jump(chaos.anyNode());
      return;
    }
    // Versions follow the clocks while those move on, which would hide the rules that need none.
    long errorMillis = -errorSizeMillis();
    chaos.note("every clock set back", "to an error of " + errorMillis + " ms");
    for (SimNode node : chaos.cluster.members()) {
      node.setClockErrorMillis(errorMillis);
      chaos.undoAfter(dice.millis(500, 5000), () -> node.setClockErrorMillis(0));
    }
  }

  private long errorSizeMillis() {
    return dice.spread(10, LARGEST_ERROR_MILLIS);
  }

  /** One clock is put right, perhaps where nobody sees it, and at once another goes wrong. */
  private void passOn() {
    if (lastWrong != null) {
      if (dice.oneIn(2)) {
        chaos.strike(lastWrong);
      }
      chaos.note("clock put right as another goes wrong", lastWrong);
      lastWrong.setClockErrorMillis(0);
    }
    lastWrong = chaos.anyNode();
    jump(lastWrong);
  }

  private void jump(SimNode node) {
    long errorMillis = errorSizeMillis() * dice.pick(List.of(-1, 1));
    chaos.note("clock jump", node + " to an error of " + errorMillis + " ms");
    node.setClockErrorMillis(errorMillis);
    dice.pick(workload.clients()).loop().setClockErrorMillis(-errorMillis);
    chaos.undoAfter(dice.millis(50, 5000), () -> node.setClockErrorMillis(0));
  }
}
