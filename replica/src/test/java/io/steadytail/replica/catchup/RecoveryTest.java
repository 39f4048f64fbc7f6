package io.steadytail.replica.catchup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.catchup.Situation.Age;
import io.steadytail.replica.catchup.Situation.Link;
import io.steadytail.replica.catchup.Situation.Members;
import io.steadytail.replica.partition.DiskTrust;
import io.steadytail.replica.peer.Acceptance;
import io.steadytail.replica.peer.Cursor;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.Escrow;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.Incarnations;
import io.steadytail.replica.peer.Level;
import io.steadytail.replica.peer.Participation;
import io.steadytail.replica.peer.Presence;
import io.steadytail.replica.peer.Stability;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.peer.Watermarks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Puts {@link Recovery} through every combination of a replica's and its peers' states.
 *
 * <p>It is judged by the argument for quorums, and not by its own rules: any two members may have
 * acknowledged a write, so a replica must end up with the good disk of one of each two.
 */
final class RecoveryTest {
  private static final int A = 1;
  private static final int B = 2;
  private static final int C = 3;
  private static final int D = 4;
  private static final int TERM = 5;
  private static final int PURGED = 3;
  private static final List<Integer> MEMBERS = List.of(A, B, C);
  private static final List<List<Integer>> QUORUMS =
      List.of(List.of(A, B), List.of(A, C), List.of(B, C));
  private static final Placement STABLE = Placement.stable(1, MEMBERS);
  private static final Placement SWAPPED = STABLE.copying(C, D).swapped();
  private static final Link UP = new Link(true, true, false, false);
  private static final Link SILENT = new Link(false, false, false, true);

  private enum Is {
    REMOVED,
    SILENT,
    EMPTY,
    STALE,
    RESTARTED,
    WHOLE
  }

  private enum Seal {
    NONE,
    IN_ESCROW,
    PLAIN
  }

  /** What is true of a peer. */
  private record Peer(Is is, Fence fence, Seal seal) {
    Peer(Is is) {
      this(is, Fence.opening(TERM), Seal.NONE);
    }

    boolean answers() {
      return is != Is.REMOVED && is != Is.SILENT;
    }

    boolean hasGoodDisk() {
      return is == Is.RESTARTED || is == Is.WHOLE;
    }

    @Nullable Fence unconfirmed() {
      return is != Is.WHOLE && fence.excludesSomeone() ? fence : null;
    }

    Standing show(Placement placement, long life) {
      return new Standing(
          placement,
          fence,
          fence.term(),
          new Eras(PURGED, is == Is.STALE ? PURGED - 1 : PURGED, 0, 0, 0, 0),
          Watermarks.FIRST,
          is == Is.EMPTY,
          seal == Seal.PLAIN,
          is == Is.WHOLE,
          is == Is.WHOLE,
          seal == Seal.IN_ESCROW ? new Escrow(D, 1, true) : null,
          Cursor.START,
          Incarnations.NONE,
          new Presence(life, true, true, false, false, 0, Acceptance.NONE, 0, false),
          new Stability(Level.ZERO, Level.ZERO, Stability.COMPLETE),
          unconfirmed(),
          0,
          0,
          participation());
    }

    Participation participation() {
      return new Participation(
          is == Is.RESTARTED ? Participation.Vote.under(fence, fence.out()) : null,
          0,
          seal == Seal.NONE ? 0 : fence.term() + 1);
    }
  }

  /** One combination. Each peer's life is its id. */
  private record Case(Situation own, Map<Integer, Peer> peers, boolean mayHaveBeenGivenUp) {
    Map<Integer, Standing> answers() {
      Map<Integer, Standing> answers = new TreeMap<>();
      peers.forEach(
          (node, peer) -> {
            if (peer.answers()) {
              answers.put(node, peer.show(own.placement(), node));
            }
          });
      return answers;
    }

    Decision decide() {
      return new Recovery(own).decide(answers(), mayHaveBeenGivenUp);
    }

    Peer peer(int node) {
      return peers.getOrDefault(node, new Peer(Is.SILENT));
    }

    boolean hasGoodDisk(int node) {
      return node == own.self() ? !own.bad() : peer(node).hasGoodDisk();
    }

    boolean isUncheckable(int node) {
      return hasLostItsPartner(node)
          || MEMBERS.stream().anyMatch(other -> other != node && mayLackWritesOf(node, other));
    }

    /** Whether it restarted, and may have shared writes with that lost disk alone. */
    private boolean mayLackWritesOf(int node, int lost) {
      int third = A + B + C - node - lost;
      if (!isKnown(lost) || hasGoodDisk(lost) || !hasGoodDisk(third)) {
        return false;
      }
      boolean restarted =
          node == own.self() ? own.participation().last() != null : peer(node).is == Is.RESTARTED;
      Fence last = node == own.self() ? own.fence() : peer(node).fence;
      boolean thirdHasThem =
          peer(third).seal != Seal.NONE && peer(third).fence.term() >= last.term();
      return restarted && last.out() != lost && !thirdHasThem;
    }

