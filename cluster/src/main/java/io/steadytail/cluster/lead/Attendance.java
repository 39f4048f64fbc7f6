package io.steadytail.cluster.lead;

import static java.util.stream.Collectors.toSet;

import io.steadytail.cluster.wire.Control.Present;
import io.steadytail.cluster.wire.Note;
import io.steadytail.core.Loop;
import io.steadytail.core.pace.Strain;
import io.steadytail.replica.Dispute;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the leader has heard of each node. Silence runs from the first roll that it missed, or
 * answered by saying that it can't store (R12).
 */
final class Attendance {
  /** Past this a node is taken for down, though not for gone. */
  static final Duration DOWN_AFTER = Duration.ofMillis(1500);

  /** An answer to a roll that is much older says little about now. */
  private static final int ROUNDS_HEEDED = 16;

  private final Loop loop;
  private final SortedMap<Integer, Standing> standings = new TreeMap<>();
  private long round;
  private long newestMap;

  private static final class Standing {
    boolean everHeard;
    boolean owesAnswer;
    long owedSinceNanos;
    long answeredRound;
    long answeredNanos;
    @Nullable Note note;
  }

  /** Carries on from what an earlier leader knew, so that elections don't put off replacement. */
  Attendance(Loop loop, Map<Integer, Long> silentMillis) {
    this.loop = loop;
    round = loop.random().nextLong(1L << 52);
    silentMillis.forEach(
        (node, millis) -> {
          Standing standing = standings.computeIfAbsent(node, _ -> new Standing());
          standing.owesAnswer = true;
          standing.owedSinceNanos = loop.nowNanos() - Duration.ofMillis(millis).toNanos();
        });
  }

  /** Returns the number of the new round. */
  long call(List<Integer> nodes) {
    standings.keySet().retainAll(new HashSet<>(nodes));
    for (int node : nodes) {
      Standing standing = standings.computeIfAbsent(node, _ -> new Standing());
      if (!standing.owesAnswer) {
        standing.owesAnswer = true;
        standing.owedSinceNanos = loop.nowNanos();
      }
    }
    return ++round;
  }

  void hear(Present present) {
    if (present.round() > round || present.round() <= round - ROUNDS_HEEDED) {
      return;
    }
    Set<Integer> sick =
        present.notes().stream().filter(Note::sick).map(Note::node).collect(toSet());
    for (int node : present.nodes()) {
      Standing standing = standings.get(node);
      if (standing != null && present.round() >= standing.answeredRound) {
        standing.answeredRound = present.round();
        standing.answeredNanos = loop.nowNanos();
        standing.everHeard = true;
        standing.owesAnswer &= sick.contains(node);
        standing.note = null;
      }
    }
    for (Note note : present.notes()) {
      newestMap = Math.max(newestMap, Objects.requireNonNullElse(note.newerMap(), 0L));
      note.silentMillis().forEach(this::recallSilence);
      Standing standing = standings.get(note.node());
      if (standing != null && standing.answeredRound == present.round()) {
        standing.note = note;
      }
    }
  }

  /** The highest version that a node has held against a roll's. */
  long newestMap() {
    return newestMap;
  }

  /** Whether every node that was called has answered once, or is taken for down. */
  boolean isTaken() {
    return standings.entrySet().stream()
        .allMatch(each -> each.getValue().everHeard || isSilentFor(each.getKey(), DOWN_AFTER));
  }

  Duration silence(int node) {
    Standing standing = standings.get(node);
    return standing == null || !standing.owesAnswer
        ? Duration.ZERO
        : Duration.ofNanos(loop.nowNanos() - standing.owedSinceNanos);
  }

  boolean isSilentFor(int node, Duration duration) {
    return silence(node).compareTo(duration) >= 0;
  }

  /** Whether it is known to be running. A node that was not asked yet is neither up nor silent. */
  boolean isUp(int node) {
    Standing standing = standings.get(node);
    return standing != null && standing.everHeard && !isSilentFor(node, DOWN_AFTER);
  }

  /** Whether it answers, though it may be sick. */
  boolean answers(int node) {
    Standing standing = standings.get(node);
    return standing != null
        && standing.everHeard
        && loop.nowNanos() - standing.answeredNanos < DOWN_AFTER.toNanos();
  }

  /** The number of the last roll. */
  long round() {
    return round;
  }

  /** Whether it answers, and has told a later roll than this that it has saved the members. */
  boolean confirmsAfter(int node, long earlierRound) {
    Standing standing = standings.get(node);
    return standing != null
        && answers(node)
        && standing.answeredRound > earlierRound
        && (standing.note == null || !standing.note.lacksMap());
  }

