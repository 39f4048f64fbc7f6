package io.steadytail.sim.model.chain;

import io.steadytail.testkit.order.Action;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One request, as its client saw it. Times count the model's steps. */
final class Op implements Action<Item> {
  /** A flush is a write of this made-up key, and so is every change that has failed. */
  private static final String SLOT = "slot";

  enum Kind {
    READ,
    SET,
    CHANGE,
    /** It writes only if its first key is absent. */
    CHANGE_IF_ABSENT,
    /** The entry by which {@code FLUSHDB} rules out failed changes. Its deletes are plain. */
    FLUSH
  }

  final int id;
  final int client;
  final Kind kind;
  final int keys;
  final int writes;
  final boolean mortal;

  /** Of a plain write. Zero deletes. */
  final long value;

  final long start;
  long end = Long.MAX_VALUE;

  /** What it found at each of its keys, or null unless it has succeeded. */
  List<Long> seen;

  /** What replicas ran it on. The search tries a failed write in no other form. */
  final List<List<Long>> runs = new ArrayList<>();

  boolean lapsed;

  /** S17: the count of losses at the home that first ran it, which gave it its birth. */
  int lossesAtBirth = -1;

  Op(int id, int client, Kind kind, int keys, int writes, boolean mortal, long value, long start) {
    this.id = id;
    this.client = client;
    this.kind = kind;
    this.keys = keys;
    this.writes = writes;
    this.mortal = mortal;
    this.value = value;
    this.start = start;
  }

  int key() {
    return Integer.numberOfTrailingZeros(keys);
  }

  boolean goesThroughTheChain() {
    return kind != Kind.READ && kind != Kind.SET;
  }

  boolean hasEnded() {
    return end != Long.MAX_VALUE;
  }

  int written(List<Long> found) {
    return kind == Kind.CHANGE_IF_ABSENT && found.getFirst() != 0 ? 0 : writes;
  }

  /** It depends on all that was read, so a lost update or a second application shows. */
  long result(int key, List<Long> found) {
    long hash = Keys.mix((long) id * Keys.ALL + key + 77);
    for (long each : found) {
      hash = Keys.mix(hash ^ each);
    }
    return kind == Kind.SET ? value : hash % 999_999_937 + 1000;
  }

  @Override
  public List<String> keys() {
    List<String> names = new ArrayList<>();
    Arrays.stream(Keys.in(keys)).forEach(key -> names.add("key " + key));
    if (kind == Kind.FLUSH || (goesThroughTheChain() && !succeeded())) {
      names.add(SLOT);
    }
    return names;
  }

  @Override
  public long start() {
    return start;
  }

  @Override
  public long end() {
    return end;
  }

  @Override
  public boolean succeeded() {
    return seen != null;
  }

  @Override
  public List<Item> run(List<Item> held) {
    int[] own = Keys.in(keys);
    List<Long> found =
        held.stream().limit(kind == Kind.SET ? 0 : own.length).map(Item::value).toList();
    if (succeeded() ? !found.equals(seen) : !runs.contains(found)) {
      return null;
    }
    List<Item> after = new ArrayList<>(held);
    for (int i = 0; i < own.length; i++) {
      if (Keys.has(written(found), own[i])) {
        after.set(i, new Item(Version.ABSENT, result(own[i], found), mortal, 0));
      }
    }
    return after;
  }

  @Override
  public boolean onlyLooked() {
    return succeeded() && written(seen) == 0;
  }

  @Override
  public boolean writes(String key, boolean changed) {
    return key.equals(SLOT) || Keys.has(writes, key.charAt(key.length() - 1) - '0');
  }

  @Override
  public String toString() {
    return "op " + id + " " + kind + " " + Arrays.toString(Keys.in(keys));
  }
}
