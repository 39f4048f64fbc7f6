package io.steadytail.replica.change;

import io.steadytail.core.Limits;
import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Seen;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.HeldRecords;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.Body;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one key's rounds, one at a time, for as long as requests wait (C4). */
final class Proposer {
  /** With that many receipts of the largest size, a record still fits in a stored value. */
  private static final int MOST_IN_A_BATCH = 1024;

  /** Each command may copy the whole value, and reads wait while the loop applies a batch. */
  private static final long MOST_BYTES_COPIED = 8 << 20;

  private static final int LEAST_BYTES_A_COMMAND = 1024;

  /** Waits start at these shares of the retry interval, and double with each failed round. */
  private static final int RETRY_PER_PATIENCE = 10;

  private static final int RETRY_PER_BACK_OFF = 500;
  private static final int MOST_DOUBLINGS = 9;

  private final Acceptor own;
  private final Partition partition;
  private final ShardContext shard;
  private final byte[] key;
  private final Runnable idle;
  private final Queue<Waiting> queue = new ArrayDeque<>();
  private boolean closing;
  private int failures;
  private Version knownExpiry = Version.ABSENT;

  /** A request, and where its one reply goes. */
  record Waiting(Request.Change request, long deadlineNanos, Consumer<Reply> reply) {
    void decline(Reason reason) {
      reply.accept(new Reply.Declined(request.id(), reason));
    }
  }

  /**
   * @param idle runs once nothing is left to do, after which this object is not used
   */
  Proposer(Acceptor own, byte[] key, Runnable idle) {
    this.own = own;
    this.partition = own.partition;
    this.shard = partition.shard;
    this.key = key;
    this.idle = idle;
    // Deferred, so that the first round takes all the requests that are at hand.
    shard.loop().execute(this::next);
  }

  void add(Waiting waiting) {
    queue.add(waiting);
  }

  /** Asks for a round, an empty one if need be, while the key's record is open. */
  void close() {
    closing = true;
  }

  private void next() {
    boolean votes = partition.votes();
    long now = shard.now();
    for (int left = queue.size(); left > 0; left--) {
      Waiting waiting = queue.remove();
      if (votes && now - waiting.deadlineNanos() < 0) {
        queue.add(waiting);
      } else {
        waiting.decline(votes ? Reason.BUSY : Reason.CATCHING_UP);
      }
    }
    closing &=
        votes && failures <= MOST_DOUBLINGS && HeldRecords.isOpen(partition.records.get(key));
    if (queue.isEmpty() && !closing) {
      idle.run();
    } else {
      prepare();
    }
  }

  private void prepare() {
    Entry held = shard.store().get(partition.id, key);
    if (held != null && held.version().isExpiry() && held.version().isAtLeast(knownExpiry)) {
      knownExpiry = held.version();
    }
    own.promises.see(Ballot.of(partition.records.newestRank(key)).number());
    Ballot ballot = own.reign().withNumber(own.promises.nextNumber(partition.place()));
    var opening =
        new Planner.Opening(key, ballot, batch(held), partition.time.agreedMillis(), knownExpiry);
    poll(
        new Body.Prepare(key, ballot),
        (one, other) -> follow(opening, (Body.Promise) one, (Body.Promise) other));
  }

  private List<Request.Change> batch(@Nullable Entry held) {
    long valueBytes = Math.max(LEAST_BYTES_A_COMMAND, held == null ? 0 : held.valueBytes());
    long copiedBytes = 0;
    List<Request.Change> batch = new ArrayList<>();
    for (Waiting waiting : queue) {
      if (batch.size() == MOST_IN_A_BATCH || copiedBytes >= MOST_BYTES_COPIED) {
        break;
      }
      List<Command> commands = waiting.request().commands();
      valueBytes = Math.min(valueBytes + Commands.bytes(commands), Limits.MAX_CHANGED_VALUE_BYTES);
      copiedBytes += commands.size() * valueBytes;
      batch.add(waiting.request());
    }
    return batch;
  }

  private void follow(Planner.Opening opening, Body.Promise one, Body.Promise other) {
    switch (new Planner(opening, one, other).plan(shard.settings().receipts())) {
      case Plan.Steps plan -> take(plan, 0);
      case Plan.PrepareAgain(Version tombstone) -> {
        knownExpiry = tombstone;
        next();
      }
      case Plan.Refuse _ -> {
        opening.batch().forEach(_ -> answer(Optional.empty()));
        backOff();
      }
    }
  }

  private void take(Plan.Steps plan, int step) {
    if (step < plan.steps().size()) {
      poll(plan.steps().get(step), (_, _) -> take(plan, step + 1));
      return;
    }
    shard.counters().add(Event.ROUNDS, 1);
    plan.answers().forEach(this::answer);
    failures = 0;
    closing = false;
    next();
  }

  /** The batch is the head of the queue, which only grows during a round. */
  private void answer(Optional<Seen> seen) {
    Waiting waiting = queue.remove();
    shard.counters().add(seen.isPresent() ? Event.CHANGES : Event.CHANGES_REFUSED, 1);
    if (seen.isPresent()) {
      waiting.reply().accept(new Reply.Changed(waiting.request().id(), seen.get()));
    } else {
      waiting.decline(Reason.OLD_ERA);
    }
  }

  private void poll(Body.Step step, BiConsumer<Body.Vote, Body.Vote> carried) {
    new Poll(own, step, doubled(RETRY_PER_PATIENCE), carried, this::backOff).send();
  }

  private void backOff() {
    long nanos = doubled(RETRY_PER_BACK_OFF);
    failures++;
    shard.counters().add(Event.ROUNDS_FAILED, 1);
    shard.loop().schedule(nanos / 2 + shard.loop().random().nextLong(nanos), this::next);
  }

  private long doubled(int sharesOfRetry) {
    long retryNanos = shard.settings().retryInterval().toNanos();
    return Math.min(
        (retryNanos / sharesOfRetry) << Math.min(failures, MOST_DOUBLINGS), 4 * retryNanos);
  }
}
