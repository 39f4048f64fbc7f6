package io.steadytail.replica.chain;

import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.replica.change.Waiting;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A request on several keys, at its home. */
final class JointRequest {
  final Pending pending;

  /** Whether a {@link JointDrafter} has it. */
  boolean isDealt;

  /** Those for which it stays first in line while it waits for a script on another. */
  final Set<ByteBuffer> keptKeys = new HashSet<>(0);

  /** How many of its drafts have come to nothing. */
  int losses;

  /** How many times its scripts have turned out to need further keys. */
  int trials;

  /** The time of its last draft, if that rests on it. */
  @Nullable DraftTime timedBy;

  /** The same in each copy of it. */
  record Id(long coordinator, long request) {}

  private final SequencedMap<ByteBuffer, Bar> bars = new LinkedHashMap<>();

  JointRequest(Waiting waiting, long arrivedNanos) {
    pending = new Pending(waiting, arrivedNanos);
    need(Transactions.keysOf(waiting.request().key(), commands()));
  }

  Id id() {
    return new Id(pending.request().coordinator(), pending.request().number());
  }

  /** For any copy's answer, which may rest on a time that this one's draft put ahead (S16). */
  void holdUntilItsTime(Waiting copy) {
    if (timedBy != null) {
      copy.holdUntil(timedBy.reachedNanos);
    }
  }

  ByteBuffer firstKey() {
    return bars.firstEntry().getKey();
  }

  List<Command> commands() {
    return pending.request().commands();
  }

  /** It then gives no key a new version, so no write that is only reserved concerns it. */
  boolean onlyReads() {
    return Transactions.onlyReads(commands());
  }

  /** Those that it names, and those that its scripts have touched. */
  Set<ByteBuffer> keys() {
    return bars.keySet();
  }

  void need(Collection<ByteBuffer> keys) {
    keys.forEach(key -> bars.computeIfAbsent(key, _ -> new Bar(null)));
  }

  Bar barOf(ByteBuffer key) {
    return Objects.requireNonNull(bars.get(key));
  }
}
