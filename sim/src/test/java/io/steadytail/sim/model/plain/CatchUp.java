package io.steadytail.sim.model.plain;

import io.steadytail.core.Version;
import io.steadytail.sim.model.plain.Disk.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A replica's way from a start to a vote (R4, R5, R8), and its routine repair afterwards. */
final class CatchUp {
  private static final int RETRY_TIME = 25;

  private enum Step {
    DOWN,
    NO_HOLDER,
    GREETING,
    FENCING,
    LISTING,
    FETCHING,
    WHOLE
  }

  /**
   * @param lengthAtFence of the log of the peer that is asked
   */
  private record Question(Step step, Answer asker, int lengthAtFence) {}

  private final Replica self;
  private final Model model;
  private final Map<Integer, Answer> answers = new TreeMap<>();
  private final int[] lengthsAtFence = new int[Phase.HOLDERS.size()];
  private List<Integer> peers = List.of();
  private Step step;
  private int attempt;
  private int retries;

  /** The listing with the version to fetch. */
  private Answer newest;

  CatchUp(Replica self, Model model) {
    this.self = self;
    this.model = model;
    step = self.isHolder() ? Step.WHOLE : Step.NO_HOLDER;
  }

  boolean isDown() {
    return step == Step.DOWN;
  }

  boolean isFetching() {
    return step == Step.FETCHING;
  }

  boolean isWhole() {
    return step == Step.WHOLE;
  }

  void stop() {
    step = Step.DOWN;
    answers.clear();
  }

  void begin() {
    attempt++;
    retries = 0;
    if (self.isHolder()) {
      peers = choosePeers();
      enter(Step.GREETING);
      retryLater(attempt);
    } else {
      step = Step.NO_HOLDER;
      if (self.id == Phase.LEAVER) {
        model.endLoss(self);
      }
    }
  }

  void onStored() {
    if (isFetching() && self.disk.copy.version().isAtLeast(newest.version())) {
      finish();
    }
  }

  void finish() {
    model.note("%d is whole, with %s", self.id, self.disk.copy);
    self.keepSnapshot();
    answers.forEach((peer, answer) -> self.disk.cursors[peer] = answer.shown().head);
    step = Step.WHOLE;
    self.disk.bad = false;
    self.disk.clean = self.disk.era;
    self.resume();
    if (self.id != Phase.NEWCOMER || self.disk.phase == model.move.phase()) {
      model.endLoss(self);
    }
    model.perhapsStrikeSoon(self);
    if (isJoining()) {
      model.move.reportReady();
    }
  }

  void repair() {
    int peer = self.disk.phase.members().get(model.schedule.below(3));
    if (isWhole() && peer != self.id) {
      ask(peer);
    }
  }

  private boolean isJoining() {
    return self.id == Phase.NEWCOMER && self.disk.phase == Phase.SWAPPED;
  }

  private List<Integer> choosePeers() {
    boolean asksAll =
        self.disk.phase == Phase.SWAPPED
            && (self.id >= Phase.LEAVER || !model.has(Flaw.MOVE_NEW_PEERS));
    List<Integer> chosen = new ArrayList<>(asksAll ? Phase.HOLDERS : self.disk.phase.members());
    chosen.removeIf(peer -> peer == self.id);
    int enough = model.has(Flaw.ONE_PEER) ? 1 : isJoining() ? 2 : chosen.size();
    while (chosen.size() > enough) {
      chosen.remove(/* index */ model.schedule.below(chosen.size()));
    }
    return chosen;
  }

  private void enter(Step next) {
    step = next;
    answers.clear();
    askTheSilent();
  }

  private void askTheSilent() {
    if (isFetching()) {
      ask(newest.from());
    } else {
      peers.stream().filter(peer -> !answers.containsKey(peer)).forEach(this::ask);
    }
  }

  private void retryLater(int ofAttempt) {
    model.schedule.after(RETRY_TIME, () -> retry(ofAttempt));
  }

  private void retry(int ofAttempt) {
    if (attempt != ofAttempt || isDown() || isWhole()) {
      return;
    }
    if (isJoining() && ++retries > 4) {
      begin();
      return;
    }
    if (model.has(Flaw.VOUCH) && step == Step.GREETING && answers.size() == 1) {
      Answer only = answers.values().iterator().next();
      if (!self.disk.bad && !only.shown().bad && !showsOwnRollback(only)) {
        peers = List.of(only.from());
        advance();
      }
    }
    askTheSilent();
    retryLater(ofAttempt);
  }

  private void ask(int peer) {
    Question question = new Question(step, self.answer(), lengthsAtFence[peer]);
    int ofAttempt = attempt;
    model.call(
        self.id,
        peer,
        self.disk.phase,
        source -> source.catchUp.serve(question),
        answer -> {
          if (attempt == ofAttempt && step == question.step) {
            hear(answer);
          }
        });
  }

