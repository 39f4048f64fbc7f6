package io.steadytail.sim.model.chain;

import java.util.ArrayList;
import java.util.List;

/** One link of the chain. It does not change once it is offered. */
final class Entry {
  record Receipt(Op op, long born, long position, List<Long> seen) {}

  record Intent(Ballot ballot, Entry entry) {}

  final long position;
  final long era;
  final Item[] bases;
  final Item[] items;
  final List<Receipt> receipts = new ArrayList<>();

  /** The keys that it reads or stores. */
  int keys;

  /** Those of requests that have several. */
  int joint;

  /** Those whose earlier tickets it makes stale. */
  int written;

  Entry(long position, long era, Item[] bases) {
    this.position = position;
    this.era = era;
    this.bases = bases.clone();
    items = bases.clone();
  }

  @Override
  public String toString() {
    return "entry " + position + " of era " + era + " " + receipts;
  }
}
