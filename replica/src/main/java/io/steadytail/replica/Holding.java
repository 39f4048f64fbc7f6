package io.steadytail.replica;

import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Invariant;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.partition.Doubt;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Acceptance;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.Fitness;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.replica.peer.PeerMessage.Moved;
import io.steadytail.replica.peer.Tenure;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * This node's part in a partition that it holds or once held: a replica, a copy that is kept until
 * the members are whole without it, or only the memory of who they are. Whenever that differs from
 * the map, it asks the other holders, and acts on their answers by the rules of {@link Succession}.
 *
 * <p>Invariant: the members change only on the word of holders, and no copy is dropped without it.
 */
final class Holding {
  /** The shard's list of replicas. */
  interface Register {
    Replica open(int partition, PartitionState state);

    void close(Replica replica);

    /** The partition needs ticks, until it is settled again. */
    void watch(int partition);

    /** Every node that is not removed. */
    List<Integer> cluster();
  }

  private final int id;
  private final ShardContext shard;
  private final Register register;
  private final InquiryPace pace;
  private PartitionState state;
  private @Nullable Replica replica;
  private boolean keepsCopy;
  private Placement mapped;
  private long changedAtNanos;
  private int changes;
  private boolean disputed;

  /** The last node to show other members, until it has been asked. */
  private int stranger = Member.NONE;

  /** The holders from another history, as of the last inquiry. */
  private Map<Integer, Moved> opponents = Map.of();

  private long opposedAtNanos;

  private Map<Integer, Moved> lastAnswers = Map.of();
  private int savesInFlight;
  private boolean aboutToAsk;
  private boolean asksWhenAnswered;
  private boolean hasNews;

  Holding(int id, PartitionState state, Placement mapped, ShardContext shard, Register register) {
    this.id = id;
    this.state = state;
    this.mapped = mapped;
    this.shard = shard;
    this.register = register;
    pace = new InquiryPace(shard.loop(), 2 * shard.settings().retryInterval().toNanos());
    noteChange();
    if (namesSelf(state.placement())) {
      open();
    } else {
      state.markDamaged();
      keepsCopy = Holdings.hasItems(shard.store(), id);
    }
  }

  /** The map may be past a handover that still needs its old members, emptied ones too. */
  static boolean mayBeCurrent(Placement shown, Placement mapped, int self) {
    return shown.epoch() >= mapped.epoch() || shown.members().contains(self);
  }

  Tenure tenure() {
    return state.tenure();
  }

  /** Takes the map's placement as a proposal. */
  void onMap(Placement next) {
    mapped = next;
    noteChange();
    if (replica != null && isMisled()) {
      become(Tenure.hearsay(next));
    } else {
      offer(next);
    }
    doubtMembers();
    if (!isSettled()) {
      ask();
    }
  }

  /** Takes a placement that a peer shows as a proposal. */
  void onShown(int from, Placement shown) {
    // Or two nodes that a wrong map misled would mislead each other for ever.
    boolean knowsBetter = tenure().isRatified() && !tenure().hasMembersOf(shown);
    if (replica != null
        && isMisled()
        && namesSelf(shown)
        && shown.members().equals(mapped.members())) {
      // The map's members may need this node, and a mere rumour of others can never be acted on.
      become(Tenure.hearsay(shown));
    } else if (replica != null || (mayBeCurrent(shown, mapped, shard.self()) && !knowsBetter)) {
      offer(shown);
    }
    if (!tenure().hasMembersOf(shown) && (replica != null || namesSelf(shown))) {
      stranger = from;
      register.watch(id);
    }
  }

  /** If not, nothing else that the peer shows may be heeded, and an inquiry follows. */
  boolean sharesHistoryWith(int from, AcceptedLoss shown) {
    if (!state.watermarks().loss().hasPartedFrom(shown, shard.store().replication())) {
      return true;
    }
    state.doubt().ofHistory = true;
    stranger = from == Member.NONE ? stranger : from;
    register.watch(id);
    return false;
  }

