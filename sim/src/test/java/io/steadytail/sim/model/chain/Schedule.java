package io.steadytail.sim.model.chain;

import java.util.EnumSet;
import java.util.Set;
import java.util.SplittableRandom;

/** One seed's dice, and its choice of workload and faults. Chances are in percent. */
final class Schedule {
  enum Fault {
    CUT_ANY,
    CUT_REPLICAS,
    PAUSE,
    CRASH,
    WIPE,
    CRASH_TWO,
    SEAL,
    /** The disk loses an item, or goes back to an earlier state. */
    SPOIL,
    MOVE,
    /** All three stop, and one disk is lost. The operator accepts that. */
    POWER_CUT
  }

  static final long FIRST_WITH_PATCHES = 1L << 40;

  private final SplittableRandom random;

  final Set<Fault> faults = EnumSet.noneOf(Fault.class);
  final long salt;
  int loss;
  int delays;
  int duplicates;
  int syncTime;
  int faultGap;
  int keys;
  int mortal;
  int copies;
  int pause;

  /** The weights of reads, plain writes, lone changes, joint changes, and reads of two keys. */
  int[] mix;

  /** A mask of the kinds of message that are kept from a replica for whole spans of time. */
  int slowKinds;

  int span;
  final int slowDisk;
  int tail;

  /** The chance of a fault right after a replica has taken a step. */
  int strikes;

  /** How long a claim stays open before it is overdue. */
  int linger;

  final int ifAbsent;
  final int flushes;
  final boolean purges;
  final boolean collection;
  final boolean patches;
  final boolean upgrades;
  final boolean wrongClock;
  final boolean losesCopiesOfOneKey;
  final boolean listsFirst;

  /** Whether a power cut spares one replica, and needs no operator, since the restart is proven. */
  final boolean goesOnAfterLoss;

  /** Whether eras leap ahead, as they do when a loss is accepted. */
  final boolean leaps;

  /** When one replica dies for good. */
  final long death;

  Schedule(long seed) {
    random = new SplittableRandom(seed);
    salt = random.nextLong() >>> 8;
    loss = among(0, 0, 3, 15);
    delays = among(0, 0, 5, 15, 30);
    duplicates = among(0, 5);
    syncTime = among(2, 8, 40);
    faultGap = among(20, 100, 400);
    keys = among(1, 2, 2, 2, 3);
    mortal = among(0, 0, 50);
    copies = among(0, 10, 60);
    pause = among(1, 10, 40);
    mix =
        new int[] {among(0, 1, 3), among(0, 1, 3), among(0, 1, 3), among(0, 1, 3), among(0, 0, 2)};
    mix[3] += mix[2] + mix[3] == 0 ? 2 : 0;
    slowKinds = pick(32);
    slowDisk = pick(8);
    span = among(40, 120);
    tail = among(0, 3);
    strikes = among(0, 20, 80);
    linger = among(30, 300);
    for (Fault fault : Fault.values()) {
      if (chance(fault == Fault.POWER_CUT ? 10 : 50)) {
        faults.add(fault);
      }
    }
    if (seed % 2 == 1) {
      quieten();
    }
    losesCopiesOfOneKey = seed % 16 == 15 || chance(40);
    if (seed % 16 == 15) {
      aimAtEntriesThatAreCopiedInPart();
    }
    if (seed % 16 == 7) {
      aimAtPlainWritesAmongJointChanges();
    }
    goesOnAfterLoss = seed % 32 == 19;
    if (goesOnAfterLoss) {
      aimAtResultsThatOutliveTheirEntries();
    }
    purges = seed % 8 != 7 && chance(30);
    if (purges) {
      tail = 3;
      copies = 60;
      mix[1] += 2;
    }
    patches = seed >= FIRST_WITH_PATCHES;
    mortal = patches && seed % 3 > 0 ? 80 : mortal;
    collection = !patches && !purges && chance(40);
    ifAbsent = among(10, 10, 50);
    flushes = among(0, 0, 0, 20);
    upgrades = chance(15);
    wrongClock = chance(10);
    listsFirst = chance(60);
    leaps = chance(20);
    // A failed plain write lapses only with all three replicas, and an upgrade needs them or a
    // seal.
    death = mix[1] == 0 && !upgrades && chance(20) ? 30 + pick(500) : Long.MAX_VALUE;
  }

  /** A quiet network and few kinds of fault give rare orders the time to unfold. */
  private void quieten() {
    loss = 0;
    delays = 0;
    duplicates = 0;
    mortal = 0;
    syncTime = 2;
    keys = 2;
    pause = 10;
    copies = among(0, 30, 60);
    faultGap = among(100, 1000);
    linger = 300;
    mix = new int[] {0, among(0, 0, 4), among(0, 0, 2), 2, 0};
    faults.clear();
    for (int i = pick(3); i > 0; i--) {
      faults.add(Fault.values()[1 + pick(Fault.values().length - 1)]);
    }
  }

  private void aimAtEntriesThatAreCopiedInPart() {
    faults.clear();
    faults.add(Fault.CRASH_TWO);
    faults.add(chance(50) ? Fault.WIPE : Fault.values()[Fault.SEAL.ordinal() + pick(4)]);
    strikes = 60;
    slowKinds = 5;
    span = 120;
    copies = 60;
  }

  private void aimAtResultsThatOutliveTheirEntries() {
    aimAtEntriesThatAreCopiedInPart();
    faults.clear();
    faults.add(Fault.POWER_CUT);
    mix = new int[] {1, among(0, 1), 3, among(0, 2), 0};
  }

  private void aimAtPlainWritesAmongJointChanges() {
    faults.clear();
    mix = new int[] {0, 4, 0, 2, 0};
    copies = 0;
    strikes = 60;
    span = 120;
    if (chance(50)) {
      slowKinds = 0b01001;
    } else {
      slowKinds = among(0b00010, 0b00011, 0b00111);
      faults.add(Fault.CRASH);
    }
  }

  int pick(int bound) {
    return random.nextInt(bound);
  }

  boolean chance(int percent) {
    return pick(100) < percent;
  }

  int among(int... choices) {
    return choices[pick(choices.length)];
  }
}
