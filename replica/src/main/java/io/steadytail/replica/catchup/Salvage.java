package io.steadytail.replica.catchup;

import static java.util.Objects.requireNonNull;

import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Position;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.Peers;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.peer.Watermarks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * After an accepted loss, takes what is left on nodes that are no members: former ones, newcomers
 * and removed nodes (R11).
 *
 * <p>Such a copy may have missed purges, so it is judged as {@link Sift} judges an old disk. That
 * needs the members' items here first, and the floor that came with them.
 */
final class Salvage {
  /** A value that can't be read in any of these is taken for damaged. */
  private static final int PASSES = 3;

  private final Partition partition;
  private final Supplier<Recovery> rules;
  private final Map<Integer, Standing> lastShown;
  private final Map<Integer, Integer> passes = new TreeMap<>();
  private final Map<Integer, Position> heads = new TreeMap<>();
  private final Set<Integer> purgesTaken = new TreeSet<>();
  private @Nullable Pull pull;

  Salvage(Partition partition, Supplier<Recovery> rules, Map<Integer, Standing> lastShown) {
    this.partition = partition;
    this.rules = rules;
    this.lastShown = lastShown;
  }

  void clear() {
    passes.clear();
    heads.clear();
    purgesTaken.clear();
  }

  /** The keepers that must still be pulled, given the last answers of the plan's sources. */
  List<Integer> remaining(Plan plan, Map<Integer, Standing> pulled) {
    if (!rules.get().isAfterLoss(plan, pulled)) {
      return List.of();
    }
    List<Integer> useful =
        keepers()
            .filter(node -> node != partition.shard.self() && !pulled.containsKey(node))
            .filter(node -> rules.get().worthOf(node, pulled).givesValues())
            .toList();
    if (!useful.stream().allMatch(this::isPulled)) {
      return useful.stream().filter(node -> !isPulled(node)).toList();
    }
    // Purges come last, since any other copy may bring a purged key.
    return useful.stream()
        .filter(node -> partition.sources().contains(node) && !purgesTaken.contains(node))
        .toList();
  }

  /** Ends a catch-up after a loss, and records which copies it has taken in. */
  void record(long mark, List<Position> ofSources) {
    List<Position> used = new ArrayList<>(ofSources);
    used.add(partition.shard.store().replication().head());
    used.addAll(heads.values());
    // The new era is clean here only once a peer knows of it (R8).
    partition.state.inherit(AcceptedLoss.erasAfter(mark));
    AcceptedLoss known = partition.state.watermarks().loss();
    // If a peer has recorded this loss already, that record stands.
    if (mark > known.mark()) {
      // A replica of 0.5.0 gives the feed the mark, and its votes must combine with ours.
      boolean byName = partition.shard.peers().clusterVersion() >= ClusterVersion.RELEASE_0_6;
      AcceptedLoss loss =
          known.next(mark, used).namedAt(partition.shard.loop().wallMillis(), byName);
      partition.inherit(new Watermarks(0, 0, loss));
    }
  }

  /** Only an operator may then go on without its copy, by accepting the loss again. */
  boolean isSilent(int keeper) {
    Peer peer = partition.shard.peers().keeper(keeper, partition.id);
    return peer == null || peer.silentNanos() > partition.shard.settings().sealAfter().toNanos();
  }

  /** Whether a member has become whole since it was pulled, so that a keeper may have left. */
  boolean isOvertaken(Map<Integer, Standing> pulled) {
    return unfinished(pulled).map(lastShown::get).anyMatch(now -> now != null && now.whole());
  }

  /**
   * @param done hears whether the keeper's copy has been dealt with
   */
  void pull(
      int keeper, Map<Integer, Standing> pulled, BooleanSupplier wanted, Consumer<Boolean> done) {
    if (isPulled(keeper)) {
      takePurges(keeper, pulled, wanted, done);
      return;
    }
    long vouched = Sift.vouchedUpTo(partition, rules.get(), pulled);
    pull =
        new Pull(
            partition,
            keeper,
            Work.REPAIR,
            null,
            true,
            wanted,
            last -> {
              boolean all = last != null && !requireNonNull(pull).hasSkipped();
              if (wanted.getAsBoolean() && last != null) {
                passes.merge(keeper, all ? PASSES : 1, Integer::sum);
                heads.put(keeper, requireNonNull(pull).listedTo());
              } else if (wanted.getAsBoolean()) {
                greetUnfinished(pulled);
              }
              done.accept(all);
            });
    pull.salvage(entry -> entry.version().counter() > vouched || !mayBeDeleted(entry));
  }

  private boolean isPulled(int keeper) {
    return passes.getOrDefault(keeper, 0) >= PASSES;
  }

  private void takePurges(
      int keeper, Map<Integer, Standing> pulled, BooleanSupplier wanted, Consumer<Boolean> done) {
    Consumer<Boolean> over =
        all -> {
          if (wanted.getAsBoolean() && all) {
            purgesTaken.add(keeper);
          } else if (wanted.getAsBoolean()) {
            greetUnfinished(pulled);
          }
          done.accept(all);
        };
    new MissedPurges(partition, keeper, wanted, over).start();
  }

  /** A member's news that it is whole may have been lost. */
  private void greetUnfinished(Map<Integer, Standing> pulled) {
    unfinished(pulled).forEach(node -> partition.call(node, new Body.Hello(), _ -> {}));
  }

  /** A newcomer has just been fenced, so it runs, even if it was down when the command asked. */
  private Stream<Integer> keepers() {
    Peers peers = partition.shard.peers();
    return Stream.concat(
            partition.accepted.held().keepers().stream(),
            Stream.of(partition.state.placement().newcomer())
                .filter(node -> node != Member.NONE && !peers.isRemoved(node)))
        .distinct();
  }

  private static Stream<Integer> unfinished(Map<Integer, Standing> pulled) {
    return pulled.entrySet().stream()
        .filter(peer -> !peer.getValue().whole())
        .map(Map.Entry::getKey);
  }

  private boolean mayBeDeleted(Entry kept) {
    return kept.version().counter() <= partition.state.eras().forgotten()
        && partition.shard.store().newestAccepted(partition.id, kept.key()).equals(Version.ABSENT);
  }
}
