package io.steadytail.replica.partition;

import io.steadytail.replica.peer.Acceptance;
import io.steadytail.replica.peer.Standing;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The disks that an operator has let a partition go on without (R11).
 *
 * <p>Invariant: a running node counts only for as long as the process that was named. Nothing is
 * saved, so the word can't pass to a disk that was emptied, damaged or put back at a later start. A
 * removed node has no later disk, so any holder may pass that word on.
 */
public final class AcceptedDisks {
  private final Partition partition;

  /** Those whose last answers said that they were named. */
  private final Set<Integer> namedPeers = new TreeSet<>();

  /**
   * The processes that were catching up beside this one, by node, and those that were named then.
   */
  private final Map<Integer, Long> lives = new TreeMap<>();

  private final Set<Integer> namedLives = new TreeSet<>();

  private Acceptance held = Acceptance.NONE;

  AcceptedDisks(Partition partition) {
    this.partition = partition;
  }

  /** For its standings. */
  public Acceptance held() {
    return held;
  }

  public Set<Integer> nodes() {
    Set<Integer> nodes = new TreeSet<>(namedPeers);
    nodes.addAll(namedLives);
    nodes.removeIf(partition.shard.peers()::isRemoved);
    nodes.addAll(held.removed());
    if (held.ownDisk()) {
      nodes.add(partition.shard.self());
    }
    return nodes;
  }

  /** Takes an order, which adds to those before it. A map may have forgotten an earlier loss. */
  public void accept(Acceptance order, Set<Integer> named) {
    // One of them may miss the order.
    named.stream().filter(lives::containsKey).forEach(namedLives::add);
    long mark = Math.max(order.mark(), partition.state.watermarks().loss().mark() + 1);
    held =
        new Acceptance(
            Math.max(mark, held.mark()),
            held.ownDisk() || order.ownDisk(),
            removedWith(order),
            order.keepers());
  }

  /** For a replica that has given up a damaged value on an order, and so must catch up again. */
  public void acceptOwnDisk() {
    held = held.withOwnDisk(true);
  }

  /** Takes an order that it was not there to hear, but for the part that names a running node. */
  public void inherit(Acceptance order) {
    if (order.mark() > 0 && (!partition.isWhole() || namesAMember(order))) {
      Acceptance later = order.mark() > held.mark() ? order : held;
      held = new Acceptance(later.mark(), held.ownDisk(), removedWith(order), later.keepers());
    }
  }

  /** A whole replica has stopped voting, and what it loses from here on is a new loss. */
  public void endForOwnDisk() {
    if (held.ownDisk()) {
      held = held.withOwnDisk(false);
    }
  }

  /**
   * Ends what no catch-up needs any more.
   *
   * @param lastShown by holder
   */
  public void tick(Map<Integer, Standing> lastShown) {
    if (held.mark() > 0
        && partition.isWhole()
        && partition.isIntact()
        && partition.sources().stream().allMatch(node -> isBack(node, lastShown))) {
      held = namesAMember(held) ? held.withOwnDisk(false) : Acceptance.NONE;
    }
  }

  /** Hears each answer before its caller does. */
  void learn(int from, Standing peer) {
    Acceptance shown = peer.presence().acceptance();
    if (shown.ownDisk()) {
      namedPeers.add(from);
    } else if (!namedPeers.isEmpty()) {
      namedPeers.remove(from);
    }
    inherit(shown);
    if (!partition.isWhole() && !peer.whole()) {
      Long before = lives.put(from, peer.presence().life());
      if (before == null || before != peer.presence().life()) {
        namedLives.remove(from);
      }
    } else if (!lives.isEmpty()) {
      lives.remove(from);
      namedLives.remove(from);
    }
  }

  private boolean isBack(int node, Map<Integer, Standing> lastShown) {
    Standing shown = lastShown.get(node);
    return partition.shard.peers().isRemoved(node) || (shown != null && shown.whole());
  }

  private boolean namesAMember(Acceptance order) {
    return order.removed().stream().anyMatch(partition.state.placement().members()::contains);
  }

  private List<Integer> removedWith(Acceptance order) {
    return Stream.concat(held.removed().stream(), order.removed().stream()).distinct().toList();
  }
}
