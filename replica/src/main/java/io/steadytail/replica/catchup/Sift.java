package io.steadytail.replica.catchup;

import io.steadytail.core.Invariant;
import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Position;
import io.steadytail.engine.Store;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.Standing;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Makes a copy that missed a purge clean, by dropping the keys whose tombstones may be gone (R8).
 *
 * <p>Being clean covers the whole era, in which more tombstones may yet go, above any floor known
 * so far. A good copy holds each of those already, so every entry is asked about.
 *
 * <p>It drops nothing on an assumption (R11). An entry that a clean peer holds in the same or an
 * older version stays, since that peer would have had the tombstone. So does one that is newer than
 * every purged tombstone, unless a peer shows a later one. The rest go only on the word of a good
 * copy. With none left, which an operator must have accepted, everything stays.
 *
 * <p>An old copy may also hold a failed write that no voter had left, and that conditional writes
 * have since gone on without (R1). So it drops every version that its peers have not reached, if
 * they hold all acknowledged writes. A peer that may be a snapshot ({@link Worth#DOUBTED}) holds
 * all that matter only if this copy is the older of the two.
 */
final class Sift {
  private final Partition partition;
  private final Store store;
  private final Supplier<Recovery> rules;
  private final List<Integer> sources;
  private final Predicate<Map<Integer, Standing>> suffice;
  private final Predicate<Map<Integer, Standing>> complete;
  private final BooleanSupplier wanted;
  private final Consumer<Boolean> done;
  private final Eras missed;
  private final boolean lossAccepted;

  /**
   * The entries of one page that no peer has vouched for yet, and the peers that have answered.
   *
   * @param doubtful those that may be deleted
   * @param deleted the keys for which a peer has shown a tombstone
   * @param unshared those that may be failed writes
   * @param rivals the keys whose entry would replace a conditional write that it is not based on
   * @param rest what the store gave beyond one message's worth, and where it goes on
   */
  private record Page(
      Map<ByteBuffer, Entry> doubtful,
      Set<ByteBuffer> deleted,
      Map<ByteBuffer, Entry> unshared,
      Set<ByteBuffer> rivals,
      Map<Integer, Standing> answered,
      Store.Page rest) {
    List<byte[]> keysInQuestion() {
      return Stream.concat(doubtful.values().stream(), unshared.values().stream())
          .distinct()
          .map(Entry::key)
          .toList();
    }
  }

  /**
   * @param suffice whether these answers, one from each source, may settle what is kept
   * @param complete whether those who gave them hold every acknowledged write
   * @param lossAccepted whether this may be the last copy of an acknowledged write
   * @param done hears whether the copy is now clean
   */
  Sift(
      Partition partition,
      Supplier<Recovery> rules,
      List<Integer> sources,
      Predicate<Map<Integer, Standing>> suffice,
      Predicate<Map<Integer, Standing>> complete,
      boolean lossAccepted,
      BooleanSupplier wanted,
      Consumer<Boolean> done) {
    this.partition = partition;
    this.store = partition.shard.store();
    this.rules = rules;
    this.sources = sources;
    this.suffice = suffice;
    this.complete = complete;
    this.lossAccepted = lossAccepted;
    this.wanted = wanted;
    this.done = done;
    this.missed = partition.state.eras();
  }

  void start() {
    Invariant.check(missed.missedPurge(), "only a copy that missed a purge is sifted");
    partition.state.markDamaged();
    partition.save();
    // One may propose a value that has since been deleted. Peers hold those that count (C7).
    partition.records.dropAll();
    nextPage(new Store.Page(List.of(), 0));
  }

  /** Waiting for the disk bounds the removals in flight, and lets earlier writes be seen. */
  private void nextPage(Store.Page rest) {
    store.whenDurable(() -> Pages.pace(partition, () -> scan(rest)));
  }

  private void scan(Store.Page rest) {
    if (!wanted.getAsBoolean()) {
      done.accept(false);
      return;
    }
    Pages.next(partition, rest, this::beginPage);
  }

  private void beginPage(List<Entry> entries, Store.Page left) {
    Page page =
        new Page(
            new LinkedHashMap<>(),
            new HashSet<>(),
            new LinkedHashMap<>(),
            new HashSet<>(),
            new TreeMap<>(),
            left);
    for (Entry entry : entries) {
      page.doubtful().put(ByteBuffer.wrap(entry.key()), entry);
      if (missed.isOldCopy()) {
        page.unshared().put(ByteBuffer.wrap(entry.key()), entry);
      }
    }
    ask(page, sources);
  }

  /**
   * Up to here, a key that a good copy lacks may have been purged. As a rule it also drops failed
   * writes, which a settled floor has ruled out (C9). An old copy drops those on a better word.
   */
  private long doubtfulUpTo(Eras eras) {
    return lossAccepted || eras.isOldCopy() ? eras.forgotten() : eras.purgedUpTo();
  }

  private void ask(Page page, List<Integer> left) {
    List<byte[]> keys = page.keysInQuestion();
    if (keys.isEmpty()) {
      endPage(page);
    } else if (left.isEmpty()) {
      judge(page);
    } else {
      partition.call(
          left.getFirst(),
          new Body.ListVersions(keys),
          answer -> {
            if (answer == null
                || !wanted.getAsBoolean()
                || !(answer.body() instanceof Body.Versions held)) {
              done.accept(false);
              return;
            }
            page.answered().put(left.getFirst(), answer.standing());
            if (!partition.missedPurge(answer.standing())) {
              held.entries().forEach(theirs -> vouch(page, theirs));
            }
            ask(page, left.subList(1, left.size()));
          });
    }
  }

  private void vouch(Page page, Entry theirs) {
    ByteBuffer key = ByteBuffer.wrap(theirs.key());
    Version held = theirs.version();
    page.doubtful()
        .computeIfPresent(key, (_, ours) -> ours.version().isAtLeast(held) ? null : ours);
    if (theirs.isTombstone()) {
      page.deleted().add(key);
    }
    page.unshared()
        .computeIfPresent(key, (_, ours) -> held.isAtLeast(ours.version()) ? null : ours);
    Entry unshared = page.unshared().get(key);
    if (unshared != null && held.step() > 1 && held.writer() != unshared.version().writer()) {
      page.rivals().add(key);
    }
  }

  private void judge(Page page) {
    if (!suffice.test(page.answered())) {
      done.accept(false);
      return;
    }
    boolean isComplete = complete.test(page.answered());
    Recovery now = rules.get();
    long vouched = vouchedUpTo(partition, now, page.answered());
    boolean areTwoGood = witnesses(now, page.answered(), Worth::showsDeletes).count() >= 2;
    for (Entry entry : page.doubtful().values()) {
      boolean wasPurged =
          entry.version().counter() <= doubtfulUpTo(missed)
              && (isComplete || areTwoGood || entry.version().counter() <= vouched);
      if (vouched >= 0 && (wasPurged || page.deleted().contains(ByteBuffer.wrap(entry.key())))) {
        drop(entry);
      }
    }
    List<Standing> doubted = witnesses(now, page.answered(), Worth.DOUBTED::equals).toList();
    if (isComplete || (areTwoGood && isOlderThan(doubted))) {
      page.unshared().values().forEach(this::drop);
    } else if (areTwoGood
        && partition.state.mayHaveLostState()
        && doubted.stream().anyMatch(this::sawAnotherDisk)) {
      // Nothing shows which is older. So only what would cost a sound peer its writes is dropped.
      page.unshared().values().stream()
          .filter(entry -> mayUndo(page, entry) && !isNewerThan(doubted, entry))
          .forEach(this::drop);
    }
    endPage(page);
  }

  /** A peer that went on with another disk of this node did so under a later fence. */
  private boolean isOlderThan(List<Standing> doubted) {
    return !partition.state.mayHaveLostState()
        && doubted.stream().anyMatch(peer -> peer.foundRank() > partition.state.lastWholeRank());
  }

  /** A peer that went on without a write has a ceiling above it (R1). */
  private static boolean isNewerThan(List<Standing> doubted, Entry unshared) {
    return doubted.stream().allMatch(peer -> unshared.version().counter() > peer.foundCeiling());
  }

  /** Whether a peer last pulled from this node in a history that was never this store's. */
  private boolean sawAnotherDisk(Standing peer) {
    return !store.replication().hasEverReached(new Position(peer.cursor().position().opening(), 0));
  }

  /** A conditional delete may have left nothing but a settled floor (C9). */
  private boolean mayUndo(Page page, Entry unshared) {
    return page.rivals().contains(ByteBuffer.wrap(unshared.key()))
        || (page.doubtful().containsKey(ByteBuffer.wrap(unshared.key()))
            && unshared.version().counter() <= missed.purgedUpTo());
  }

  private static Stream<Standing> witnesses(
      Recovery rules, Map<Integer, Standing> answered, Predicate<Worth> wanted) {
    return answered.entrySet().stream()
        .filter(peer -> wanted.test(rules.worthOf(peer.getKey(), answered)))
        .map(Map.Entry::getValue);
  }

  /**
   * The highest counter at which a good copy's lack of a key shows that it was deleted, or -1 if
   * none is good, this one included. One that was catching up during a purge may lack it for that
   * reason alone.
   */
  static long vouchedUpTo(Partition partition, Recovery rules, Map<Integer, Standing> answered) {
    boolean isGood = rules.worthOf(partition.shard.self(), answered).showsDeletes();
    long own = isGood ? partition.state.purges().completeUpTo() : -1;
    return witnesses(rules, answered, Worth::showsDeletes)
        .mapToLong(peer -> peer.stability().completeUpTo())
        .reduce(own, Math::max);
  }

  private void drop(Entry doubtful) {
    Entry held = store.get(partition.id, doubtful.key());
    if (held != null && held.version().equals(doubtful.version())) {
      store.integrity().forget(partition.id, doubtful.key());
      partition.shard.counters().add(Event.STALE_KEYS_DROPPED, 1);
    }
  }

  private void endPage(Page page) {
    Eras now = partition.state.eras();
    if (now.purged() != missed.purged()
        || now.clean() != missed.clean()
        || doubtfulUpTo(now) != doubtfulUpTo(missed)) {
      // Earlier pages were judged without knowing of this.
      done.accept(false);
    } else if (!Pages.isEnd(page.rest())) {
      nextPage(page.rest());
    } else {
      partition.state.purges().markSifted();
      partition.save();
      done.accept(true);
    }
  }
}