    /** Whether it restarted with one member out, and the only other to see its writes is lost. */
    private boolean hasLostItsPartner(int node) {
      Fence found = node == own.self() ? own.unconfirmed() : peer(node).unconfirmed();
      if (found == null) {
        return false;
      }
      int partner = A + B + C - node - found.out();
      boolean isSilent = partner != own.self() && peer(partner).is == Is.SILENT;
      return !hasGoodDisk(partner)
          && !isSilent
          && peers.values().stream()
              .noneMatch(p -> p.is == Is.WHOLE && p.fence.term() > found.term());
    }

    boolean isKnown(int node) {
      return node == own.self() || peer(node).is != Is.SILENT;
    }

    boolean counts(int node) {
      return hasGoodDisk(node) && !isUncheckable(node);
    }

    boolean hearsEveryone() {
      return peers.values().stream().noneMatch(peer -> peer.is == Is.SILENT);
    }

    /** A seal proves something only while no later term may have opened. */
    boolean hasLiveSeal(int node) {
      Peer peer = peer(node);
      return counts(node) && peer.seal != Seal.NONE && peer.fence.term() == own.reserved();
    }

    /** Whether these, with the replica's own disk, hold each write that was not given up. */
    boolean reachesEveryWrite(List<Integer> sources) {
      return sources.stream().anyMatch(this::hasLiveSeal)
          || QUORUMS.stream().allMatch(pair -> meets(pair, sources) || isGivenUp(pair));
    }

    private boolean meets(List<Integer> quorum, List<Integer> sources) {
      return quorum.stream()
          .anyMatch(node -> counts(node) && (node == own.self() || sources.contains(node)));
    }

    private boolean isGivenUp(List<Integer> quorum) {
      return own.accepted().containsAll(quorum) && own.members().canvassed();
    }

    void require(boolean holds, String what) {
      if (!holds) {
        fail(what + ", but it decided " + decide() + " in " + this);
      }
    }
  }

  @Test
  void everyDecisionIsSafeAndEachKindIsReached() {
    Set<Class<?>> reached = new HashSet<>();
    forEveryCase(
        each -> {
          Decision decision = each.decide();
          reached.add(decision.getClass());
          switch (decision) {
            case Decision.ThroughSeal(int source) -> checkSeal(each, source);
            case Decision.NewTerm term -> checkTerm(each, term);
            case Decision.Found _ -> checkFounding(each);
            case Decision.Wait wait -> checkWait(each, wait);
            case Decision.Canvass(Decision.Wait meanwhile) -> checkWait(each, meanwhile);
            case Decision.MakeRoom _ -> each.require(!each.own.well(), "only a full one stays out");
          }
        });
    assertThat(reached).containsExactlyInAnyOrder(Decision.class.getPermittedSubclasses());
  }

  @Test
  void eachCopyIsWorthWhatIsTrueOfIt() {
    Set<Worth> reached = new HashSet<>();
    forEveryCase(
        each -> {
          Recovery rules = new Recovery(each.own);
          Map<Integer, Standing> answers = each.answers();
          List<Integer> heard = MEMBERS.stream().filter(each::isKnown).toList();
          for (int member : heard) {
            Worth worth = rules.worthOf(member, answers);
            reached.add(worth);
            each.require(worth.givesValues(), "no member's values are passed over");
            each.require(
                worth.showsDeletes() == each.hasGoodDisk(member), "good disks show deletes");
            each.require((worth == Worth.TRUSTED) == each.counts(member), "no snapshot is trusted");
          }
          boolean lostTwo = heard.stream().filter(node -> !each.hasGoodDisk(node)).count() >= 2;
          Worth outsider = rules.worthOf(D, answers);
          reached.add(outsider);
          each.require(!outsider.showsDeletes(), "only a member's lack of a key means anything");
          each.require(
              outsider.givesValues() == (lostTwo || each.own.placement().newcomer() == D),
              "a former member is of use only once two disks are really lost");
          each.require(
              rules.areTwoTrusted(answers)
                  == (heard.stream().filter(answers::containsKey).filter(each::counts).count()
                      >= 2),
              "only peers that meet every quorum show that a write has failed");
        });
    assertThat(reached).containsExactlyInAnyOrder(Worth.values());
  }

