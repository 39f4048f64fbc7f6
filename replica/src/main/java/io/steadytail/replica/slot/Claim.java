package io.steadytail.replica.slot;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.peer.Intent;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An entry that may be decided, from its offer until its position is durable here (S7). Neither its
 * age nor a purge ends it, since neither shows that it was not decided.
 */
public final class Claim {
  private static final int INDEX_BYTES_EACH = 64;

  private final SlotLog log;
  final long position;
  final int era;

  /** Null if only the claim was inherited. It then covers the whole slot. */
  final @Nullable ChainEntry entry;

  final boolean joint;

  /** Null unless it is an intent's. */
  final @Nullable Ballot accepted;

  /** That of the stamp which it began under. Unlike a ballot's, it changes with a seal too. */
  private final long fence;

  private final boolean inherited;

  /** The replica's settled floor when it began here. */
  final long settled;

  final long sinceNanos;

  private @Nullable Set<Runnable> waiting;

  /** Whether its very entry has gone into the log. A rival may give one version another value. */
  boolean isTaken;

  final int bytes;
  final int indexBytes;

  Claim(
      SlotLog log,
      long position,
      int era,
      @Nullable ChainEntry entry,
      boolean joint,
      @Nullable Ballot accepted,
      boolean inherited) {
    this.log = log;
    this.position = position;
    this.era = era;
    this.entry = entry;
    this.joint = joint;
    this.accepted = accepted;
    this.inherited = inherited;
    fence = log.partition.stamp().fence();
    settled = log.partition.state.eras().settled();
    sinceNanos = log.partition.shard.now();
    bytes = entry == null ? 0 : entry.bytes();
    indexBytes = entry == null ? 0 : indexBytesOf(entry);
  }

  private static int indexBytesOf(ChainEntry entry) {
    int sum = 0;
    for (Item item : entry.items()) {
      sum += INDEX_BYTES_EACH + item.key().length;
    }
    return sum;
  }

  /** For a home's own, once all who were sent the offer have refused it. */
  public void withdraw() {
    log.endClaims(this::equals);
  }

  /** Whether its entry, or a rival, has reached the log, so that only a sync is missing. */
  public boolean isDecided() {
    return position <= log.position();
  }

  /** The task runs in a later turn. */
  public void afterwards(Runnable task) {
    waiting = waiting == null ? new LinkedHashSet<>() : waiting;
    waiting.add(task);
  }

  /** Returns false if the claim has ended, so that the task is on its way. */
  public boolean cancel(Runnable task) {
    return waiting != null && waiting.remove(task);
  }

  boolean isAwaited() {
    return waiting != null;
  }

  void onEnded() {
    if (waiting != null) {
      waiting.forEach(log.partition.shard.loop()::execute);
      waiting = null;
    }
  }

  /** S7: a reader that has seen one of a transaction's results must find the others. */
  boolean holdsUpRead(byte[] key, long arrivedNanos) {
    return joint && (inherited || sinceNanos - arrivedNanos <= 0) && covers(key);
  }

  /**
   * S7: whether this is a home's undecided transaction, and that version came after its base. The
   * transaction would precede that write. So until it is decided, the write must not count as held
   * here, or someone could see it and then miss the transaction at the other two.
   */
  boolean isOvertakenBy(byte[] key, Version version) {
    return entry != null
        && joint
        && accepted == null
        && !isDecided()
        && covers(key)
        && !versionIn(entry, key).isAtLeast(version);
  }

  /** An entry has no item for an absent key that was only read. */
  private static Version versionIn(ChainEntry entry, byte[] key) {
    for (Item item : entry.items()) {
      if (Arrays.equals(item.key(), key)) {
        return item.version();
      }
    }
    return Version.ABSENT;
  }

  @Nullable Intent intent() {
    return entry == null || accepted == null ? null : new Intent(accepted, entry);
  }

  boolean covers(byte[] key) {
    return entry == null || entry.keys().stream().anyMatch(own -> Arrays.equals(own, key));
  }

  /** Whether it is from an earlier fence or epoch, whose other holder may be gone. */
  boolean isOld() {
    return inherited || fence != log.partition.stamp().fence();
  }
}
