package io.steadytail.replica;

import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.peer.PeerMessage.Moved;
import io.steadytail.replica.peer.Tenure;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The rules by which a replica makes sure that no other set of nodes serves its partition (R11).
 *
 * <p>{@link Succession} keeps to one chain of tenures only while disks remember it. After wipes and
 * rollbacks, former members may take themselves for the present ones, and after an accepted loss
 * any three nodes may.
 *
 * @param answers as for {@link Succession}, none of them with a tenure that this node yields to
 */
record Rivals(
    int self, Tenure own, Placement mapped, Map<Integer, Moved> answers, IntPredicate isRemoved) {

  /** The map's members that may have taken over from this tenure, unknown to this node. */
  List<Integer> strangers() {
    return mapped.epoch() <= own.since()
        ? List.of()
        : mapped.members().stream()
            .filter(node -> !own.placement().holders().contains(node))
            .toList();
  }

  /**
   * Whether the strangers have not taken over. One of them would say so, since each pledged. Of the
   * members that stayed, one may never have heard and another may have been rolled back, so they
   * count only if two are whole: one of any two has pledged to each handover.
   */
  boolean isMapRefuted(boolean whole) {
    long wholeMembers =
        own.placement().members().stream()
            .filter(node -> node == self ? whole && !own.pledged() : isWholeMember(node))
            .count();
    return strangers().isEmpty()
        || wholeMembers >= 2
        || (unheard(strangers()).size() < strangers().size()
            && unheard(mapped.members()).size() <= 1);
  }

  /**
   * Whether an accepted loss may be acted on. A set that serves has two nodes that would object.
   */
  boolean areRuledOut(List<Integer> cluster) {
    return own.isRatified() && unheard(cluster).size() <= 1;
  }

  /**
   * Whether no node in the cluster holds the partition, or could take it for other members. Of two
   * nodes that try at once, the one that asks later sees the other's map or its tenure.
   */
  boolean mayFound(List<Integer> cluster) {
    return !own.isRatified()
        && own.hasMembersOf(mapped)
        && unheard(cluster).isEmpty()
        && answers.entrySet().stream()
            .allMatch(
                answer -> {
                  Tenure theirs = answer.getValue().tenure();
                  return theirs.isRatified()
                      ? !theirs.isHeldBy(answer.getKey())
                      : theirs.hasMembersOf(mapped);
                });
  }

  /** A tenure that supersedes all that former members remember. */
  Tenure founded() {
    Placement held = own.placement();
    int remembered =
        answers.values().stream().mapToInt(answer -> answer.tenure().since()).max().orElse(0);
    int since = Math.max(held.epoch(), remembered + 1);
    return new Tenure(
        new Placement(since, held.members(), held.phase(), held.leaver(), held.newcomer()),
        since,
        false);
  }

  List<Integer> unheard(List<Integer> nodes) {
    return nodes.stream()
        .filter(node -> node != self && !answers.containsKey(node) && !isRemoved.test(node))
        .toList();
  }

  private boolean isWholeMember(int node) {
    Moved answer = answers.get(node);
    return answer != null
        && answer.whole()
        && !answer.tenure().pledged()
        && answer.tenure().hasMembersOf(own.placement());
  }
}