  /** Another holder has pledged, changed the members or found another history here. */
  void onNews(int from) {
    if (replica != null || keepsCopy) {
      stranger = from;
      ask();
    }
  }

  void tick() {
    if (!isSettled() && pace.hasRested()) {
      // They may have no other cause to ask this node.
      hasNews |= !opponents.isEmpty();
      ask();
    }
  }

  /** The state must be saved. A node that has only hearsay passes on none but its own map's. */
  Moved answer(long call, Acceptance order) {
    Tenure told = isMisled() ? Tenure.hearsay(mapped) : tenure();
    return new Moved(
        id,
        call,
        told,
        replica != null && replica.catchUp.isDone(),
        replica != null && replica.catchUp.isFullButGood(),
        state.isBad(),
        state.watermarks().loss(),
        order);
  }

  PartitionState state() {
    return state;
  }

  /** On an operator's word. If the node is a holder, it starts empty. */
  void discardIfSetAside() {
    if (state.isSetAside()) {
      // The drop is logged first, so no crash leaves the items without their mark.
      shard.store().replication().drop(id);
      keepsCopy = false;
      state.markDiscarded();
      save();
      if (replica != null) {
        replica.startOver();
        // It is empty since the last order, whose loss a peer may only now be about to record.
        long mark = replica.partition.accepted.held().mark();
        shard.store().whenDurable(() -> shard.store().replication().raiseLossMark(id, mark));
      }
    }
  }

  void whenSaved(Runnable task) {
    if (replica != null) {
      replica.partition.saveIfChanged();
    }
    if (savesInFlight > 0 || (replica != null && replica.partition.isSaving())) {
      shard.store().whenDurable(() -> whenSaved(task));
    } else {
      task.run();
    }
  }

  void save() {
    if (replica != null) {
      replica.partition.save();
    } else {
      savesInFlight++;
      shard.store().replication().putState(id, state.encode());
      shard.store().whenDurable(() -> savesInFlight--);
    }
  }

  @Nullable Dispute dispute() {
    return disputed ? new Dispute(id, mapped, state.placement()) : null;
  }

  /** What it waits for that no replica reports. */
  ShardStatus.@Nullable Behind describe() {
    if (state.isSetAside()) {
      return waits(Stage.SET_ASIDE, List.of());
    }
    if (keepsCopy) {
      return waits(Stage.MOVING, List.of());
    }
    if (waitsForAnotherHistory()) {
      return waits(Stage.PARTED, List.copyOf(opponents.keySet()));
    }
    if (!state.isPledged()) {
      return null;
    }
    List<Integer> lost = state.placement().members().stream().filter(this::isRemoved).toList();
    return lost.size() >= 2 && !lost.stream().allMatch(this::isGivenUp)
        ? waits(Stage.WAITING_FOR_OPERATOR, lost)
        : null;
  }

  /** One side nearly always gives way at once. Release 0.5.0 could not read the stage. */
  private boolean waitsForAnotherHistory() {
    return !opponents.isEmpty()
        && replica != null
        && !replica.catchUp.hasFenced()
        && shard.now() - opposedAtNanos >= shard.settings().sealAfter().toNanos()
        && shard.peers().clusterVersion() >= ClusterVersion.RELEASE_0_6;
  }

  private ShardStatus.Behind waits(Stage stage, List<Integer> nodes) {
    long millis = (shard.now() - changedAtNanos) / 1_000_000;
    long keys = shard.store().size(id).values();
    return new ShardStatus.Behind(
        id, stage, nodes, false, 0, millis, state.isBad(), state.isOnlyCopied(), keys);
  }

  boolean isSettled() {
    return stranger == Member.NONE
        && !state.isSetAside()
        && !state.doubt().ofHistory
        && !state.doubt().wantsCanvass()
        && (replica == null
            ? !keepsCopy && !namesSelf(mapped)
            : tenure().isRatified() && !state.isPledged() && state.placement().equals(mapped));
  }

  /** Whether it has only hearsay for its members, and its own map names others. */
  private boolean isMisled() {
    return !tenure().isRatified() && !tenure().hasMembersOf(mapped);
  }

