package io.steadytail.replica.chain;

import io.steadytail.core.Invariant;
import io.steadytail.protocol.quorum.Reply.Pending.Stage;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.replica.change.Waiting;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.peer.Receipt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives a slot's transactions their keys, in the order of their arrival. Those that wait for the
 * same keys share a draft, and those on other keys go on beside it. A key's own {@link Drafter}
 * takes turns with them, so neither starves the other.
 *
 * <p>This is only for speed. An entry voids each draft that has one of its keys.
 */
final class Lineup {
  private final Home home;
  private final Map<JointRequest.Id, List<JointRequest>> byId = new HashMap<>();
  private final SequencedSet<JointRequest> all = new LinkedHashSet<>();
  private final Map<ByteBuffer, JointDrafter> holders = new HashMap<>();

  /** The keys that transactions wait for. */
  private final Set<ByteBuffer> wanted = new HashSet<>();

  /** What resumes each drafter that has given way. */
  private final Map<ByteBuffer, Runnable> parked = new LinkedHashMap<>();

  private boolean scheduled;

  Lineup(Home home) {
    this.home = home;
  }

  void add(Waiting waiting) {
    var transaction = new JointRequest(waiting, home.partition.shard.now());
    all.add(transaction);
    byId.computeIfAbsent(transaction.id(), _ -> new ArrayList<>(1)).add(transaction);
    waiting.report(() -> stageOf(transaction));
    dealSoon();
  }

  /** For a key's drafter between two drafts. If so, it does nothing until {@code resume} runs. */
  boolean parks(byte[] key, Runnable resume) {
    if (isIdle()) {
      return false;
    }
    var name = ByteBuffer.wrap(key);
    dealSoon();
    boolean parks = wanted.contains(name) || holders.containsKey(name);
    if (parks) {
      parked.put(name, resume);
      Optional.ofNullable(holders.get(name)).ifPresent(JointDrafter::hurry);
    }
    return parks;
  }

  /** Null if its coordinator had better try another replica. */
  private @Nullable Stage stageOf(JointRequest transaction) {
    JointDrafter drafter = transaction.isDealt ? holders.get(transaction.firstKey()) : null;
    return home.isStuck()
        ? null
        : drafter != null && drafter.isQueued() ? Stage.QUEUED : Stage.WORKING;
  }

  boolean isIdle() {
    return all.isEmpty() && holders.isEmpty();
  }

  void onDrafterEnded() {
    if (!all.isEmpty()) {
      dealSoon();
    }
  }

  void onApplied(ChainEntry entry) {
    if (isIdle()) {
      return;
    }
    for (Receipt receipt : entry.receipts()) {
      var id = new JointRequest.Id(receipt.coordinator(), receipt.request());
      List<JointRequest> copies = List.copyOf(byId.getOrDefault(id, List.of()));
      for (JointRequest copy : copies) {
        remove(copy);
        copies.forEach(drafted -> drafted.holdUntilItsTime(copy.pending.waiting));
        home.spread.owe(copy.pending.waiting, entry.position(), receipt.answers());
      }
    }
  }

  void onSkipped() {
    all.forEach(transaction -> transaction.pending.isKnownNew = false);
  }

  /** Whether someone waits for a key. */
  boolean isAwaited(ByteBuffer key) {
    return wanted.contains(key) || parked.containsKey(key);
  }

  boolean has(JointRequest transaction) {
    return all.contains(transaction);
  }

  boolean remove(JointRequest transaction) {
    byId.computeIfPresent(
        transaction.id(),
        (_, copies) -> copies.remove(transaction) && copies.isEmpty() ? null : copies);
    return all.remove(transaction);
  }

  void decline(JointRequest transaction, Reason reason) {
    if (remove(transaction)) {
      transaction.pending.decline(home, reason);
    }
  }

  void sendToTheBack(JointRequest transaction) {
    if (all.remove(transaction)) {
      all.add(transaction);
    }
  }

  /** For the keys that a script turns out to need. It gets all or none. */
  boolean give(Collection<ByteBuffer> keys, JointDrafter drafter) {
    if (keys.stream().anyMatch(this::isBusy)) {
      return false;
    }
    keys.forEach(key -> holders.put(key, drafter));
    return true;
  }

  void release(JointDrafter drafter, Collection<ByteBuffer> keys) {
    for (ByteBuffer key : keys) {
      Invariant.check(holders.remove(key, drafter), "only its holder frees a key");
      resume(key);
    }
    if (all.isEmpty() && parked.isEmpty()) {
      wanted.clear();
      home.endIfIdle();
    } else {
      dealSoon();
    }
  }

  /** Those that have not ended are dealt again. */
  void takeBack(List<JointRequest> transactions) {
    transactions.forEach(transaction -> transaction.isDealt = false);
    if (!all.isEmpty()) {
      dealSoon();
    }
  }

  private void resume(ByteBuffer key) {
    Runnable resume = parked.remove(key);
    if (resume != null) {
      home.partition.shard.loop().execute(resume);
    }
  }

  private boolean isBusy(ByteBuffer key) {
    return holders.containsKey(key) || (home.isDrafting(key) && !parked.containsKey(key));
  }

  private void dealSoon() {
    if (!scheduled) {
      scheduled = true;
      home.partition.shard.loop().afterInput(this::deal);
    }
  }

  private void deal() {
    scheduled = false;
    wanted.clear();
    Set<JointDrafter> fresh = new LinkedHashSet<>();
    for (JointRequest transaction : List.copyOf(all)) {
      if (transaction.isDealt) {
        continue;
      }
      if (!transaction.pending.waiting.isAwaited(home.partition.shard.now())) {
        decline(transaction, Reason.BUSY);
      } else if (!deal(transaction, fresh)) {
        wanted.addAll(keysKeptFor(transaction));
      }
    }
    List.copyOf(parked.keySet()).stream()
        .filter(key -> !wanted.contains(key) && !holders.containsKey(key))
        .forEach(this::resume);
    fresh.forEach(JointDrafter::start);
    home.endIfIdle();
  }

  /** While it waits for a script, it keeps only the keys that scripts have kept it waiting for. */
  private Collection<ByteBuffer> keysKeptFor(JointRequest waiting) {
    List<ByteBuffer> slow = waiting.keys().stream().filter(home::hasASlowAuthor).toList();
    waiting.keptKeys.addAll(slow);
    return slow.isEmpty() ? waiting.keys() : waiting.keptKeys;
  }

  /** It may join one drafter that has yet to start. */
  private boolean deal(JointRequest transaction, Set<JointDrafter> fresh) {
    JointDrafter joined = null;
    for (ByteBuffer key : transaction.keys()) {
      JointDrafter holder = holders.get(key);
      if (wanted.contains(key)) {
        return false;
      } else if (fresh.contains(holder) && (joined == null || joined.equals(holder))) {
        joined = holder;
      } else if (isBusy(key)) {
        transaction.keys().stream()
            .map(holders::get)
            .filter(Objects::nonNull)
            .forEach(JointDrafter::hurry);
        return false;
      }
    }
    JointDrafter drafter = joined == null ? new JointDrafter(home, this) : joined;
    if (!drafter.admit(transaction)) {
      return false;
    }
    fresh.add(drafter);
    transaction.keys().forEach(key -> holders.put(key, drafter));
    return true;
  }
}
