package io.steadytail.sim.model.plain;

import io.steadytail.core.Version;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A put or a delete (R1). Two replicas each reserve a version for it, and it takes the higher. Its
 * value is sent once two have reserved that one, which needs another step only if they differed.
 */
final class Write extends Operation {
  final int value;
  final boolean expires;

  private final int writer;
  private final Map<Integer, Proposal> proposals = new TreeMap<>();
  private final Map<Integer, Answer> reservations = new TreeMap<>();
  private Version version;
  private int era;

  private record Proposal(Version version, Answer vote) {}

  Write(Model model, int host, Phase phase, int number, boolean deletes) {
    super(model, host, phase);
    // Ties between counters fall either way.
    writer = 100 * schedule.below(10) + number;
    value = deletes ? Copy.NO_VALUE : writer;
    expires = !deletes && model.has(Fault.TTL) && schedule.oneIn(2);
  }

  @Override
  void ask() {
    if (version == null) {
      askTwoOrThree(
          id -> askToVote(id, to -> new Proposal(to.propose(writer), show(to)), this::weigh));
    } else if (hasSent()) {
      store();
    } else {
      phase.members().forEach(id -> askToVote(id, this::reserveOn, this::countReservation));
    }
  }

  @Override
  void onGivingUp() {
    if (!hasSent() || model.has(Flaw.RELEASE_AFTER_SENDING)) {
      phase.members().forEach(id -> model.tell(host, id, phase, to -> to.release(writer)));
    }
  }

  @Override
  public String toString() {
    return "write " + writer;
  }

  private void weigh(Proposal one) {
    proposals.put(one.vote.from(), one);
    for (Proposal other : proposals.values()) {
      if (version == null && combine(one.vote, other.vote)) {
        choose(one, other);
      }
    }
  }

  private void choose(Proposal one, Proposal other) {
    version = one.version.orNewer(other.version);
    era = Math.min(one.vote.shown().era, other.vote.shown().era);
    for (Proposal each : List.of(one, other)) {
      if (each.version.equals(version) || model.has(Flaw.ANY_RESERVATION)) {
        countReservation(each.vote);
      }
    }
    if (!hasSent()) {
      ask();
    }
  }

  private Answer reserveOn(Replica replica) {
    replica.reserve(version);
    return replica.answer();
  }

  private void countReservation(Answer vote) {
    reservations.put(vote.from(), vote);
    if (!hasSent() && makesQuorum(vote, reservations.values())) {
      beginStoring(new Copy(version, value, expires), era, List.of());
    }
  }
}
