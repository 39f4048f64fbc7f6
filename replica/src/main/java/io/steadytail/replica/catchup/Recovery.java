package io.steadytail.replica.catchup;

import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.catchup.Decision.Wait;
import io.steadytail.replica.catchup.Situation.Age;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.Participation;
import io.steadytail.replica.peer.Standing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Whose logs give a replica every acknowledged write, and whom it waits for if none do (R4, R6).
 *
 * <p>These rules are pure: they see a {@link Situation} and the peers' answers, by node, and change
 * nothing. {@link #decide} chooses the sources, {@link #steer} says which are still needed, and
 * {@link #areEnough} judges their last answers. A replica votes only after that.
 */
record Recovery(Situation own) {
  /**
   * Whom a catch-up goes on with.
   *
   * @param needed the sources to pull from, or to wait for
   * @param hasTrustee starting over would throw one away, since its seal has ended
   * @param awaitsTrustee its trustees are only silent. A new fence would wait for them as well
   */
  record Course(List<Integer> needed, boolean hasTrustee, boolean awaitsTrustee) {}

  // Choosing the sources.

  /**
   * @param answered those of the holders to fence whose answers name this process
   * @param mayHaveBeenGivenUp the cluster may have gone on without this node, and not yet said so
   */
  Decision decide(Map<Integer, Standing> answered, boolean mayHaveBeenGivenUp) {
    List<Integer> silent =
        own.links().keySet().stream().filter(node -> !answered.containsKey(node)).toList();
    if (silent.isEmpty() && isBetterLeftOut(answered)) {
      return new Decision.MakeRoom();
    }
    Decision pull = own.members().known() ? choosePull(answered, silent) : null;
    if (pull == null) {
      return waitFor(answered, silent);
    }
    if (mayHaveBeenGivenUp) {
      return Wait.forPeers(silent);
    }
    List<Integer> first = whoFenceFirst(answered);
    return pull instanceof Decision.NewTerm && (isOutOfReach(answered) || !first.isEmpty())
        ? Wait.forPeers(first)
        : pull;
  }

  /** Null if these peers are not enough. */
  private @Nullable Decision choosePull(Map<Integer, Standing> answered, List<Integer> silent) {
    boolean allCanFence = silent.isEmpty() && coverEveryWrite(answered);
    List<Integer> sealed = those(answered, node -> isEnoughAlone(node, answered));
    if (!sealed.isEmpty() && (!allCanFence || isOutUnfit(answered))) {
      return new Decision.ThroughSeal(sealed.getFirst());
    }
    if (allCanFence) {
      return new Decision.NewTerm(those(answered, own::isSource), trustees(answered));
    }
    return mayFound(answered, silent) ? new Decision.Found() : null;
  }

  private Decision waitFor(Map<Integer, Standing> answered, List<Integer> silent) {
    List<Integer> lost = lostDisks(answered);
    if (lost.size() >= 2 && !own.accepted().containsAll(lost)) {
      return new Wait(Stage.WAITING_FOR_OPERATOR, lost);
    }
    if (silent.size() == 1 && wouldGoOnWithout(silent.getFirst(), answered)) {
      return new Wait(Stage.WAITING_FOR_PEERS, silent, true);
    }
    List<Integer> awaited = own.members().unheard();
    if (awaited.isEmpty()) {
      awaited = silent.isEmpty() ? showing(answered, peer -> !peer.whole()) : silent;
    }
    return lost.size() >= 2 && silent.isEmpty() && !own.members().canvassed()
        ? new Decision.Canvass(Wait.forPeers(awaited))
        : Wait.forPeers(awaited);
  }

  private boolean wouldGoOnWithout(int member, Map<Integer, Standing> answered) {
    return own.members().known()
        && own.members().unheard().isEmpty()
        && new Recovery(own.without(member)).lostDisks(answered).equals(List.of(member));
  }

  /**
   * A founder has no votes to void and no writes to get back, so it is as good as a whole replica
   * that has missed some. It does without a fence only if another founder would be kept waiting
   * with it.
   */
  private boolean mayFound(Map<Integer, Standing> answered, List<Integer> silent) {
    return own.age() == Age.FOUNDER
        && lostDisks(answered).isEmpty()
        && answered.size() == 1
        && !isLeftOut(answered)
        && silent.stream().allMatch(node -> own.link(node).longSilent());
  }

  private Map<Integer, Long> trustees(Map<Integer, Standing> answered) {
    Map<Integer, Long> lives = new TreeMap<>();
    // Two other disks may both have forgotten a later term, and a newcomer may be about to vote.
    if (own.placement().members().stream().noneMatch(own::isRemoved)
        && lostDisks(answered).size() <= 1
        && own.placement().phase() != Placement.Phase.SWAPPED) {
      answered.forEach(
          (node, peer) -> {
            if (peer.whole() && isSealedAgainstUs(peer)) {
              lives.put(node, peer.presence().life());
            }
          });
    }
    return lives;
  }

  private boolean isSealedAgainstUs(Standing peer) {
    return peer.holdsEveryWrite()
        && peer.fence().out() == own.self()
        && peer.fence().term() == own.reserved();
  }

  // Staying out, where coming back would be safe but would help nobody (R12).

  /** A full replica comes back only if the two that went on without it are in need too. */
  private boolean isBetterLeftOut(Map<Integer, Standing> answered) {
    return !own.well()
        && isLeftOut(answered)
        && answered.values().stream().allMatch(Recovery::needsNoThird)
        && answered.keySet().stream().allMatch(node -> own.link(node).well());
  }

  /** A sealed one that has restarted catches up from its partner, unless it can't call out. */
  private static boolean needsNoThird(Standing peer) {
    return peer.whole() || (peer.sealed() && !peer.presence().mute());
  }

  /**
   * The others would only have to seal it out again, and neither could restart meanwhile. A new
   * process gets one try, since their links to it may just be slow to come back.
   */
  private boolean isOutOfReach(Map<Integer, Standing> answered) {
    return own.age() != Age.NEW
        && isLeftOut(answered)
        && answered.values().stream().noneMatch(peer -> peer.presence().reachesReceiver());
  }

  /**
   * The only lost disk lets restarted members go first. One that has yet to hear from the third
   * would take our reservation for one from before its start, and wait for an operator.
   */
  private List<Integer> whoFenceFirst(Map<Integer, Standing> answered) {
    if (!lostDisks(answered).equals(List.of(own.self()))) {
      return List.of();
    }
    return showing(answered, Recovery::isAboutToFence).stream()
        .filter(node -> own.placement().members().contains(node) && !own.link(node).stepsAside())
        .toList();
  }

  private static boolean isAboutToFence(Standing peer) {
    Participation shown = peer.participation();
    return shown != null
        && shown.last() != null
        && !peer.presence().fenced()
        && !peer.presence().mute();
  }

  private boolean isLeftOut(Map<Integer, Standing> answered) {
    return answered.values().stream().anyMatch(peer -> peer.fence().out() == own.self());
  }

  private boolean isOutUnfit(Map<Integer, Standing> answered) {
    Standing shown = answered.get(own.fence().out());
    return own.link(own.fence().out()).stepsAside() || (shown != null && shown.presence().mute());
  }

  // Pulling from them.

  /**
   * With a trustee at hand, a source that is out of reach is not waited for.
   *
   * @param pulled the last answers of the sources that it has finished with
   * @param lastShown may be old, so it only steers
   */
  Course steer(Plan plan, Map<Integer, Standing> pulled, Map<Integer, Standing> lastShown) {
    List<Integer> yetToPull =
        those(lastShown, node -> !pulled.containsKey(node) && isTrustee(plan, node, lastShown));
    if (hasTrustee(plan, pulled) || yetToPull.stream().anyMatch(this::isReachable)) {
      return new Course(plan.sources().stream().filter(this::isReachable).toList(), true, false);
    }
    return yetToPull.stream().anyMatch(this::mayReturn)
        ? new Course(plan.sources().stream().filter(this::mayReturn).toList(), true, true)
        : new Course(plan.sources(), false, false);
  }

  private boolean isReachable(int node) {
    return own.link(node).reachable();
  }

  private boolean mayReturn(int node) {
    return !own.isRemoved(node);
  }

  /**
   * Whether a value that a source can't give may be left out. A bad disk here may have had it too.
   */
  boolean mayLoseWith(int source) {
    return isAccepted(source) && (!own.bad() || own.isNewcomer() || isAccepted(own.self()));
  }

  /** It must still be heard, unless it is removed: what its disk holds may be all that is left. */
  boolean isAccepted(int node) {
    return own.accepted().contains(node);
  }

  // Judging their answers, all given since the fence.

  /** Whether the plan has held, so that a replica which has pulled from these may vote. */
  boolean areEnough(Plan plan, Map<Integer, Standing> answered) {
    if (hasTrustee(plan, answered)) {
      return true;
    }
    return answered.keySet().containsAll(plan.sources())
        && (plan.throughSeal()
            ? isEnoughAlone(plan.sources().getFirst(), answered)
            : coverEveryWrite(answered));
  }

  /** Whether these peers hold every acknowledged write even without this replica's own disk. */
  boolean areComplete(Plan plan, Map<Integer, Standing> answered) {
    return plan.throughSeal() || areTwoTrusted(answered) || hasTrustee(plan, answered);
  }

  boolean areTwoTrusted(Map<Integer, Standing> answered) {
    return those(answered, node -> worthOf(node, answered) == Worth.TRUSTED).size() >= 2;
  }

  /**
   * Whether a catch-up from these may go on without writes that were acknowledged. It must then
   * take in every other copy, and record the loss, before it votes. Otherwise a good disk leaves
   * that to the rebuilds, but beside a possible snapshot two good disks would make a quorum.
   */
  boolean isAfterLoss(Plan plan, Map<Integer, Standing> answered) {
    boolean hasLostTwo =
        (own.bad()
                || own.placement().members().stream()
                    .anyMatch(node -> mayBeSnapshot(node, answered)))
            && lostDisks(answered).size() >= 2;
    return (hasLostTwo || forcedMark(answered) > 0)
        && !plan.throughSeal()
        && !hasTrustee(plan, answered);
  }

  /**
   * A copy that was adopted by force needs no further word from an operator, but may be old. So it
   * is a loss to go on with two such disks, or one beside a lost one. Returns its mark, or zero.
   */
  long forcedMark(Map<Integer, Standing> answered) {
    List<Integer> lost = lostDisks(answered);
    long highest = 0;
    int unsure = 0;
    for (int member : own.placement().members()) {
      Standing shown = answered.get(member);
      long mark = member == own.self() ? own.forcedMark() : shown == null ? 0 : shown.forcedMark();
      highest = Math.max(highest, mark);
      unsure += mark > 0 || lost.contains(member) ? 1 : 0;
    }
    return unsure >= 2 ? highest : 0;
  }

  /**
   * Whether a chain's entry may be gone although its results were read or copied (S17). One disk
   * and one other member's memory may be all that had it. That member, or the disk's own node, then
   * finds the other's loss as it catches up. A seal has closed the entries of the one it left out.
   */
  boolean mayHaveLostEntries(Plan plan, Map<Integer, Standing> answered) {
    int out = plan.throughSeal() ? own.fence().out() : Member.NONE;
    List<Integer> members = own.placement().members().stream().filter(node -> node != out).toList();
    List<Integer> unsure =
        members.stream()
            .filter(node -> isLost(node, answered) || hasNoProof(node, answered))
            .toList();
    List<Integer> behind = showing(answered, peer -> !peer.whole());
    return !unsure.isEmpty()
        && members.stream()
                .filter(
                    node -> node == own.self() || behind.contains(node) || unsure.contains(node))
                .count()
            >= 2;
  }

  /** Whether it has restarted, and may be a snapshot that nothing shows to be one. */
  private boolean hasNoProof(int member, Map<Integer, Standing> answered) {
    Participation shown = participationOf(member, answered);
    return shown != null && shown.last() != null;
  }

  /** What a node's copy counts for, given those that answered. Silence is nothing against it. */
  Worth worthOf(int node, Map<Integer, Standing> answered) {
    List<Integer> members = own.placement().members();
    return members.contains(node)
        ? Worth.ofMember(isLost(node, answered), mayBeSnapshot(node, answered))
        : Worth.ofOutsider(
            node == own.placement().newcomer(),
            members.stream().filter(member -> isLost(member, answered)).count());
  }

  /** The members whose disks don't count, given those that answered. */
  List<Integer> lostDisks(Map<Integer, Standing> answered) {
    return own.placement().members().stream()
        .filter(node -> worthOf(node, answered) != Worth.TRUSTED)
        .toList();
  }

  private boolean mayBeSnapshot(int member, Map<Integer, Standing> answered) {
    return hasLostItsPartner(member, answered) || hasLostAWitness(member, answered);
  }

  /**
   * Any two members can acknowledge a write. If one is lost, and the other has restarted and not
   * caught up since, nobody may be left to show that it is a snapshot from before such a write.
   * Running on does not make the third a witness, since it may have been cut off.
   *
   * <p>A third that has not answered is waited for, and a lost one needs an operator anyway. One of
   * 0.4.0 would not record the loss, so beside it this rule is off.
   */
  private boolean hasLostAWitness(int member, Map<Integer, Standing> answered) {
    Participation shown = participationOf(member, answered);
    Participation.Vote vote = shown == null ? null : shown.last();
    if (vote == null || answered.values().stream().anyMatch(peer -> peer.participation() == null)) {
      return false;
    }
    List<Integer> others =
        own.placement().members().stream().filter(node -> node != member).toList();
    List<Integer> lost = others.stream().filter(node -> isLost(node, answered)).toList();
    if (lost.size() != 1 || lost.contains(vote.without())) {
      return false;
    }
    Participation ofLost = participationOf(lost.getFirst(), answered);
    Participation ofThird =
        participationOf(others.get(1 - others.indexOf(lost.getFirst())), answered);
    return ofThird != null
        && !ofThird.covers(vote)
        && (ofLost == null || !ofLost.stoppedBefore(vote, ofThird));
  }

  private @Nullable Participation participationOf(int member, Map<Integer, Standing> answered) {
    Standing shown = answered.get(member);
    return member == own.self()
        ? own.participation()
        : shown == null ? null : shown.participation();
  }

  /**
   * While a member is left out, only the two others see the writes. If one of them is lost, nobody
   * can tell whether the other has restarted from an old snapshot, so that one counts as lost too.
   * A replica that is whole in a later term has all of those writes, and settles the doubt.
   */
  private boolean hasLostItsPartner(int member, Map<Integer, Standing> answered) {
    Standing shown = answered.get(member);
    Fence found =
        member == own.self() ? own.unconfirmed() : shown == null ? null : shown.unconfirmed();
    return found != null
        && own.placement().members().stream()
            .anyMatch(node -> node != found.out() && isLost(node, answered))
        && showing(answered, peer -> peer.whole() && peer.fence().term() > found.term()).isEmpty();
  }

  private boolean isLost(int member, Map<Integer, Standing> answered) {
    if (member == own.self()) {
      return own.bad();
    }
    Standing peer = answered.get(member);
    return peer == null ? own.isRemoved(member) : !isGood(peer);
  }

  /** Whether these peers' disks and our own are enough, given that every other one is removed. */
  private boolean coverEveryWrite(Map<Integer, Standing> answered) {
    List<Integer> lost = lostDisks(answered);
    boolean tolerable =
        lost.size() <= 1 || (own.accepted().containsAll(lost) && own.members().canvassed());
    if (!own.isNewcomer()) {
      return tolerable;
    }
    int whole = showing(answered, peer -> peer.whole() && !missedPurge(peer)).size();
    return whole >= 2 || (lost.size() >= 2 && tolerable && whole + lost.size() >= 3);
  }

  /**
   * A peer's seal must be from our own term, with nothing reserved since, or it could be one that
   * ended and came back with an old disk.
   */
  private boolean isEnoughAlone(int node, Map<Integer, Standing> answered) {
    Standing peer = answered.get(node);
    return peer != null
        && peer.sealed()
        && !own.isNewcomer()
        && !missedPurge(peer)
        && !mayBeSnapshot(node, answered)
        && isOfOurTerm(peer)
        && holdsAnyProxy(peer)
        && own.isSource(node)
        && own.isSource(peer.fence().out());
  }

  /**
   * Another process may be a clone, whose original still votes by proxy. Only the third can then
   * end that, by hearing of a new term.
   */
  private boolean holdsAnyProxy(Standing partner) {
    Long holder = own.proxyHolder();
    return holder == null || holder == partner.presence().life();
  }

  private boolean isOfOurTerm(Standing peer) {
    return peer.fence().term() == own.reserved()
        && peer.fence().term() == own.fence().term()
        && peer.fence().out() == own.fence().out();
  }

  private static boolean hasTrustee(Plan plan, Map<Integer, Standing> answered) {
    return showing(answered, peer -> peer.fence().rank() == plan.rank()).stream()
        .anyMatch(node -> isTrustee(plan, node, answered));
  }

  /** As far as its standing shows, which may predate the fence. */
  private static boolean isTrustee(Plan plan, int node, Map<Integer, Standing> standings) {
    Long life = plan.trustees().get(node);
    Standing peer = standings.get(node);
    return life != null && peer != null && isUnchanged(life, peer, plan);
  }

  private static boolean isUnchanged(long life, Standing peer, Plan plan) {
    return peer.presence().life() == life && peer.whole() && peer.fence().rank() <= plan.rank();
  }

  private boolean isGood(Standing peer) {
    return !peer.bad() && !missedPurge(peer);
  }

  private boolean missedPurge(Standing peer) {
    return peer.eras().clean() < own.purged();
  }

  private static List<Integer> those(Map<Integer, Standing> peers, Predicate<Integer> test) {
    return peers.keySet().stream().filter(test).toList();
  }

  private static List<Integer> showing(Map<Integer, Standing> peers, Predicate<Standing> test) {
    return those(peers, node -> test.test(peers.get(node)));
  }
}
