package io.steadytail.replica;

import io.steadytail.engine.Replication;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.map.Placement.Phase;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.PeerMessage.Moved;
import io.steadytail.replica.peer.Tenure;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * The rules by which a partition's holders, and not the map, decide who its members are (R11).
 *
 * <p>While the members stay the same, any two voters are two of those three, so every higher epoch
 * is safe to follow, whichever map it is from. Only a promotion changes the members. The newcomer
 * pledges itself to it first, and then two old members must. A holder that has pledged follows
 * nothing else, and one that has gone on to another epoch never pledges. So either the newcomer
 * gets a vote or two old members go on without it, and never both.
 *
 * @param mapped the placement in this node's map
 * @param answers by node, all given since this node's own tenure or reserved term last changed. A
 *     member that starts raises that term, which voids what it said before a rollback (R5)
 */
record Succession(
    int self, Tenure own, Placement mapped, Map<Integer, Moved> answers, IntPredicate isRemoved) {

  /** The latest tenure in the answers that this node should take on, or else its own. */
  Tenure latest() {
    Tenure latest = own;
    for (Moved answer : answers.values()) {
      Tenure theirs = answer.tenure();
      if (theirs.supersedes(latest) && mayYieldTo(theirs)) {
        boolean ownIsAhead =
            own.hasMembersOf(theirs.placement())
                && placement().epoch() >= theirs.placement().epoch();
        latest = theirs.at(ownIsAhead ? placement() : theirs.placement());
      }
    }
    return latest;
  }

  /**
   * @param whole whether this replica holds every value
   * @param fenced whether it has fenced since it started. If not, it may forget having gone on
   * @param setAside whether its copy is, so that it never fences
   */
  boolean mayPledge(boolean whole, boolean fenced, boolean setAside) {
    if (placement().phase() != Phase.SWAPPED || !own.isRatified() || own.pledged()) {
      return false;
    }
    if (setAside && isLastToPledge()) {
      return true;
    }
    return self == placement().newcomer()
        ? whole && isPromotedByMap()
        : fenced && placement().holders().stream().anyMatch(this::hasPledged);
  }

  /**
   * Whether one other member is removed, and the third and the newcomer have pledged. Whatever this
   * one has forgotten, nobody can have gone on with it.
   */
  private boolean isLastToPledge() {
    List<Integer> left =
        placement().holders().stream()
            .filter(node -> node != self && !isRemoved.test(node))
            .toList();
    return left.size() == 2
        && left.contains(placement().newcomer())
        && left.stream().allMatch(this::hasPledged);
  }

  /** Whether the map makes this node a member, and the others remember nothing against it. */
  boolean isMemberByMapAlone() {
    return mapped.members().contains(self)
        && allOthers(mapped.members(), answer -> !answer.tenure().isRatified());
  }

  /**
   * Whether the map moves the partition here from members that are all removed. If they had shown
   * this node a higher epoch without it, none is left to dispute the map, and the move must go on.
   */
  boolean isNewcomerByMapAlone() {
    return mapped.newcomer() == self
        && own.hasMembersOf(mapped)
        && mapped.members().stream().allMatch(isRemoved::test);
  }

  boolean isPromotedByMap() {
    return placement().phase() == Phase.SWAPPED
        && mapped.epoch() > placement().epoch()
        && mapped.members().equals(placement().promoted().members());
  }

  /** Those of the old members. */
  long pledges() {
    return placement().members().stream().filter(this::hasPledged).count();
  }

  boolean hasPledged(int node) {
    Moved answer = answers.get(node);
    return node == self
        ? own.pledged()
        : answer != null
            && answer.tenure().pledged()
            && answer.tenure().placement().equals(placement());
  }

  /**
   * Whether two members can no longer pledge. The newcomer is the first to give up. A member that
   * has just started may have forgotten a pledge, so it counts only if the third says that it has
   * not promoted.
   */
  boolean isPledgeVoid() {
    if (!own.pledged() || answers.values().stream().noneMatch(this::hasGoneOn)) {
      return false;
    }
    if (self != placement().newcomer()) {
      return allOthers(placement().holders(), this::hasGoneOn);
    }
    boolean heardAll = allOthers(placement().members(), _ -> true);
    Predicate<Moved> counts = answer -> (heardAll || answer.whole()) && hasGoneOn(answer);
    return placement().members().stream().filter(node -> !allOthers(List.of(node), counts)).count()
        < 2;
  }

  /** Whether a member says that the partition went on after a loss, without this node's copy. */
  boolean wasLeftOutOfLoss(Replication store, int partition, AcceptedLoss known) {
    return answers.values().stream()
        .anyMatch(answer -> answer.loss().leftOut(store, partition, known));
  }

  /**
   * Whether the members themselves say that they hold all that this node's old copy may, unless it
   * {@link #wasLeftOutOfLoss}.
   */
  boolean areMembersWhole() {
    List<Integer> members = placement().members();
    return members.stream().filter(isRemoved::test).count() <= 1
        && allOthers(members, answer -> answer.whole() && sharesMembers(answer));
  }

  /**
   * Whether all three members have good disks, one is whole, and the others lack at most room. Each
   * write that this node acknowledged is then on two of them: on the one that took its place, which
   * had every value at its promotion, and on the other that acknowledged it. A full leaver asks no
   * more, since such a member may be waiting for it in turn.
   */
  boolean doMembersLackOnlyRoom() {
    List<Integer> members = placement().members();
    return members.stream().noneMatch(isRemoved::test)
        && allOthers(members, answer -> (answer.whole() || answer.full()) && sharesMembers(answer))
        && !allOthers(members, answer -> !answer.whole());
  }

  private boolean sharesMembers(Moved answer) {
    return answer.tenure().isRatified() && answer.tenure().hasMembersOf(placement());
  }

  /**
   * Whether the map is wrong, and not this node behind. Of any two members of a later tenure, one
   * would have said so. Hearsay is enough if the members are the map's own: holders follow only
   * higher epochs, so nothing else would bring those whom forks misled to one placement.
   */
  boolean mayDispute() {
    long heard =
        mapped.members().stream()
            .filter(node -> node == self || answers.containsKey(node) || isRemoved.test(node))
            .count();
    return !own.pledged()
        && pledges() == 0
        && (own.hasMembersOf(mapped)
            || (own.isRatified() && placement().members().contains(self) && heard >= 2));
  }

  private Placement placement() {
    return own.placement();
  }

  /** A new holder would lose its place to an answer from a member that is a step behind. */
  private boolean mayYieldTo(Tenure theirs) {
    return own.isRatified()
        || own.hasMembersOf(theirs.placement())
        || theirs.placement().holders().contains(self)
        || !placement().holders().contains(self)
        || !mapped.holders().contains(self);
  }

  private boolean hasGoneOn(Moved answer) {
    Placement theirs = answer.tenure().placement();
    return own.hasMembersOf(theirs)
        && theirs.epoch() >= placement().epoch()
        && !theirs.equals(placement());
  }

  private boolean allOthers(List<Integer> nodes, Predicate<Moved> test) {
    return nodes.stream()
        .filter(node -> node != self && !isRemoved.test(node))
        .map(answers::get)
        .allMatch(answer -> answer != null && test.test(answer));
  }
}
