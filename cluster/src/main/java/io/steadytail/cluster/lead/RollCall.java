package io.steadytail.cluster.lead;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.Control.Present;
import io.steadytail.cluster.wire.Control.Roll;
import io.steadytail.cluster.wire.Note;
import io.steadytail.core.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One node's part in calling the roll, which is how the leader hears from every node although no
 * node talks to more than a few.
 *
 * <p>A node splits the list that it is given into {@link #FAN_OUT} parts, hands each to its first
 * node, and passes the answers up. If that node doesn't answer, the part goes to the next one, so
 * the tree routes around failures without any state that could be wrong. The silent node is also
 * added to another part, since only the link to it may be broken.
 */
public final class RollCall {
  private static final int FAN_OUT = 8;
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(250);
  private static final int ROUNDS_KEPT = 8;

  private final Loop loop;
  private final int self;
  private final BiConsumer<Integer, Control> send;
  private final Consumer<Consumer<Note>> ownNote;
  private final Deque<Round> rounds = new ArrayDeque<>();

  /** They are still called, but not trusted with others until they answer. */
  private final Set<Integer> silent = new HashSet<>();

  public RollCall(
      Loop loop, int self, BiConsumer<Integer, Control> send, Consumer<Consumer<Note>> ownNote) {
    this.loop = loop;
    this.self = self;
    this.send = send;
    this.ownNote = ownNote;
  }

  public void onRoll(Roll roll, Consumer<Present> up) {
    if (rounds.size() == ROUNDS_KEPT) {
      rounds.removeFirst();
    }
    Round round = new Round(roll, up);
    rounds.addLast(round);
    round.begin();
  }

  public void onPresent(Present present) {
    silent.remove(present.sender());
    for (Round round : rounds.reversed()) {
      if (round.roll.round() == present.round()) {
        round.hear(present);
        return;
      }
    }
  }

  private final class Round {
    final Roll roll;
    final Consumer<Present> up;
    final Set<Integer> awaited = new HashSet<>();
    final Map<Integer, List<Integer>> unconfirmedParts = new TreeMap<>();
    final List<Integer> nodes = new ArrayList<>();
    final List<Note> notes = new ArrayList<>();
    boolean overdue;

    Round(Roll roll, Consumer<Present> up) {
      this.roll = roll;
      this.up = up;
    }

    void begin() {
      List<Integer> below = roll.below();
      int partSize = Math.ceilDiv(below.size(), FAN_OUT);
      List<List<Integer>> parts = new ArrayList<>();
      for (int from = 0; from < below.size(); from += partSize) {
        parts.add(new ArrayList<>(below.subList(from, Math.min(below.size(), from + partSize))));
      }
      askForSecondOpinions(parts);
      parts.forEach(this::call);
      awaited.add(self);
      if (!below.isEmpty()) {
        passUp();
        loop.schedule(PATIENCE_NANOS, this::reroute);
      }
      ownNote.accept(
          note -> {
            List<Note> own = note.saysNothing() ? List.of() : List.of(note);
            hear(new Present(roll.round(), self, List.of(self), own, true));
          });
    }

    /** One node for each part at most, and in turns, so that a lost zone costs little. */
    void askForSecondOpinions(List<List<Integer>> parts) {
      List<Integer> missed =
          parts.stream().flatMap(part -> part.stream().takeWhile(silent::contains)).toList();
      List<List<Integer>> helpers =
          parts.stream().filter(part -> !silent.containsAll(part)).toList();
      for (int i = 0; i < Math.min(missed.size(), helpers.size()); i++) {
        helpers
            .get(Math.floorMod(roll.round() / missed.size() + i, helpers.size()))
            .add(missed.get(Math.floorMod(roll.round() + i, missed.size())));
      }
    }

    void call(List<Integer> part) {
      for (int i = 0; i < part.size(); i++) {
        int node = part.get(i);
        boolean trusted = !silent.contains(node);
        List<Integer> rest = trusted ? List.copyOf(part.subList(i + 1, part.size())) : List.of();
        send.accept(node, new Roll(roll.clusterId(), roll.round(), rest, roll.outlook()));
        if (trusted) {
          awaited.add(node);
          unconfirmedParts.put(node, rest);
          return;
        }
      }
    }

    void hear(Present present) {
      unconfirmedParts.remove(present.sender());
      if (present.last()) {
        awaited.remove(present.sender());
      }
      nodes.addAll(present.nodes());
      notes.addAll(present.notes());
      if (awaited.isEmpty() || (overdue && !nodes.isEmpty())) {
        passUp();
      }
    }

    void reroute() {
      overdue = true;
      Map<Integer, List<Integer>> failed = new TreeMap<>(unconfirmedParts);
      unconfirmedParts.clear();
      silent.addAll(failed.keySet());
      awaited.removeAll(failed.keySet());
      failed.values().forEach(this::call);
      if (!nodes.isEmpty()) {
        passUp();
      }
      if (!unconfirmedParts.isEmpty()) {
        loop.schedule(PATIENCE_NANOS, this::reroute);
      }
    }

    void passUp() {
      Present present =
          new Present(
              roll.round(), self, List.copyOf(nodes), List.copyOf(notes), awaited.isEmpty());
      nodes.clear();
      notes.clear();
      up.accept(present);
    }
  }
}
