package io.steadytail.replica.rounds;

import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.partition.HeldRecords;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Eras;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a key's spent record says of requests that a round may have applied before the switch. */
public final class PastRounds {
  public static final PastRounds NONE = new PastRounds(Version.ABSENT, new Receipts());

  /** The second must have no higher record, or the home has missed a round (S14). */
  public final Version rank;

  private final Receipts receipts;

  private PastRounds(Version rank, Receipts receipts) {
    this.rank = rank;
    this.receipts = receipts;
  }

  /** {@code done} may run at once. It gets null if the record is open or can't be read. */
  public static void load(Partition partition, byte[] key, Consumer<@Nullable PastRounds> done) {
    Entry record = partition.records.get(key);
    if (record == null || HeldRecords.isOpen(record)) {
      done.accept(record == null ? NONE : null);
      return;
    }
    var shard = partition.shard;
    long deadlineNanos = shard.now() + shard.settings().retryInterval().toNanos();
    Consumer<byte @Nullable []> read =
        value ->
            done.accept(
                value == null
                    ? null
                    : new PastRounds(
                        record.version(), KeyRecord.decode(record.with(value)).receipts()));
    shard.store().readValue(partition.records.id, key, Work.FOREGROUND, deadlineNanos, read);
  }

  public @Nullable KeptAnswers answersTo(Request.Change request, Eras eras) {
    return receipts.answersTo(request, eras);
  }

  public boolean mayHaveApplied(Request.Change request) {
    Receipts.Receipt last = receipts.of(request.coordinator());
    return (last != null && last.number() >= request.number())
        || receipts.mayHaveForgotten(request.mark());
  }
}