  private Answer serve(Question question) {
    int asker = question.asker.from();
    Disk theirs = question.asker.shown();
    Disk own = self.disk;
    if (question.step == Step.FENCING || question.step == Step.LISTING) {
      own.starts[asker] = Math.max(own.starts[asker], theirs.starts[asker]);
    }
    boolean joins =
        asker == Phase.NEWCOMER && theirs.phase == Phase.SWAPPED && question.step != Step.WHOLE;
    if (joins && own.phase == Phase.SWAPPED && !isWhole() && !model.has(Flaw.MOVE_ANY_SOURCE)) {
      return null;
    }
    Answer answer = self.answer();
    if (question.step == Step.LISTING || question.step == Step.WHOLE) {
      list(question, answer.shown());
    }
    if (self.id == Phase.NEWCOMER && !self.isVoter() && !model.has(Flaw.MOVE_NEW_PEERS)) {
      // A newcomer only records the fence.
      answer.shown().copy = Copy.ABSENT;
      answer.shown().head = Position.START;
    }
    return answer;
  }

  /** Leaves the copy out, unless it lies past the asker's cursor. */
  private void list(Question question, Disk shown) {
    Position cursor = question.asker.shown().cursors[self.id];
    boolean isValid = shown.head.follows(cursor) || model.has(Flaw.NO_HISTORY);
    if (question.step == Step.LISTING) {
      model.perhapsStrikeSoon(self);
      if (model.has(Flaw.BOUNDED_LIST)) {
        shown.head = shown.head.backTo(question.lengthAtFence);
      }
    }
    if ((isValid && shown.storedAt <= cursor.length) || shown.storedAt > shown.head.length) {
      shown.copy = Copy.ABSENT;
    }
  }

  private void hear(Answer answer) {
    Disk shown = answer.shown();
    if (shown.phase.isAfter(self.disk.phase)) {
      self.learn(shown.phase);
    } else if (isWhole()) {
      if (mayTakeFrom(shown)) {
        self.store(shown.copy);
        self.disk.cursors[answer.from()] = shown.head;
      }
    } else if (hasMissedAPurge(shown)) {
      model.note("%d has missed a purge", self.id);
      inherit(shown);
      self.disk.loseCopy();
      self.disk.forgetCursors();
      self.disk.clean = shown.purged;
      begin();
    } else {
      inherit(shown);
      count(answer);
    }
  }

  private void count(Answer answer) {
    boolean givesCopy = (step == Step.LISTING || isFetching()) && !answer.shown().copy.isAbsent();
    if (givesCopy && !mayTakeFrom(answer.shown())) {
      return;
    }
    if (!isFetching()) {
      if (peers.contains(answer.from()) && answers.putIfAbsent(answer.from(), answer) == null) {
        advance();
      }
    } else if (answer.version().isAtLeast(newest.version())) {
      self.store(answer.shown().copy);
    } else if (!model.has(Flaw.NEED_FOREVER)) {
      begin();
    }
  }

  private boolean mayTakeFrom(Disk peer) {
    return self.admits(peer.clean)
        && (peer.clean >= self.disk.purged || model.has(Flaw.NO_DISCARD));
  }

  private boolean hasMissedAPurge(Disk peer) {
    return peer.purged > self.cleanEra()
        && !model.has(Flaw.NO_DISCARD)
        && (step == Step.GREETING || !model.has(Flaw.CHECK_PURGE_ONCE));
  }

  private boolean showsOwnRollback(Answer answer) {
    return !self.disk.head.follows(answer.shown().cursors[self.id]);
  }

  private void inherit(Disk peer) {
    Disk own = self.disk;
    for (int holder : Phase.HOLDERS) {
      if (holder != self.id && !model.has(Flaw.NO_INHERIT_VEC)) {
        own.starts[holder] = Math.max(own.starts[holder], peer.starts[holder]);
      }
    }
    own.era = Math.max(own.era, peer.era);
    own.purged = Math.max(own.purged, peer.purged);
    own.floor = Math.max(own.floor, peer.floor);
    own.ceiling = Math.max(own.ceiling, model.has(Flaw.OWN_CEILING) ? 0 : peer.ceiling);
  }

  private void advance() {
    if (answers.size() < peers.size()) {
      return;
    }
    List<Answer> all = List.copyOf(answers.values());
    if (step == Step.GREETING) {
      int[] starts = self.disk.starts;
      for (Answer answer : model.has(Flaw.INC_FROM_DISK) ? List.<Answer>of() : all) {
        starts[self.id] = Math.max(starts[self.id], answer.shown().starts[self.id]);
      }
      starts[self.id]++;
      self.disk.bad |= all.stream().anyMatch(this::showsOwnRollback);
      enter(Step.FENCING);
    } else if (step == Step.FENCING) {
      all.forEach(answer -> lengthsAtFence[answer.from()] = answer.shown().head.length);
      enter(Step.LISTING);
    } else if (isJoining()
        && all.getFirst().isFencedFrom(all.getLast())
        && !model.has(Flaw.MOVE_NO_R5)) {
      begin();
    } else {
      fetch(Collections.max(all, Comparator.<Answer, Version>comparing(Answer::version)));
    }
  }

  private void fetch(Answer listing) {
    newest = listing;
    step = Step.FETCHING;
    onStored();
    if (isFetching()) {
      askTheSilent();
    }
  }
}
