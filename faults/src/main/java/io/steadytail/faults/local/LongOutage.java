package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Load;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One node stays away while a key is hot, so that the other two seal and one of them can settle a
 * read. Then one of those restarts or loses its disk. At most one disk is lost.
 */
final class LongOutage {
  private static final int SEALING_MILLIS = 10_000;

  /** What happens to a survivor. */
  private enum Blow {
    KILL,
    STOP,
    WIPE,
    ROLLBACK_TO_BEFORE,
    /** The copy says that it is sealed, but lacks later writes. */
    ROLLBACK_TO_DURING
  }

  private final LocalCluster cluster;
  private final Operator operator;
  private final Recorder recorder;
  private final Outages outages;
  private final Random random;
  private final Deck<Blow> blows;

  LongOutage(Outages outages) {
    this.outages = outages;
    cluster = outages.cluster();
    operator = outages.operator();
    blows = new Deck<>(List.of(Blow.values()), outages.random());
    recorder = outages.recorder();
    random = outages.random();
  }

  void run(Load load, boolean cuts) throws IOException, InterruptedException {
    var going = new AtomicBoolean(true);
    Thread crowd =
        Thread.startVirtualThread(() -> load.bursts().crowd(going::get, Duration.ofMillis(20)));
    try {
      run(outages.shuffled(), blows.draw(), cuts);
    } finally {
      going.set(false);
      crowd.join();
    }
  }

  private void run(List<Server> nodes, Blow blow, boolean cuts)
      throws IOException, InterruptedException {
    Server away = nodes.getFirst();
    Server victim = nodes.get(1);
    Server other = nodes.get(2);
    if (blow == Blow.ROLLBACK_TO_BEFORE) {
      victim.copy(victim.folder(), victim.file("sealed"));
      // The copy froze it, maybe for long enough to be sealed out. That would be a second outage.
      operator.awaitHealed();
    }
    recorder.note(Note.Kind.FAULT, "AWAY " + away + ", then " + blow + " " + victim);
    operator.stop(List.of(away), random.nextBoolean());
    cluster.unpublish(away);
    Thread.sleep(SEALING_MILLIS);
    operator.awaitQuiet(away + " went away");
    if (blow == Blow.ROLLBACK_TO_DURING) {
      victim.copy(victim.folder(), victim.file("sealed"));
    }
    outages.stutter(List.of(victim, other));

    // If both stop together, the other can't have noticed what the victim had.
    List<Server> stopped = random.nextBoolean() ? List.of(victim) : List.of(victim, other);
    operator.stop(stopped, blow != Blow.STOP);
    recorder.note(Note.Kind.INFO, blow + " " + victim + " with " + stopped + " stopped");
    List<Server> down = new ArrayList<>(stopped);
    if (blow == Blow.KILL || blow == Blow.STOP) {
      operator.start(stopped);
      operator.awaitServing("a sealed pair restarted");
      outages.stutter(List.of(victim, other));
      if (cuts) {
        outages.cut();
      }
      down.clear();
    } else {
      Folders.delete(victim.folder());
      operator.noteLostDisk(victim);
      if (blow != Blow.WIPE) {
        Folders.replace(victim.folder(), victim.file("sealed"));
      }
    }

    // In any order: the worst is the two that lack writes, without the one that has them.
    down.add(away);
    Collections.shuffle(down, random);
    for (Server node : down) {
      recorder.note(Note.Kind.INFO, "starting " + node);
      cluster.start(node);
      Thread.sleep(node == down.getLast() ? 3_000 : 8_000);
    }
    outages.stutter(nodes.subList(0, 3));
    if (down.contains(other)) {
      acceptLoss(victim, other);
    }
  }

  /**
   * No disk is left that could tell the one with all writes from a snapshot, so the guarantees ask
   * for the operator. They also say that no write is lost, which the record must still show.
   */
  private void acceptLoss(Server victim, Server other) throws IOException, InterruptedException {
    operator.awaitProblem(" restarted, and the only disk", () -> {});
    operator.acceptLoss("--force " + victim + " " + other);
  }
}
