package io.steadytail.replica.chain;

import io.steadytail.replica.change.Lanes;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.slot.SlotLogs;
import org.agrona.collections.Int2ObjectHashMap;

/** One partition's homes. A slot has one only while there is work for it. */
final class Homes implements SlotLogs.Listener {
  final Partition partition;
  final Habits habits;
  final Lanes lanes;
  final Flushes flushes = new Flushes();

  /** Whether both peers abstained from its last offer, or were silent. */
  boolean lacksASecond;

  private final Int2ObjectHashMap<Home> bySlot = new Int2ObjectHashMap<>();

  Homes(Partition partition, Habits habits, Lanes lanes) {
    this.lanes = lanes;
    this.partition = partition;
    this.habits = habits;
  }

  Home of(int slot) {
    Home home = bySlot.get(slot);
    if (home == null) {
      home = new Home(this, slot);
      bySlot.put(slot, home);
    }
    return home;
  }

  void drop(int slot, Home idle) {
    bySlot.remove((Object) slot, idle);
  }

  void onDecidedBy(int node, int slot) {
    Home home = bySlot.get(slot);
    if (home != null) {
      home.onDecidedBy(node);
    }
  }

  @Override
  public void applied(ChainEntry entry) {
    Home home = bySlot.get(entry.slot());
    if (home != null) {
      home.onApplied(entry);
    }
  }

  @Override
  public void skipped(int slot) {
    Home home = bySlot.get(slot);
    if (home != null) {
      home.onSkipped();
    }
  }
}
