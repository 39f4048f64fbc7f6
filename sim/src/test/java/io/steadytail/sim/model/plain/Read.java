package io.steadytail.sim.model.plain;

import io.steadytail.core.Version;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Returns what two replies agree on, or the middle of three, or what it has written back (R3). */
final class Read extends Operation {
  int value;

  private final Map<Integer, Answer> votes = new TreeMap<>();
  private final Map<Version, Copy> copies = new HashMap<>(Map.of(Version.ABSENT, Copy.ABSENT));
  private final boolean writesBackAtOnce = schedule.oneIn(2);
  private boolean fetching;

  Read(Model model, int host, Phase phase) {
    super(model, host, phase);
  }

  @Override
  void ask() {
    fetching = false;
    if (hasSent()) {
      store();
    }
    if (!hasSent() || schedule.oneIn(2)) {
      askTwoOrThree(member -> askOne(member, schedule.isCalm() || schedule.percent(60)));
    }
  }

  @Override
  void succeed(Copy result) {
    value = result.value();
    super.succeed(result);
  }

  @Override
  public String toString() {
    return "the read of step " + start;
  }

  private void askOne(int member, boolean withValue) {
    askToVote(member, this::show, vote -> count(vote, withValue));
  }

  private void count(Answer vote, boolean withValue) {
    if (withValue) {
      copies.put(vote.version(), vote.shown().copy);
    }
    boolean isNewVoter = votes.put(vote.from(), vote) == null;
    List<Answer> sorted =
        votes.values().stream().sorted(Comparator.comparing(Answer::version)).toList();
    int pairs = 0;
    Answer older = null;
    Answer newer = null;
    for (int i = 0; i < sorted.size(); i++) {
      for (Answer other : sorted.subList(i + 1, sorted.size())) {
        if (combine(sorted.get(i), other)) {
          pairs++;
          older = sorted.get(i);
          newer = other;
          boolean agree = older.version().equals(newer.version()) || model.has(Flaw.MAX_READ);
          if (agree && tryReturn(newer)) {
            return;
          }
        }
      }
    }
    boolean hasThree = pairs == 3 && sorted.size() == 3;
    if (pairs == 0 || (hasThree && tryReturn(sorted.get(1)))) {
      return;
    }
    if (hasThree) {
      fetchFrom(sorted.get(1).from());
    } else if (isNewVoter) {
      phase.members().stream()
          .filter(id -> !votes.containsKey(id))
          .forEach(id -> askOne(id, false));
    }
    if (!hasSent() && (writesBackAtOnce || tries > 2)) {
      writeBack(older, newer);
    }
  }

  private boolean tryReturn(Answer vote) {
    Copy copy = copies.get(vote.version());
    if (copy != null) {
      succeed(copy);
    }
    return copy != null;
  }

  private void fetchFrom(int member) {
    if (!fetching && model.has(Flaw.FETCH_ANY)) {
      askToVote(member, this::show, vote -> succeed(vote.shown().copy));
    } else if (!fetching) {
      askOne(member, true);
    }
    fetching = true;
  }

  private void writeBack(Answer older, Answer newer) {
    Copy copy = copies.get(newer.version());
    if (copy != null) {
      beginStoring(copy, Math.min(older.shown().era, newer.shown().era), List.of(newer));
    } else if (schedule.oneIn(2)) {
      askOne(newer.from(), true);
    }
  }
}
