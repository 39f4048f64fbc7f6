package io.steadytail.sim.model.plain;

import io.steadytail.core.Version;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Proves that all three hold a tombstone, takes them two eras on, and then drops it (R7). */
final class Purger {
  static final int HOST = 8;

  private static final int PROVING = 0;

  private final Model model;
  private final Map<Integer, Answer> answers = new TreeMap<>();
  private Phase phase = Phase.BEFORE;
  private int round;
  private int eraToEnter = PROVING;
  private int lastEra;
  private Version tombstone = Version.ABSENT;

  Purger(Model model) {
    this.model = model;
  }

  void tick() {
    if (eraToEnter == PROVING || phase != model.move.phase()) {
      phase = model.move.phase();
      beginRound(PROVING);
    }
    if (phase != Phase.SWAPPED) {
      ask();
    }
    if (model.schedule.now() < model.schedule.horizon + 100) {
      model.schedule.after(15 + model.schedule.below(30), this::tick);
    }
  }

  private void beginRound(int era) {
    round++;
    eraToEnter = era;
    answers.clear();
  }

  private void ask() {
    int ofRound = round;
    int era = eraToEnter;
    Phase asked = phase;
    for (int member : phase.members()) {
      if (!answers.containsKey(member)) {
        model.call(
            HOST,
            member,
            phase,
            to -> to.disk.phase == asked ? enter(to, era) : null,
            answer -> hear(ofRound, answer));
      }
    }
  }

  private Answer enter(Replica replica, int era) {
    boolean isWhole = replica.catchUp.isWhole();
    if (era > replica.disk.clean && (isWhole || model.has(Flaw.ENTER_WHILE_BEHIND))) {
      model.note("%d enters era %d", replica.id, era);
      replica.keepSnapshot();
      replica.disk.era = Math.max(replica.disk.era, era);
      replica.disk.clean = era;
    }
    if (isWhole && replica.disk.copy.isTombstone()) {
      model.perhapsStrikeSoon(replica);
    }
    return isWhole ? replica.answer() : null;
  }

  private void hear(int ofRound, Answer answer) {
    if (ofRound != round) {
      return;
    }
    answers.put(answer.from(), answer);
    if (answers.size() < 3) {
      return;
    }
    List<Answer> all = List.copyOf(answers.values());
    boolean combine =
        model.has(Flaw.PROOF_NO_R5)
            || all.stream().noneMatch(one -> all.stream().anyMatch(one::isFencedFrom));
    if (eraToEnter == PROVING) {
      prove(all, combine);
    } else if (!combine || eraToEnter < lastEra) {
      beginRound(combine ? eraToEnter + 1 : eraToEnter);
      ask();
    } else {
      Version proven = tombstone;
      int era = eraToEnter;
      Phase asked = phase;
      asked
          .members()
          .forEach(id -> model.tell(HOST, id, asked, to -> drop(to, asked, proven, era)));
      beginRound(PROVING);
    }
  }

  private void prove(List<Answer> all, boolean combine) {
    Answer oldest = Collections.min(all, Comparator.<Answer, Version>comparing(Answer::version));
    if (combine && oldest.shown().copy.isTombstone()) {
      var eras = all.stream().mapToInt(answer -> answer.shown().era).summaryStatistics();
      tombstone = oldest.version();
      lastEra = eras.getMax() + (model.has(Flaw.SLACK1) ? 1 : 2);
      beginRound(eras.getMin() + 1);
      ask();
    } else {
      beginRound(PROVING);
    }
  }

  private void drop(Replica replica, Phase asked, Version proven, int era) {
    Disk disk = replica.disk;
    if (replica.catchUp.isWhole()
        && disk.phase == asked
        && disk.copy.equals(Copy.tombstone(proven))) {
      model.note("%d purges", replica.id);
      replica.keepSnapshot();
      disk.copy = Copy.ABSENT;
      disk.floor = Math.max(disk.floor, proven.counter());
      disk.purged = Math.max(disk.purged, era);
    }
  }
}