  private void offer(Placement next) {
    Tenure own = tenure();
    if (replica != null) {
      if (own.hasMembersOf(next) && next.epoch() > own.placement().epoch() && !own.pledged()) {
        become(own.at(next));
      }
    } else if (own.isRatified() && next.members().contains(shard.self())) {
      // It has left, and may be the only one to know. Only a later tenure makes it a member again.
      return;
    } else if (namesSelf(next) && next.epoch() >= own.since()) {
      become(own.hasMembersOf(next) ? own.at(next) : Tenure.hearsay(next));
    } else if (next.epoch() > own.placement().epoch() && own.hasMembersOf(next)) {
      state.place(next);
    } else if (!own.isRatified() && next.equals(mapped)) {
      state.place(next);
    }
  }

  /** All that happens while an inquiry waits shares the next one. Only one stranger is kept. */
  private void ask() {
    boolean isKnown = stranger == Member.NONE || involved().contains(stranger);
    asksWhenAnswered = pace.isWaiting() && isKnown && !aboutToAsk;
    if (!aboutToAsk && !asksWhenAnswered) {
      aboutToAsk = true;
      shard.loop().execute(() -> whenSaved(this::askNow));
    }
  }

  private Set<Integer> involved() {
    Set<Integer> nodes = new TreeSet<>(state.placement().holders());
    nodes.addAll(mapped.members());
    return nodes;
  }

  private void askNow() {
    Set<Integer> nodes = involved();
    if (stranger != Member.NONE) {
      nodes.add(stranger);
    }
    opponents.values().forEach(other -> nodes.addAll(other.tenure().placement().holders()));
    Set<Integer> involved = Set.copyOf(nodes);
    if (state.doubt().wantsCanvass() || hasNobodyToPassOnAnOrder()) {
      nodes.addAll(register.cluster());
    }
    nodes.remove(shard.self());
    boolean news = hasNews;
    aboutToAsk = false;
    hasNews = false;
    stranger = Member.NONE;
    Tenure asking = tenure();
    int reserved = state.reserved();
    int changesBefore = changes;
    Map<Integer, Moved> answers = new TreeMap<>();
    Map<Integer, Moved> all = new TreeMap<>();
    state.doubt().unheard = rivals(lastAnswers).unheard(List.copyOf(nodes));
    lastAnswers = all;
    int inquiry = pace.begin();
    Map<Integer, Moved> heard = new TreeMap<>();
    Set<Integer> awaited = new TreeSet<>();
    for (int node : nodes) {
      Peer peer = shard.peers().of(node, id);
      if (peer != null) {
        pace.onCall();
        awaited.add(node);
        peer.call(
            call -> new PeerMessage.Inquire(shard.self(), id, call, news),
            shard.settings().retryInterval().toNanos(),
            answer -> {
              pace.onEnd(inquiry, answer != null);
              Moved moved = null;
              if (answer instanceof Moved said) {
                heard.put(node, said);
                moved = parting().heed(node, said, mapped);
              }
              if (moved != null
                  && tenure().equals(asking)
                  && changes == changesBefore
                  && state.reserved() == reserved) {
                all.put(node, moved);
                if (replica != null && moved.order().removed().containsAll(members())) {
                  replica.partition.accepted.inherit(moved.order());
                }
                // What a bystander remembers may be older than the members that have forgotten.
                if (involved.contains(node)
                    || asking.isRatified()
                    || moved.tenure().isHeldBy(node)) {
                  answers.put(node, moved);
                }
                act(succession(answers), rivals(all));
              }
              if (awaited.remove(node) && awaited.isEmpty()) {
                settleHistory(heard);
              }
              if (asksWhenAnswered) {
                ask();
              }
            });
      }
    }
    act(succession(answers), rivals(all));
  }

  private void settleHistory(Map<Integer, Moved> answers) {
    Parting rules = parting();
    if (opponents.isEmpty()) {
      opposedAtNanos = shard.now();
    }
    opponents = rules.opponents(answers);
    state.doubt().ofHistory = !opponents.isEmpty();
    if (state.doubt().ofHistory) {
      register.watch(id);
      if (rules.givesWay(answers)) {
        giveWay();
      }
    }
  }

