package io.steadytail.sim.model.plain;

import io.steadytail.core.Version;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** What a read and a write share: asking voters, storing a copy on two, and giving up. */
abstract class Operation {
  static final int NEVER = Integer.MAX_VALUE;

  final Model model;
  final Schedule schedule;
  final int host;
  final int start;
  int end = NEVER;
  boolean succeeded;
  Phase phase;
  int tries;

  private final Map<Integer, Answer> acknowledgements = new TreeMap<>();
  private Runnable then = () -> {};
  private Copy sent;
  private int era;

  Operation(Model model, int host, Phase phase) {
    this.model = model;
    this.host = host;
    this.phase = phase;
    schedule = model.schedule;
    start = schedule.step();
  }

  /** Sends the requests of its present step, for the first time or again. */
  abstract void ask();

  void onGivingUp() {}

  final void begin(Runnable whenEnded) {
    then = whenEnded;
    ask();
    schedule.after(20 + schedule.below(60), this::retry);
  }

  final boolean hasSent() {
    return sent != null;
  }

  void succeed(Copy result) {
    model.note("%s succeeds with %s", this, result);
    succeeded = true;
    finish();
  }

  final void askTwoOrThree(IntConsumer request) {
    List<Integer> members = new ArrayList<>(phase.members());
    Collections.rotate(members, schedule.below(3));
    Collections.swap(members, 1, schedule.oneOf(1, 2));
    members.subList(0, schedule.oneOf(2, 3)).forEach(request::accept);
  }

  /** A replica that can't vouch for the key stays silent (R2). */
  final <T> void askToVote(int member, Function<Replica, T> vote, Consumer<T> onVote) {
    Phase asked = phase;
    call(
        member,
        replica -> {
          boolean vouches = replica.catchUp.isWhole() || model.has(Flaw.NO_ABSTAIN);
          return votes(replica, asked) && vouches ? vote.apply(replica) : null;
        },
        onVote);
  }

  final Answer show(Replica replica) {
    Answer answer = replica.answer();
    if (model.has(Flaw.ABSENT_IS_FLOOR) && replica.disk.copy.isAbsent()) {
      answer.shown().copy = Copy.tombstone(new Version(replica.disk.floor, 0, 0));
    }
    return answer;
  }

  /** R5 to R7. */
  final boolean combine(Answer one, Answer other) {
    return one.from() != other.from()
        && (!one.isFencedFrom(other) || model.has(Flaw.NO_FENCE))
        && (one.shown().phase.hasMembersOf(other.shown().phase) || model.has(Flaw.NO_EPOCH))
        && (Math.abs(one.shown().era - other.shown().era) <= 1
            || model.has(Flaw.MIX_ERAS)
            || model.has(Flaw.NO_ERA));
  }

  final boolean makesQuorum(Answer vote, Collection<Answer> others) {
    return others.stream().anyMatch(other -> combine(vote, other));
  }

  /** From now on it succeeds once two replicas hold the copy, as {@code holders} already do. */
  final void beginStoring(Copy copy, int ofEra, List<Answer> holders) {
    model.note("%s sends %s", this, copy);
    sent = copy;
    era = ofEra;
    holders.forEach(holder -> acknowledgements.put(holder.from(), holder));
    store();
  }

  final void store() {
    Phase asked = phase;
    int ofEra = era;
    for (int member : asked.members()) {
      if (model.sendsAStore()) {
        call(member, replica -> storeOn(replica, asked, ofEra), this::acknowledge);
      }
    }
  }

  private Answer storeOn(Replica replica, Phase asked, int ofEra) {
    if (!replica.isHolder() || !isCurrent(replica, asked)) {
      return null;
    }
    if (!replica.admits(ofEra)) {
      era = model.has(Flaw.RETRY_NEW_ERA) ? replica.disk.era : era;
      return null;
    }
    replica.storeFromWriter(sent);
    model.perhapsStrikeSoon(replica);
    return votes(replica, asked) ? replica.answer() : null;
  }

  private void acknowledge(Answer vote) {
    acknowledgements.put(vote.from(), vote);
    if (makesQuorum(vote, acknowledgements.values())) {
      succeed(sent);
    }
  }

  private boolean votes(Replica replica, Phase asked) {
    return isCurrent(replica, asked)
        && replica.isVoter()
        && (replica.catchUp.isWhole() || replica.catchUp.isFetching());
  }

  private boolean isCurrent(Replica replica, Phase asked) {
    return asked.hasMembersOf(replica.disk.phase) || model.has(Flaw.NO_EPOCH);
  }

  /** Even a reply with no vote tells of a later map. */
  private <T> void call(int member, Function<Replica, T> vote, Consumer<T> onVote) {
    record Reply<V>(V vote, Phase phase) {}
    model.call(
        host,
        member,
        phase,
        replica -> new Reply<>(vote.apply(replica), replica.disk.phase),
        reply -> {
          phase = reply.phase().isAfter(phase) ? reply.phase() : phase;
          if (end == NEVER && reply.vote() != null) {
            onVote.accept(reply.vote());
          }
        });
  }

  private void retry() {
    if (end != NEVER) {
      return;
    }
    if (++tries > 14 || model.givesUp()) {
      model.note("%s gives up", this);
      onGivingUp();
      finish();
      return;
    }
    phase = schedule.oneIn(4) ? model.move.phase() : phase;
    ask();
    int longest = !schedule.isCalm() && schedule.oneIn(4) ? 300 : 60;
    schedule.after(20 + schedule.below(longest), this::retry);
  }

  private void finish() {
    end = schedule.step();
    then.run();
  }
}
