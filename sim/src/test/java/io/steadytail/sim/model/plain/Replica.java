package io.steadytail.sim.model.plain;

import io.steadytail.core.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One holder of the key: its votes, its reservations, and the faults that strike it. */
final class Replica {
  /** Small, so that runs reach the ceiling. */
  private static final int COUNTERS_AHEAD = 2;

  final int id;
  final CatchUp catchUp;
  Disk disk = new Disk();

  /** Counts its processes. */
  int life;

  private final Model model;
  private final Schedule schedule;
  private final int expiryTime;
  private final List<Disk> snapshots = new ArrayList<>();

  /** By writer, the counters that are reserved for the key. */
  private final Map<Long, Long> open = new TreeMap<>();

  /** New writes of any key exceed it. */
  private long passed;

  Replica(int id, Model model) {
    this.id = id;
    this.model = model;
    schedule = model.schedule;
    expiryTime = schedule.below(schedule.horizon);
    disk.bad = id == Phase.NEWCOMER;
    catchUp = new CatchUp(this, model);
  }

  /** Takes in a message that was sent under that phase. Returns false if it is down. */
  boolean hears(Phase phase) {
    if (catchUp.isDown()) {
      return false;
    }
    learn(phase);
    if (disk.copy.expires() && schedule.now() >= expiryTime) {
      if (model.has(Flaw.EXPIRY_SAME_VER)) {
        disk.copy = Copy.tombstone(disk.copy.version());
      } else {
        store(Copy.tombstone(disk.copy.version().expired()));
      }
    }
    return true;
  }

  void learn(Phase phase) {
    if (!phase.isAfter(disk.phase)) {
      return;
    }
    keepSnapshot();
    if (id == Phase.LEAVER && phase == Phase.PROMOTED) {
      int[] starts = disk.starts;
      disk = new Disk();
      disk.starts = starts;
    }
    disk.phase = phase;
    boolean isUnproven =
        id == Phase.NEWCOMER && !model.move.hasPromoted(life) && !model.has(Flaw.READY_ANY_INC);
    if (!catchUp.isWhole() || !isHolder() || isUnproven) {
      catchUp.begin();
    }
  }

  boolean isHolder() {
    return disk.phase == Phase.SWAPPED || disk.phase.members().contains(id);
  }

  boolean isVoter() {
    return switch (id) {
      case Phase.NEWCOMER -> disk.phase == Phase.PROMOTED;
      case Phase.LEAVER ->
          disk.phase == Phase.BEFORE || model.has(Flaw.LEAVER_VOTES) || model.has(Flaw.NO_EPOCH);
      default -> true;
    };
  }

  boolean admits(int era) {
    return era + 1 >= disk.era || model.has(Flaw.NO_ERA);
  }

  int cleanEra() {
    return model.has(Flaw.ERA_ONE_NUMBER) ? disk.era : disk.clean;
  }

  Answer answer() {
    Disk shown = disk.snapshot();
    shown.clean = cleanEra();
    return new Answer(id, shown);
  }

  /** A write's first step: reserves the key's next version, and returns it (R1). */
  Version propose(long writer) {
    long known = Math.max(passed, disk.copy.version().counter());
    known = Math.max(known, model.has(Flaw.NO_FLOOR) ? 0 : disk.floor);
    for (var other : open.entrySet()) {
      if (other.getKey() != writer && !model.has(Flaw.NO_KEY_CHECK)) {
        known = Math.max(known, other.getValue());
      }
    }
    var version = new Version(Math.max(known + 1, open.getOrDefault(writer, 0L)), writer, 0);
    reserve(version);
    return version;
  }

  void reserve(Version version) {
    model.note("%d reserves %s", id, version);
    open.put(version.writer(), version.counter());
    if (version.counter() > disk.ceiling) {
      keepSnapshot();
      disk.ceiling = version.counter() + COUNTERS_AHEAD;
    }
  }

  void release(long writer) {
    Long released = open.remove(writer);
    if (released != null && model.has(Flaw.RELEASE_LOWER)) {
      open.values().removeIf(counter -> counter < released);
    }
  }

  /** A write has one version, so its value ends whatever was reserved for it. */
  void storeFromWriter(Copy copy) {
    passed = Math.max(passed, copy.version().counter());
    open.remove(copy.version().writer());
    store(copy);
  }

  void store(Copy copy) {
    if (!disk.copy.version().isAtLeast(copy.version())) {
      model.note("%d stores %s", id, copy);
      keepSnapshot();
      disk.append();
      disk.copy = copy;
      disk.storedAt = disk.head.length;
    }
    catchUp.onStored();
  }

  /** Stands for the writes and purges of the partition's other keys. */
  void storeAnotherKey() {
    if (catchUp.isWhole()) {
      disk.append();
      passed += schedule.below(2);
      disk.floor += model.has(Fault.PURGE) ? schedule.oneOf(0, 0, 1, 2) : 0;
    }
  }

  /** It may have reserved anything up to the ceiling, in a life that it has forgotten. */
  void resume() {
    passed = Math.max(passed, model.has(Flaw.NO_CEILING) ? 0 : disk.ceiling);
  }

  /** Call it before each change that a rollback may undo. */
  void keepSnapshot() {
    if (model.has(Fault.ROLLBACK)) {
      snapshots.add(disk.snapshot());
    }
  }

  void suffer(Fault fault) {
    model.note("%d suffers %s", id, fault);
    if (fault == Fault.WIPE) {
      keepSnapshot();
      disk = new Disk();
    } else if (fault == Fault.ROLLBACK && !snapshots.isEmpty()) {
      int reach = schedule.oneOf(Math.min(2, snapshots.size()), snapshots.size());
      disk = snapshots.get(snapshots.size() - 1 - schedule.below(reach)).snapshot();
    } else if (fault == Fault.DAMAGE) {
      disk.loseCopy();
      if (!model.has(Flaw.DAMAGE_KEEPS_CURSOR)) {
        disk.forgetCursors();
      }
    }
    open.clear();
    passed = 0;
    catchUp.stop();
    schedule.after(1 + schedule.below(schedule.oneIn(5) ? 200 : 15), this::start);
  }

  private void start() {
    if (!catchUp.isDown()) {
      return;
    }
    life++;
    if (model.has(Flaw.NO_CATCHUP) && !disk.bad) {
      catchUp.finish();
    } else {
      catchUp.begin();
    }
    if (schedule.oneIn(3) || schedule.isCalm()) {
      model.move.tell(this);
    }
  }
}