  /** Whether it answers promptly, and is neither starting nor about to stop. */
  boolean isFit(int node) {
    return isUp(node) && !isSilentFor(node, DOWN_AFTER.dividedBy(3)) && !saysUnfit(node);
  }

  /** Whether it answers, and would be fit if it had room. Moves away from it may be its cure. */
  boolean isOnlyFull(int node) {
    Standing standing = standings.get(node);
    return standing != null
        && standing.note != null
        && standing.note.full()
        && !standing.note.unfit()
        && loop.nowNanos() - standing.answeredNanos < DOWN_AFTER.toNanos();
  }

  boolean saysUnfit(int node) {
    Note note = note(node);
    return note != null && note.unfit();
  }

  Strain strain(int node) {
    Note note = note(node);
    return note == null ? Strain.NONE : note.strain();
  }

  boolean saysUnnumbered(int node) {
    Note note = note(node);
    return note != null && note.unnumbered();
  }

  boolean isBehind(int node, int partition) {
    Note note = note(node);
    return note != null && note.behind().contains(partition);
  }

  /** Whether it says that it would vote again, at no loss, if the silent node were removed. */
  boolean isHeldUp(int node, int partition, int silent) {
    return Objects.equals(heldUpBy(note(node)).get(partition), silent);
  }

  /** The nodes that some replica says so of. */
  Set<Integer> holdingOthersUp() {
    return standings.entrySet().stream()
        .filter(each -> isUp(each.getKey()))
        .flatMap(each -> heldUpBy(each.getValue().note).values().stream())
        .collect(toSet());
  }

  private static Map<Integer, Integer> heldUpBy(@Nullable Note note) {
    Map<Integer, Integer> said = note == null ? null : note.heldUpBy();
    return said == null ? Map.of() : said;
  }

  boolean isStarved(int node, int partition) {
    Note note = note(node);
    return note != null && note.starved().contains(partition);
  }

  /**
   * Whether one of these members is behind, be it by its own word or by another's. One that awaits
   * a spare does not count, since it never catches up.
   */
  boolean isAnyBehind(List<Integer> members, int partition) {
    return members.stream()
        .filter(node -> !awaitsASpare(node, partition))
        .anyMatch(
            node ->
                isBehind(node, partition)
                    || members.stream().anyMatch(peer -> leavesOut(peer, node, partition)));
  }

  boolean isBehindOnAny(int node) {
    Note note = note(node);
    return note != null && !note.behind().isEmpty();
  }

  /** Whether it says itself that it keeps no copy (R11). */
  boolean isEmptied(int node) {
    Note note = note(node);
    return note != null && note.emptied();
  }

  /** Whether every other node is fit and whole, so that none can be waiting for this one. */
  boolean isAllWellBut(int node) {
    return standings.keySet().stream()
        .allMatch(other -> other == node || (isFit(other) && !isBehindOnAny(other)));
  }

  List<Dispute> disputes() {
    return standings.values().stream()
        .flatMap(
            standing -> standing.note == null ? Stream.of() : standing.note.disputes().stream())
        .toList();
  }

  boolean hasDone(int node, int partition, int epoch) {
    Note note = note(node);
    return note != null && note.done().getOrDefault(partition, -1) == epoch;
  }

  SortedMap<Integer, Long> silentMillis(Duration atLeast) {
    SortedMap<Integer, Long> silent = new TreeMap<>();
    for (int node : standings.keySet()) {
      if (isSilentFor(node, atLeast)) {
        silent.put(node, silence(node).toMillis());
      }
    }
    return silent;
  }

  /** A leader that has just restarted knows less than the nodes that it calls. */
  private void recallSilence(int node, long millis) {
    Standing standing = standings.get(node);
    if (standing != null && !standing.everHeard && silence(node).toMillis() < millis) {
      standing.owedSinceNanos = loop.nowNanos() - Duration.ofMillis(millis).toNanos();
    }
  }

  private boolean awaitsASpare(int node, int partition) {
    Note note = note(node);
    Set<Integer> partitions = note == null ? null : note.awaitingSpare();
    return partitions != null && partitions.contains(partition);
  }

  private boolean leavesOut(int reporter, int member, int partition) {
    Note note = note(reporter);
    Set<Integer> partitions = note == null ? null : note.leftOut().get(member);
    return partitions != null && partitions.contains(partition);
  }

  private @Nullable Note note(int node) {
    Standing standing = standings.get(node);
    return standing == null ? null : standing.note;
  }
}
