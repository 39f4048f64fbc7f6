package io.steadytail.client.standby;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.Coordinator;
import io.steadytail.client.Expiry;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A mirror's writes. Each key has one at a time, which is repeated until it is acknowledged. Of the
 * states that wait behind it, only the last is written.
 */
final class Writes {
  /** They may all wait at one shard that paces them, and with 512 it would take itself for full. */
  private static final int MOST_AT_ONCE = 448;

  /** A key's next state, null for absent, and who waits for it. */
  private static final class Next {
    final List<Runnable> waiters = new ArrayList<>(1);
    final byte[] key;
    FeedEvent.@Nullable Put put;

    Next(byte[] key) {
      this.key = key;
    }
  }

  private final Site standby;
  private final Coordinator writer;
  private final Map<ByteBuffer, Next> waiting = new HashMap<>();
  private final Set<ByteBuffer> underWay = new HashSet<>();

  /** The keys that wait, and are not under way. */
  private final Queue<ByteBuffer> ready = new ArrayDeque<>();

  Writes(Site standby, Coordinator writer) {
    this.standby = standby;
    this.writer = writer;
  }

  /** {@code done} runs once the standby has that state, or one that was added later. */
  void add(byte[] key, FeedEvent.@Nullable Put put, Runnable done) {
    ByteBuffer name = ByteBuffer.wrap(key);
    Next next = waiting.computeIfAbsent(name, absent -> new Next(key));
    if (next.waiters.isEmpty() && !underWay.contains(name)) {
      ready.add(name);
    }
    next.put = put;
    next.waiters.add(done);
    startMore();
  }

  private void startMore() {
    while (underWay.size() < MOST_AT_ONCE && !ready.isEmpty()) {
      ByteBuffer name = ready.remove();
      Next next = requireNonNull(waiting.remove(name));
      underWay.add(name);
      write(next.key, next.put, () -> end(name, next));
    }
  }

  private void end(ByteBuffer name, Next written) {
    underWay.remove(name);
    if (waiting.containsKey(name)) {
      ready.add(name);
    }
    written.waiters.forEach(Runnable::run);
    startMore();
  }

  private void write(byte[] key, FeedEvent.@Nullable Put put, Runnable done) {
    if (put == null) {
      standby.<Boolean>insist(
          (deadline, outcome) -> writer.delete(key, deadline, outcome), existed -> done.run());
      return;
    }
    Expiry expiry =
        put.expiresAtMillis() == Item.NEVER ? Expiry.NEVER : new Expiry.At(put.expiresAtMillis());
    if (put.type() == ValueType.STRING) {
      standby.<Boolean>insist(
          (deadline, outcome) -> writer.put(key, put.value(), expiry, deadline, outcome),
          existed -> done.run());
      return;
    }
    List<Command> restore =
        List.of(new Command.Restore(put.type(), put.value(), Expiry.lifeOf(expiry)));
    standby.<List<Answer>>insist(
        (deadline, outcome) -> writer.change(key, restore, deadline, outcome),
        answers -> {
          if (answers.getFirst().status() == Answer.Status.TOO_LARGE) {
            // A conditional write can't replace a large string. The source deleted it first, too.
            write(key, null, () -> write(key, put, done));
          } else {
            done.run();
          }
        });
  }
}
