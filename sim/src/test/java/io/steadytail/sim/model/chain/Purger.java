package io.steadytail.sim.model.chain;

import java.util.Arrays;

/**
 * R7. Each replica ends eras by itself, once all three have passed its own. Tombstones that all
 * held go two eras later, in one step, while changes are under way but no plain write is.
 */
final class Purger {
  private final Model model;

  /** For each seat, the era that it has shown under its present fence. */
  private final long[] passed = new long[3];

  /** What every disk held when the proof began, or null. */
  private Item[] marked;

  private long ripeEra;

  /** When that era became stable, or zero. Claims from before then hold the purge back. */
  private long ripeStep;

  long floor;
  long lastStep;
  long lastEra;

  Purger(Model model) {
    this.model = model;
  }

  void onNewFence() {
    Arrays.fill(passed, 0);
  }

  void tick() {
    if (model.dice.leaps && model.isStormy() && model.dice.chance(2)) {
      Replica leaper = model.replicas[model.dice.pick(3)];
      leaper.enter(leaper.era + 10);
    }
    if (!model.dice.purges
        || !model.isStormy()
        || model.upgrade.hasOpenRecord()
        || !model.all(r -> r.whole && r.out < 0 && r.fence == model.latestFence)) {
      return;
    }
    Replica any = model.replicas[model.dice.pick(3)];
    long stable = Arrays.stream(passed).min().orElseThrow();
    Replica peer = model.replicas[any.anyPeer()];
    any.enter(stable >= any.era && marked != null ? any.era + 1 : peer.era);
    long oldest = any.claims.stream().mapToLong(claim -> claim.era).reduce(any.era, Math::min);
    passed[any.seat] =
        Math.max(passed[any.seat], model.flaw == Flaw.PURGE_PASSES_CLAIMS ? any.era : oldest);
    if (!disksAreEqual()) {
      return;
    } else if (marked == null && Arrays.stream(any.disk.items).anyMatch(Purger::isTombstone)) {
      marked = any.disk.items.clone();
      ripeEra = Arrays.stream(model.replicas).mapToLong(r -> r.era).max().orElseThrow() + 2;
    } else if (marked != null && stable >= ripeEra && ripeStep == 0) {
      ripeStep = model.step();
      lastEra = ripeEra;
    } else if (ripeStep != 0 && earlierClaimsAreClosed() && noPlainWriteIsUnderWay()) {
      purge();
    }
  }

  private static boolean isTombstone(Item item) {
    return item.value() == 0 && !item.equals(Item.ABSENT);
  }

  private boolean disksAreEqual() {
    Item[] first = model.replicas[0].disk.items;
    return model.all(r -> r.unsynced.isEmpty() && Arrays.equals(r.disk.items, first));
  }

  private boolean earlierClaimsAreClosed() {
    return model.flaw == Flaw.PURGE_PASSES_CLAIMS
        || model.all(replica -> replica.claims.stream().allMatch(claim -> claim.step > ripeStep));
  }

  private boolean noPlainWriteIsUnderWay() {
    return model.all(replica -> replica.reserved.isEmpty())
        && model.clients.stream().noneMatch(c -> c.op != null && c.op.kind == Op.Kind.SET);
  }

  private void purge() {
    model.note("purge", Arrays.toString(marked));
    floor = Math.max(model.topCounter, floor + 1) + 1;
    model.topCounter = floor;
    lastStep = model.step();
    ripeStep = 0;
    model.ops.forEach(op -> op.lapsed = true);
    model.faults.forgetSnapshots();
    for (Replica replica : model.replicas) {
      for (int key : Keys.in(Keys.OF_USERS)) {
        if (isTombstone(marked[key]) && marked[key].equals(replica.disk.items[key])) {
          replica.disk.items[key] = Item.ABSENT;
          replica.memory.items[key] = Item.ABSENT;
        }
      }
      replica.enter(lastEra);
      replica.ceiling = floor;
      replica.catchUp.forgetMissing();
      replica.home.dropBars();
      Arrays.fill(replica.touched, lastStep); // S2: a ticket from before a purge is stale.
    }
    marked = null;
    // Votes do not combine across a purge.
    model.clients.stream()
        .filter(client -> client.op != null && client.op.kind == Op.Kind.READ)
        .forEach(client -> client.finish(null));
  }
}