  @Test
  void anOfferedCopyGivesOnlyValuesAndNoneOnceALossHasGoneOnWithoutIt() {
    for (DiskTrust trust : DiskTrust.values()) {
      assertThat(Worth.ofOffered(trust, true)).isEqualTo(Worth.GIVEN_UP);
      assertThat(Worth.ofOffered(trust, false))
          .isEqualTo(trust == DiskTrust.SET_ASIDE ? Worth.GIVEN_UP : Worth.VALUES_ONLY);
    }
  }

  @Test
  void trusteeStandsInOnlyWhileTheSameProcessIsWholeAndNobodyElseHasStarted() {
    Recovery rules = new Recovery(situation(A, STABLE, Map.of(B, new Peer(Is.SILENT))));
    Fence opened = Fence.opening(TERM + 1);
    Plan plan = new Plan(List.of(B, C), opened.rank(), false, List.of(), Map.of(B, 7L));
    List<String> enough = new ArrayList<>();
    for (Is is : List.of(Is.EMPTY, Is.RESTARTED, Is.WHOLE)) {
      for (Fence fence : List.of(Fence.opening(TERM), opened, Fence.opening(TERM + 2))) {
        for (long life : List.of(7L, 8L)) {
          if (rules.areEnough(plan, Map.of(B, new Peer(is, fence, Seal.NONE).show(STABLE, life)))) {
            enough.add(is + " in term " + fence.term() + " as " + life);
          }
        }
      }
    }
    assertThat(enough).containsExactly("WHOLE in term 6 as 7");
  }

  private static void checkPull(Case each, Plan plan) {
    each.require(!each.mayHaveBeenGivenUp, "a node that may be removed takes no fence");
    each.require(each.own.members().known(), "a replica joins only members that it is sure of");
    each.require(MEMBERS.containsAll(plan.sources()), "only members are pulled from");
    each.require(each.reachesEveryWrite(plan.sources()), "the sources hold every write");
    Recovery rules = new Recovery(each.own);
    each.require(rules.areEnough(plan, each.answers()), "unchanged sources are enough");
    boolean mayUseSnapshot =
        MEMBERS.stream().anyMatch(node -> each.hasGoodDisk(node) && each.isUncheckable(node));
    if (mayUseSnapshot && plan.sources().stream().noneMatch(each::hasLiveSeal)) {
      each.require(rules.isAfterLoss(plan, each.answers()), "a possible snapshot makes a loss");
    }
    for (int source : plan.sources()) {
      checkLossDuringPull(each, plan, source);
    }
  }

  /** The last answers decide, so a disk that is emptied after the fence must not count. */
  private static void checkLossDuringPull(Case before, Plan plan, int emptied) {
    Map<Integer, Peer> peers = new TreeMap<>(before.peers);
    peers.put(emptied, new Peer(Is.EMPTY));
    Case after = new Case(before.own, peers, false);
    boolean hasTwoWhole = peers.values().stream().filter(peer -> peer.is == Is.WHOLE).count() >= 2;
    if (new Recovery(after.own).areEnough(plan, after.answers())) {
      after.require(
          hasTwoWhole || after.reachesEveryWrite(plan.sources()), "the rest hold every write");
    }
  }

  private static void checkSeal(Case each, int source) {
    checkPull(each, new Plan(List.of(source), 0, true, List.of(), Map.of()));
    Peer partner = each.peer(source);
    each.require(each.hasLiveSeal(source), "one source is enough only by its seal");
    each.require(partner.seal == Seal.PLAIN, "a seal in escrow lets nobody in");
    each.require(partner.fence.out() != each.own.self(), "whoever is out needs a new term");
    each.require(MEMBERS.contains(each.own.self()), "a newcomer needs a new term");
  }

  private static void checkTerm(Case each, Decision.NewTerm term) {
    long rank = Fence.opening(each.own.reserved() + 1).rank();
    checkPull(each, new Plan(term.sources(), rank, false, List.of(), term.trustees()));
    each.require(each.hearsEveryone(), "a new term reaches everyone who may vote");
    for (int trustee : term.trustees().keySet()) {
      Peer peer = each.peer(trustee);
      each.require(
          each.hasLiveSeal(trustee) && peer.is == Is.WHOLE && peer.fence.out() == each.own.self(),
          "a trustee has had a part in every write since this replica last voted");
    }
  }

  private static void checkFounding(Case each) {
    each.require(each.own.age() == Age.FOUNDER && !each.own.bad(), "only a founder has no past");
    each.require(!each.mayHaveBeenGivenUp, "a node that may be removed does not vote");
  }

