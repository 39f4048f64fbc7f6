package io.steadytail.replica.peer;

import io.steadytail.protocol.map.DiskNumber;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The highest incarnation that a replica has seen of each of its partition's holders (R10). */
public record Incarnations(SortedMap<Integer, Incarnation> byNode) {
  public static final Incarnations NONE = new Incarnations(Collections.emptySortedMap());

  public @Nullable Incarnation of(int node) {
    return byNode.get(node);
  }

  public boolean name(int node, long life) {
    Incarnation known = of(node);
    return known != null && known.life() == life;
  }

  /**
   * Whether the sender has bid, and lost. A process that has yet to bid has never voted, so its
   * word is that of a disk, as after any start.
   */
  public boolean supersede(int sender, Standing shown) {
    Incarnation bid = shown.incarnations().of(sender);
    return bid != null && bid.life() == shown.presence().life() && outrank(sender, bid);
  }

  public long diskOf(int node) {
    Incarnation known = of(node);
    return known == null ? DiskNumber.NONE : known.disk();
  }

  public FenceCount fencesOf(int node) {
    Incarnation known = of(node);
    return known == null ? FenceCount.NONE : known.fences();
  }

  /** Ends the node's other processes, and makes each of its other disks an old copy. */
  public Incarnations leavingOnly(int node, long life) {
    Incarnation least = new Incarnation(DiskNumber.FIRST, 0, life, FenceCount.NONE);
    return with(node, byNode.getOrDefault(node, least).succeededBy(life));
  }

  /** Returns these very ones if the bid adds nothing. */
  public Incarnations with(int node, Incarnation bid) {
    Incarnation known = of(node);
    Incarnation merged = known == null ? bid : known.merged(bid);
    if (merged.equals(known)) {
      return this;
    }
    SortedMap<Integer, Incarnation> next = new TreeMap<>(byNode);
    next.put(node, merged);
    return new Incarnations(next);
  }

  public Incarnations inheriting(Incarnations others, List<Integer> holders) {
    Incarnations merged = this;
    for (Map.Entry<Integer, Incarnation> bid : others.byNode.entrySet()) {
      if (holders.contains(bid.getKey())) {
        merged = merged.with(bid.getKey(), bid.getValue());
      }
    }
    return merged;
  }

  public Incarnations withoutFences() {
    SortedMap<Integer, Incarnation> bids = new TreeMap<>(byNode);
    bids.replaceAll((_, bid) -> bid.withFences(FenceCount.NONE));
    return new Incarnations(bids);
  }

  public Incarnations only(List<Integer> holders) {
    return NONE.inheriting(this, holders);
  }

  public boolean outrank(int node, Incarnation bid) {
    Incarnation known = of(node);
    return known != null && known.outranks(bid);
  }
}