  /**
   * Keeps the items aside and forgets the rest, since any of its numbers may be above those of the
   * history that goes on: tenures, terms, eras, bids and gates.
   */
  private void giveWay() {
    boolean hasItems = mayHaveItems();
    if (replica != null) {
      register.close(replica);
      replica = null;
    }
    noteChange();
    opponents = Map.of();
    state = new PartitionState(mapped, true);
    if (hasItems) {
      state.setAside();
    }
    shard.store().replication().forgetLossMark(id);
    keepsCopy = hasItems && !namesSelf(mapped);
    if (namesSelf(mapped)) {
      open();
    }
    save();
    ask();
  }

  private boolean mayHaveItems() {
    return replica == null
        ? Holdings.hasItems(shard.store(), id)
        : replica.hasItems() || replica.partition.ingest.hasCopied();
  }

  private void act(Succession rules, Rivals rivals) {
    Tenure own = tenure();
    Tenure latest = rules.latest();
    if (latest.equals(own) && replica != null) {
      settleDoubts(rivals, replica.catchUp.isDone());
    }
    if (!latest.equals(own)) {
      succeed(latest);
    } else if (replica == null) {
      if (keepsCopy && !state.isSetAside() && isLeftOut(rules)) {
        state.setAside();
        save();
      } else if (keepsCopy && !state.isSetAside() && rules.areMembersWhole()) {
        dropCopy();
      } else if (keepsCopy && !state.isSetAside() && isFull() && rules.doMembersLackOnlyRoom()) {
        dropCopy();
      } else if (mapped.epoch() >= own.since() && rules.isMemberByMapAlone()) {
        become(Tenure.hearsay(mapped));
      } else if (rules.isNewcomerByMapAlone()) {
        offer(mapped);
      }
    } else if (state.doubt().wantsCanvass() && rivals.mayFound(register.cluster())) {
      succeed(rivals.founded());
    } else if (isPromotionDecided(rules)) {
      succeed(own.promoted());
    } else if (rules.mayPledge(
        replica.catchUp.isDone(), replica.catchUp.hasFenced(), state.isSetAside())) {
      become(own.withPledge(true));
      tellOthers();
    } else {
      if (rules.isPledgeVoid()) {
        become(own.withPledge(false));
        offer(mapped);
      }
      rules.answers().values().forEach(answer -> offer(answer.tenure().placement()));
      disputed |=
          tenure().equals(own)
              && !own.placement().equals(mapped)
              && shard.now() - changedAtNanos >= shard.settings().sealAfter().toNanos()
              && !state.doubt().ofMembers
              && rules.mayDispute();
    }
  }

  /** A node that joined after an order can then hear of it only from bystanders. */
  private boolean hasNobodyToPassOnAnOrder() {
    return replica != null
        && members().stream().allMatch(this::isRemoved)
        && !members().stream().allMatch(this::isGivenUp);
  }

  private List<Integer> members() {
    return state.placement().members();
  }

  private boolean isFull() {
    return shard.peers().ownFitness() == Fitness.FULL;
  }

  private boolean isLeftOut(Succession rules) {
    return rules.wasLeftOutOfLoss(shard.store().replication(), id, state.watermarks().loss())
        && Holdings.hasItems(shard.store(), id);
  }

  private void settleDoubts(Rivals rivals, boolean whole) {
    Doubt doubt = state.doubt();
    doubt.ofMembers &= !rivals.isMapRefuted(whole);
    if (doubt.wantsCanvass() && rivals.areRuledOut(register.cluster())) {
      doubt.noteNoRivals();
    }
    if (!doubt.wantsCanvass() && !doubt.ofMembers) {
      doubt.unheard = List.of();
    }
  }

  /** Call it whenever the map or the tenure has changed. */
  private void doubtMembers() {
    boolean before = state.doubt().ofMembers;
    state.doubt().ofMembers = replica != null && !rivals(Map.of()).strangers().isEmpty();
    state.doubt().unheard = List.of();
    if (replica != null && state.doubt().ofMembers && !before && !replica.partition.isWhole()) {
      replica.startOver();
    }
  }