  private static void checkWait(Case each, Decision.Wait wait) {
    if (wait.stage() == Stage.WAITING_FOR_OPERATOR) {
      each.require(
          wait.nodes().size() >= 2 && wait.nodes().stream().noneMatch(each::counts),
          "an operator is asked only about two lost disks");
      each.require(
          wait.nodes().stream()
              .noneMatch(n -> n != each.own.self() && each.peer(n).is == Is.SILENT),
          "a silent node is not a lost one");
    }
    boolean isFree = !each.mayHaveBeenGivenUp && each.own.members().known() && each.hearsEveryone();
    long good = MEMBERS.stream().filter(each::counts).count();
    each.require(
        !isFree || good < 2 || each.own.isNewcomer(), "one lost disk keeps no member waiting");
  }

  private static void forEveryCase(Consumer<Case> check) {
    for (Peer b : statesOf(B)) {
      for (Peer c : statesOf(C)) {
        forEveryOwnState(A, STABLE, Map.of(B, b, C, c), check);
        if (b.seal != Seal.IN_ESCROW && c.seal == Seal.NONE && !c.fence.excludesSomeone()) {
          for (Is third : Is.values()) {
            forEveryOwnState(A, SWAPPED, Map.of(B, b, C, c, D, new Peer(third)), check);
            forEveryOwnState(D, SWAPPED, Map.of(A, new Peer(third), B, b, C, c), check);
          }
        }
      }
    }
  }

  private static List<Peer> statesOf(int node) {
    List<Peer> states = new ArrayList<>(Stream.of(Is.values()).map(Peer::new).toList());
    for (int out : List.of(A, node == B ? C : B)) {
      Fence fence = Fence.opening(TERM).excluding(out);
      states.add(new Peer(Is.STALE, fence, Seal.PLAIN));
      for (Is is : List.of(Is.RESTARTED, Is.WHOLE)) {
        states.add(new Peer(is, Fence.opening(TERM - 1).excluding(out), Seal.PLAIN));
        Stream.of(Seal.values()).forEach(seal -> states.add(new Peer(is, fence, seal)));
      }
    }
    return states;
  }

  /** What only holds a replica back is tried one at a time, to keep the cases near a million. */
  private static void forEveryOwnState(
      int self, Placement placement, Map<Integer, Peer> peers, Consumer<Case> check) {
    Map<Integer, Link> links = situation(self, placement, peers).links();
    for (int out : List.of(Member.NONE, B, C)) {
      for (int reserved : List.of(TERM, TERM + 1)) {
        for (boolean bad : self == D ? List.of(true) : List.of(false, true)) {
          for (Variant v : VARIANTS) {
            Situation own =
                new Situation(
                    self,
                    placement,
                    new Fence(TERM, 0, out),
                    reserved,
                    PURGED,
                    bad,
                    out != Member.NONE && v.age == Age.NEW ? new Fence(TERM, 0, out) : null,
                    0,
                    Participation.NONE.withLast(
                        v.age == Age.NEW
                            ? Participation.Vote.under(Fence.opening(TERM), out)
                            : null),
                    null,
                    bad && v.age == Age.FOUNDER ? Age.NEW : v.age,
                    v.well,
                    new Members(v.known, v.canvassed, List.of()),
                    links,
                    v.accepted);
            check.accept(new Case(own, peers, v.givenUp));
          }
        }
      }
    }
  }

  private record Variant(
      Age age,
      boolean well,
      boolean known,
      boolean givenUp,
      boolean canvassed,
      Set<Integer> accepted) {}

  private static final List<Variant> VARIANTS =
      List.of(
          new Variant(Age.NEW, true, true, false, false, Set.of()),
          new Variant(Age.ESTABLISHED, true, true, false, true, Set.of()),
          new Variant(Age.FOUNDER, true, true, false, false, Set.of()),
          new Variant(Age.NEW, false, true, false, false, Set.of()),
          new Variant(Age.NEW, true, false, false, true, Set.of(A, B, C)),
          new Variant(Age.FOUNDER, true, true, true, true, Set.of(A, B, C)),
          new Variant(Age.NEW, true, true, false, false, Set.of(A, B, C)),
          new Variant(Age.NEW, true, true, false, true, Set.of(B)),
          new Variant(Age.NEW, true, true, false, true, Set.of(A, B)),
          new Variant(Age.NEW, true, true, false, true, Set.of(B, C)),
          new Variant(Age.NEW, true, true, false, true, Set.of(A, B, C)));

  private static Situation situation(int self, Placement placement, Map<Integer, Peer> peers) {
    Map<Integer, Link> links = new TreeMap<>();
    peers.forEach(
        (node, peer) -> {
          if (peer.is != Is.REMOVED) {
            links.put(node, peer.answers() ? UP : SILENT);
          }
        });
    Members sure = new Members(true, false, List.of());
    return new Situation(
        self,
        placement,
        Fence.opening(TERM),
        TERM,
        PURGED,
        true,
        null,
        0,
        Participation.NONE,
        null,
        Age.NEW,
        true,
        sure,
        links,
        Set.of());
  }
}
