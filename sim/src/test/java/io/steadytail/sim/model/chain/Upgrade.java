package io.steadytail.sim.model.chain;

import java.util.List;

/**
 * The switch from the old rounds. A change of key 1 has failed, and left an open record on one or
 * two replicas. No more requests of the old kind are taken.
 */
final class Upgrade {
  private static final int KEY = 1;

  private final Model model;
  private Item proposed;

  /** The seats that hold the open record. */
  private int open;

  Upgrade(Model model) {
    this.model = model;
  }

  void begin() {
    if (model.dice.upgrades) {
      List<Long> absent = List.of(0L);
      Op failed = new Op(0, 2, Op.Kind.CHANGE, 1 << KEY, 1 << KEY, false, 0, model.step());
      failed.runs.add(absent);
      failed.end = model.step();
      model.ops.add(failed);
      proposed = new Item(Version.ABSENT.next(), failed.result(KEY, absent), false, 0);
      open = 1 + model.dice.pick(6);
    }
  }

  /** C10: a tombstone stays while its key has a record. */
  boolean hasOpenRecord() {
    return open != 0;
  }

  void dropRecord(int seat) {
    open &= ~(1 << seat);
  }

  /** A slot's first entry is the switch, so neither its home nor its second has an open record. */
  boolean allows(Replica replica) {
    return replica.memory.position > 0 || !Keys.has(open, replica.seat);
  }

  void tick() {
    Replica self = model.replicas[model.dice.pick(3)];
    Replica peer = model.replicas[self.anyPeer()];
    if (self.memory.position > 0 && model.flaw != Flaw.CLOSE_LATE_RECORD) {
      dropRecord(self.seat);
    } else if (Keys.has(open, self.seat)
        && takesOldRounds(self)
        && takesOldRounds(peer)
        && self.fence == peer.fence
        && model.dice.chance(model.isStormy() ? 2 : 50)) {
      close(self, peer);
    }
  }

  private boolean takesOldRounds(Replica replica) {
    boolean hasBegun =
        replica.memory.position > 0
            || !replica.claims.isEmpty()
            || replica.catchUp.hasListedAhead();
    return replica.votes()
        && replica.pausedUntil <= model.now
        && (!hasBegun || model.flaw == Flaw.CLOSE_LATE_RECORD);
  }

  /** An empty round of the old kind, in one step. */
  private void close(Replica self, Replica peer) {
    model.note("close record", self.seat);
    for (Replica replica : List.of(self, peer)) {
      replica.put(KEY, proposed);
      replica.syncAll();
      dropRecord(replica.seat);
    }
  }
}