  /** With two old members lost, an operator's word stands in for theirs. */
  private boolean isPromotionDecided(Succession rules) {
    return rules.pledges() >= 2
        || (state.placement().members().stream()
                .allMatch(node -> rules.hasPledged(node) || isGivenUp(node))
            && state.isPledged());
  }

  private void succeed(Tenure next) {
    Tenure own = tenure();
    Invariant.check(next.supersedes(own), "tenures only advance");
    boolean membersChange = !own.hasMembersOf(next.placement());
    if (own.placement().phase() == Placement.Phase.SWAPPED
        && own.promoted().since() == next.since()
        && own.promoted().hasMembersOf(next.placement())) {
      // A newcomer stays whole only through the very step that promotes it.
      become(own.promoted());
    }
    become(next);
    if (replica != null && next.since() == own.since()) {
      // The members that it joins may have taken writes without it.
      replica.startOver();
    }
    if (next.hasMembersOf(mapped)) {
      offer(mapped);
    }
    if (membersChange) {
      tellOthers();
    }
  }

  private void tellOthers() {
    hasNews = true;
    ask();
  }

  private void become(Tenure next) {
    if (next.equals(tenure())) {
      return;
    }
    noteChange();
    Placement placement = next.placement();
    if (replica != null && !namesSelf(placement)) {
      register.close(replica);
      replica = null;
      keepsCopy = true;
      // The closed replica's last callbacks must not touch what a later one starts from.
      state = PartitionState.decode(state.encode());
      state.markDamaged();
    }
    if (!tenure().hasMembersOf(placement)) {
      state.doubt().forgetCanvass();
    }
    state.ratify(next.since(), next.pledged());
    if (replica != null && !placement.equals(state.placement())) {
      replica.moveTo(placement);
    } else {
      state.place(placement);
      if (replica == null && namesSelf(placement)) {
        Invariant.check(state.isBad(), "a copy that was out of the partition is known bad");
        keepsCopy = false;
        if (Holdings.hasItems(shard.store(), id)) {
          state.markOldCopy();
        }
        open();
      }
      save();
    }
    doubtMembers();
  }

  private void open() {
    replica = register.open(id, state);
    state
        .doubt()
        .whenCanvassIsWanted(
            () -> {
              register.watch(id);
              ask();
            });
    doubtMembers();
  }

  private void dropCopy() {
    Invariant.check(!namesSelf(state.placement()), "a holder keeps its copy");
    keepsCopy = false;
    shard.store().replication().drop(id);
  }

  private void noteChange() {
    changes++;
    changedAtNanos = shard.now();
    disputed = false;
    register.watch(id);
  }

  private Succession succession(Map<Integer, Moved> answers) {
    return new Succession(shard.self(), tenure(), mapped, answers, this::isRemoved);
  }

  private Parting parting() {
    Parting.Copy copy;
    if (replica != null && replica.catchUp.isDone()) {
      copy = Parting.Copy.WHOLE;
    } else if (!state.isBad()) {
      copy = Parting.Copy.GOOD;
    } else {
      copy = mayHaveItems() && !state.isSetAside() ? Parting.Copy.BAD : Parting.Copy.NONE;
    }
    AcceptedLoss own = state.watermarks().loss();
    return new Parting(
        tenure(), own, copy, other -> own.hasPartedFrom(other, shard.store().replication()));
  }

  private Rivals rivals(Map<Integer, Moved> answers) {
    return new Rivals(shard.self(), tenure(), mapped, answers, this::isRemoved);
  }

  /** Whether the node is removed, and an operator has accepted the loss. */
  private boolean isGivenUp(int node) {
    return replica != null && replica.partition.accepted.held().removed().contains(node);
  }

  private boolean isRemoved(int node) {
    return shard.peers().isRemoved(node);
  }

  private boolean namesSelf(Placement placement) {
    return placement.holders().contains(shard.self());
  }
}
