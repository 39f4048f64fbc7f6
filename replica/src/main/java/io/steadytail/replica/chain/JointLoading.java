package io.steadytail.replica.chain;

import io.steadytail.engine.Entry;
import io.steadytail.engine.PagedValues.View;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.replica.paged.PageReader;
import io.steadytail.replica.partition.Partition;
import java.nio.ByteBuffer;
import java.util.List;

/** Takes the bases that a transaction still lacks, all at once. */
@SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole key.
final class JointLoading {
  private final Partition partition;
  private final Lineup lineup;
  private final List<JointRequest> batch;
  private final JointRequest transaction;
  private final JointRun run;
  private final Runnable resume;
  private boolean isStarting = true;
  private int awaited;
  boolean isOverLimit;

  /** {@code resume} runs only if it is not done within this call. */
  JointLoading(
      Home home,
      Lineup lineup,
      List<JointRequest> batch,
      JointRequest transaction,
      JointRun run,
      Runnable resume) {
    this.partition = home.partition;
    this.lineup = lineup;
    this.batch = batch;
    this.transaction = transaction;
    this.run = run;
    this.resume = resume;
    boolean needsValues = !Transactions.onlyOverwrites(transaction.commands());
    long bytes = 0;
    for (ByteBuffer key : transaction.keys()) {
      Entry held = needsValues ? partition.shard.store().get(partition.id, key.array()) : null;
      bytes += held == null ? 0 : Math.max(0, held.valueBytes());
    }
    // The store's sizes may be outdated, so this only keeps far too much from being read.
    isOverLimit = bytes > 4L * Transactions.MAX_BYTES;
    for (ByteBuffer key : transaction.keys()) {
      if (!isOverLimit && !run.has(key)) {
        awaited++;
        Bases.take(home, key.array(), needsValues, new Taking(key.array()));
      }
    }
    isStarting = false;
  }

  boolean isDone() {
    return awaited == 0;
  }

  private final class Taking implements Bases.Taker {
    private final byte[] key;

    Taking(byte[] key) {
      this.key = key;
    }

    @Override
    public void take(PageReader.Base base) {
      run.found(base, !Transactions.onlyOverwrites(transaction.commands()));
      onEnded();
    }

    @Override
    public PageReader reader() {
      return new PageReader(partition, key, View.ACCEPTED);
    }

    /** The batch's later transactions start from the same pages. */
    @Override
    public List<Command> commands() {
      if (run.readsWhole) {
        return List.of(new Command.Look(true));
      }
      return batch.stream()
          .map(each -> each.pending.request())
          .flatMap(each -> Transactions.commandsOn(key, each.key(), each.commands()).stream())
          .toList();
    }

    @Override
    public void takeUnread(Entry held) {
      var content = new Content(null, held.valueBytes(), held.expiresAtMillis(), held.type());
      run.found(new PageReader.Base(held.with(new byte[0]), content), false);
      onEnded();
    }

    @Override
    public void unreadable() {
      lineup.decline(transaction, Reason.ABSTAINS);
      onEnded();
    }
  }

  private void onEnded() {
    if (--awaited == 0 && !isStarting) {
      resume.run();
    }
  }
}
