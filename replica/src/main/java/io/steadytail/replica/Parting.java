package io.steadytail.replica;

import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.peer.Acceptance;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.PeerMessage.Moved;
import io.steadytail.replica.peer.Tenure;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which side goes on, when two histories of a partition meet (R11). They part when it goes on from
 * older folders, or from none, and meet when a disk that was given up comes back.
 *
 * <p>Each side has counted on by itself, so no number orders them. The side that serves wins. If
 * neither does, one needs both more good disks and the later loss by the clocks. Otherwise both
 * wait until an operator takes one away.
 *
 * @param loss the last that this node knows of
 * @param hasParted whether another loss is from another history
 */
record Parting(Tenure own, AcceptedLoss loss, Copy copy, Predicate<AcceptedLoss> hasParted) {
  /** What this node has to lose. */
  enum Copy {
    WHOLE,
    GOOD,
    BAD,
    /** It has no items, or has set them aside already. */
    NONE
  }

  /**
   * What an answer counts for in the rules on members. Null for a holder from another history, who
   * is as good as silent. A bystander's memory of one counts for nothing.
   */
  @Nullable Moved heed(int node, Moved answer, Placement mapped) {
    if (!isApart(answer)) {
      return answer;
    }
    return holds(node, answer)
        ? null
        : Moved.byHearsay(answer.partition(), answer.call(), mapped, Acceptance.NONE);
  }

  /** The answers of the holders from another history, by node. */
  Map<Integer, Moved> opponents(Map<Integer, Moved> answers) {
    Map<Integer, Moved> apart = new TreeMap<>(answers);
    apart
        .entrySet()
        .removeIf(each -> !holds(each.getKey(), each.getValue()) || !isApart(each.getValue()));
    return apart;
  }

  boolean givesWay(Map<Integer, Moved> answers) {
    Collection<Moved> against = opponents(answers).values();
    List<Moved> allies =
        answers.entrySet().stream()
            .filter(answer -> holds(answer.getKey(), answer.getValue()))
            .map(Map.Entry::getValue)
            .filter(answer -> !isApart(answer) && answer.loss().mark() >= loss.mark())
            .toList();
    List<Moved> later =
        against.stream()
            .filter(answer -> AcceptedLoss.BY_SEEMING_AGE.compare(answer.loss(), loss) > 0)
            .toList();
    if (copy == Copy.WHOLE || allies.stream().anyMatch(Moved::whole)) {
      // Two that serve are a quorum, so the cluster has been split in two.
      return later.stream().filter(Moved::whole).count() >= 2;
    }
    long goodHere = countGood(allies) + (copy == Copy.GOOD ? 1 : 0);
    return against.stream().anyMatch(Moved::whole)
        || countGood(later) > goodHere
        || (copy == Copy.NONE && goodHere == 0 && !against.isEmpty());
  }

  private static long countGood(List<Moved> answers) {
    return answers.stream().filter(answer -> !answer.bad()).count();
  }

  /** They have also parted if one has changed the members, and the other has had a loss instead. */
  private boolean isApart(Moved answer) {
    long mark = answer.loss().mark();
    return hasParted.test(answer.loss())
        || (mark > loss.mark() && hasLeft(own, answer.tenure()))
        || (mark < loss.mark() && hasLeft(answer.tenure(), own));
  }

  /** Members that are in the middle of a handover may hear of it and of a loss in either order. */
  private static boolean hasLeft(Tenure later, Tenure earlier) {
    Placement from = earlier.placement();
    return earlier.isRatified()
        && later.supersedes(earlier)
        && !later.hasMembersOf(from)
        && !(from.phase() == Placement.Phase.SWAPPED && later.hasMembersOf(from.promoted()));
  }

  private static boolean holds(int node, Moved answer) {
    return answer.tenure().isHeldBy(node);
  }
}
