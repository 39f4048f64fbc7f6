package io.steadytail.sim.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Injects faults at random moments, and undoes each one after a while or when the storm ends.
 *
 * <p>Each seed uses only some kinds of fault. With all of them always on, the cluster would be down
 * too much of the time to get into trouble.
 */
final class Chaos {
  private static final Duration POLL = Duration.ofMillis(10);

  final SimCluster cluster;
  final Dice dice;

  private final List<Runnable> faults = new ArrayList<>();
  private final List<Consumer<SimNode>> blows = new ArrayList<>();
  private final Set<Runnable> undos = new LinkedHashSet<>();
  private final double longestFaultMillis;
  private boolean over;

  Chaos(SimCluster cluster, Dice dice) {
    this.cluster = cluster;
    this.dice = dice;
    longestFaultMillis = dice.pick(List.of(100, 500, 1500));
  }

  /** Offers a kind of fault, which this seed may or may not take up. */
  void offer(Runnable fault) {
    if (dice.oneIn(2)) {
      include(fault);
    }
  }

  void include(Runnable fault) {
    for (int weight = dice.between(1, 3); weight > 0; weight--) {
      faults.add(fault);
    }
  }

  /** Offers a fault that hits one node, and so can also be aimed by {@link #strike}. */
  void offerBlow(Consumer<SimNode> blow) {
    if (dice.oneIn(2)) {
      includeBlow(blow);
    }
  }

  void includeBlow(Consumer<SimNode> blow) {
    blows.add(blow);
    include(() -> blow.accept(anyNode()));
  }

  void strike(SimNode node) {
    if (!over && !blows.isEmpty() && !node.isRetired()) {
      dice.pick(blows).accept(node);
    }
  }

  SimNode anyNode() {
    return dice.pick(cluster.members());
  }

  /** The nodes that hold a key, in a random order. */
  List<SimNode> membersOf(String key) {
    var map = cluster.map();
    List<SimNode> members = new ArrayList<>();
    map.placements()
        .get(map.partitionOf(key.getBytes(UTF_8)))
        .members()
        .forEach(id -> members.add(cluster.withId(id)));
    Collections.shuffle(members, dice.random());
    return members;
  }

  void start() {
    double longestGapMillis = dice.pick(List.of(150, 400, 1000));
    if (!faults.isEmpty()) {
      repeat(longestGapMillis, () -> dice.pick(faults).run());
    }
  }

  /** Runs a task at random moments until the storm ends. */
  void repeat(double longestGapMillis, Runnable task) {
    after(
        dice.millis(5, longestGapMillis),
        () -> {
          task.run();
          repeat(longestGapMillis, task);
        });
  }

  /** Runs a task later, unless the storm has ended. */
  void after(Duration delay, Runnable task) {
    cluster
        .world()
        .schedule(
            delay.toNanos(),
            () -> {
              if (!over) {
                task.run();
              }
            });
  }

  /** Runs a task once the condition holds, unless the storm has ended. */
  void when(BooleanSupplier condition, Runnable task) {
    after(POLL, condition.getAsBoolean() ? task : () -> when(condition, task));
  }

  void undoAtEnd(Runnable undo) {
    undoAfter(Duration.ofDays(1), undo);
  }

  void undoLater(Runnable undo) {
    undoAfter(dice.millis(2, longestFaultMillis), undo);
  }

  void undoAfter(Duration delay, Runnable undo) {
    undos.add(undo);
    after(
        delay,
        () -> {
          undos.remove(undo);
          undo.run();
        });
  }

  void note(String kind, Object detail) {
    cluster.coverage().count("fault: " + kind);
    cluster.history().note("FAULT " + kind + ": " + detail);
  }

  void end() {
    over = true;
    cluster.history().note("the faults end");
    undos.forEach(Runnable::run);
  }
}
