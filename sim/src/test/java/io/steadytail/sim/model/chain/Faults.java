package io.steadytail.sim.model.chain;

import io.steadytail.sim.model.chain.Schedule.Fault;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** What goes wrong, within what the guarantees cover. */
final class Faults {
  private final Model model;

  /** Each seat's disk at some earlier time since the last purge. */
  private final Contents[] snapshots = new Contents[3];

  private boolean hasCutPower;

  Faults(Model model) {
    this.model = model;
  }

  void begin() {
    model.after(
        1 + model.dice.pick(model.dice.faultGap),
        () -> {
          if (model.isStormy()) {
            inject(model.dice.pick(3), false);
            begin();
          }
        });
  }

  /** Some faults are aimed at a replica that has just taken a step. */
  void strike(int seat) {
    if (model.dice.chance(model.dice.strikes)) {
      model.after(model.dice.pick(model.dice.among(3, 20)), () -> inject(seat, true));
    }
  }

  void forgetSnapshots() {
    Arrays.fill(snapshots, null);
  }

  void tick() {
    Schedule dice = model.dice;
    int seat = dice.pick(3);
    if (dice.chance(2) && model.replicas[seat].whole) {
      snapshots[seat] = model.replicas[seat].disk.copy();
    }
    if (dice.chance(10)) {
      lapse();
    }
    if (!model.isStormy()) {
      return;
    } else if (model.now >= dice.death && othersAreWhole(seat, true) && model.leaver == null) {
      kill(seat);
    } else if (model.clients.stream().noneMatch(Client::hasMoreToWrite) && dice.chance(10)) {
      model.calm = model.now;
    }
  }

  /** Ends the faults, and leaves a rebuilt disk with one peer to close its claims with. */
  void perhapsKillAPeerOf(Replica rebuilt) {
    if (model.dice.death < Long.MAX_VALUE
        && model.isStormy()
        && model.leaver == null
        && othersAreWhole(rebuilt.seat, false)) {
      kill(rebuilt.anyPeer());
    }
  }

  private void kill(int seat) {
    crash(seat).pausedUntil = 2 * Model.END;
    model.calm = model.now;
  }

  private boolean othersAreWhole(int seat, boolean mayBeOut) {
    return model.all(
        other ->
            other.seat == seat
                || (other.whole
                    && other.fence == model.latestFence
                    && (other.out < 0 || (mayBeOut && other.out == seat))));
  }

  private void inject(int seat, boolean aimed) {
    Schedule dice = model.dice;
    List<Fault> choices =
        aimed && dice.salt % 4 < 2 ? List.copyOf(dice.faults) : List.of(Fault.values());
    Fault fault = choices.isEmpty() ? null : choices.get(dice.pick(choices.size()));
    Replica target = model.replicas[seat];
    if (!model.isStormy()
        || !dice.faults.contains(fault)
        || (target.rebuilding && dice.chance(80))) {
      return;
    }
    int next = (seat + 1) % 3;
    int last = (seat + 2) % 3;
    long until = model.now + dice.pick(dice.among(20, 80, 300));
    // The guarantees cover a lost disk only while the other two stay up until all is whole again.
    boolean noLoss = model.all(replica -> !replica.rebuilding || replica.isNewcomer());
    boolean mayLose = othersAreWhole(seat, false) && model.leaver == null;
    switch (fault) {
      case CUT_ANY -> model.cuts[dice.pick(8)][dice.pick(8)] = until;
      case CUT_REPLICAS -> {
        model.cuts[seat][target.anyPeer()] = until;
        model.cuts[seat][target.anyPeer()] = until;
      }
      case PAUSE -> target.pausedUntil = Math.max(target.pausedUntil, until);
      case CRASH -> when(noLoss || target.rebuilding, () -> crash(seat));
      case CRASH_TWO -> when(noLoss, () -> crashSome(seat, next, last));
      case WIPE -> when(mayLose, () -> loseDisk(seat, new Contents()));
      case SPOIL -> when(mayLose, () -> spoil(seat));
      case SEAL -> when(mayLose && !target.catchUp.isFencing(), () -> sealOut(target, until));
      case MOVE -> when(mayLose && target.whole && target.out < 0, () -> move(target));
      case POWER_CUT ->
          when(aimed && !hasCutPower && mayLose && target.whole, () -> cutPower(seat, next, last));
    }
  }

  private static void when(boolean allowed, Runnable fault) {
    if (allowed) {
      fault.run();
    }
  }

  private void crashSome(int seat, int next, int last) {
    crash(next);
    crash(last);
    if (model.dice.chance(30)) {
      crash(seat);
    }
    if (model.leaver != null && model.dice.chance(50)) {
      model.leaver = successor(model.leaver);
      model.leaver.up = true;
    }
  }

  private Replica crash(int seat) {
    model.note("crash", seat);
    model.replicas[seat] = successor(model.replicas[seat]);
    return model.replicas[seat];
  }

  private Replica successor(Replica dead) {
    Replica next = new Replica(model, dead.seat);
    dead.sync(model.dice.pick(dead.unsynced.size() + 1));
    dead.up = false;
    next.rebuilding = dead.rebuilding;
    install(dead.disk.copy(), next);
    next.fence = dead.fence;
    next.era = dead.era;
    next.losses = dead.losses;
    next.pausedUntil = model.now + model.dice.among(1, 5, 30, 200);
    if (dead.out >= 0) {
      // A seal is saved, and so are the reservations that it strands.
      next.out = dead.out;
      next.sealed = dead.sealed;
      next.reserved.addAll(dead.reserved);
    }
    return next;
  }

  /** A known-bad disk forgets its position, since it may lack items from before that. */
  private void install(Contents disk, Replica replica) {
    if (replica.rebuilding && model.flaw != Flaw.BAD_DISK_KEEPS_POSITION) {
      disk.position = 0;
      disk.last = null;
      disk.lastBorn = 0;
    }
    disk.receipts.clear();
    disk.ahead = 0;
    disk.forgotten = disk.lastBorn;
    replica.disk = disk;
    replica.memory = disk.copy();
  }

  private void loseDisk(int seat, Contents left) {
    model.note("lose disk", seat);
    Replica next = crash(seat);
    next.rebuilding = true;
    next.out = -1;
    next.sealed = false;
    next.reserved.clear();
    install(left, next);
    model.upgrade.dropRecord(seat);
    snapshots[seat] = null;
  }

  private void spoil(int seat) {
    Contents left = model.replicas[seat].disk.copy();
    if (snapshots[seat] != null && model.dice.chance(50)) {
      left = snapshots[seat];
    } else {
      int key = model.dice.pick(model.dice.keys);
      left.items[key] = model.patches.damaged(left.items[key]);
      left.bundles.clear();
    }
    loseDisk(seat, left);
  }

  private void sealOut(Replica target, long until) {
    model.note("seal out", target.seat);
    model.replicas[(target.seat + 1) % 3].catchUp.takeFence(++model.latestFence, target.seat);
    if (model.dice.chance(70)) {
      target.pausedUntil = Math.max(target.pausedUntil, until + 100);
    }
  }

  /** R6: only the two that stay vote, until the newcomer has fenced and pulled from all three. */
  private void move(Replica leaver) {
    model.note("move", leaver.seat);
    Replica newcomer = new Replica(model, leaver.seat);
    newcomer.rebuilding = true;
    newcomer.pausedUntil = model.now + model.dice.among(1, 5, 30);
    model.leaver = leaver;
    model.replicas[leaver.seat] = newcomer;
    model.upgrade.dropRecord(leaver.seat);
    snapshots[leaver.seat] = null;
  }

  /** Requests under way end in doubt, since their receipts may have been on the lost disk. */
  private void cutPower(int seat, int next, int last) {
    hasCutPower = true;
    if (model.dice.goesOnAfterLoss) {
      crash(model.dice.among(next, last));
      loseDisk(seat, new Contents());
      model.saved.clear();
      return;
    }
    crash(next);
    crash(last);
    loseDisk(seat, new Contents());
    model.saved.clear();
    model.clients.stream().filter(client -> client.op != null).forEach(c -> c.finish(null));
  }

  /** A failed plain write lapses, in one step. The product has its own protocol for this. */
  private void lapse() {
    if (!model.all(
        replica ->
            replica.votes()
                && replica.fence == model.latestFence
                && IntStream.range(0, Keys.ALL).noneMatch(key -> replica.isFrozen(key, 0)))) {
      return;
    }
    List<Replica> replicas = List.of(model.replicas);
    List<Op> reserved =
        replicas.stream()
            .flatMap(replica -> replica.reserved.stream())
            .map(each -> model.ops.get((int) each.version().writer() - 1))
            .filter(Op::hasEnded)
            .toList();
    for (Op op : reserved) {
      op.lapsed = true;
      replicas.forEach(Replica::syncAll);
      Contents newest =
          replicas.stream()
              .map(replica -> replica.disk)
              .max(Comparator.comparing(disk -> disk.items[op.key()].version()))
              .orElseThrow();
      replicas.forEach(replica -> replica.copy(op.key(), newest, 0));
      replicas.forEach(replica -> replica.release(op));
    }
  }
}
