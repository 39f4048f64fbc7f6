package io.steadytail.replica.chain;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.change.Sequence;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.collection.PagedRows;
import io.steadytail.protocol.collection.Work;
import io.steadytail.replica.paged.PageReader;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.ChainMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies one key's requests to a base, one after another. It has no side effects. */
final class Run {
  private static final int MOST_REQUESTS = 1024;

  /** Each request keeps its own copy of the value until the coordinators have answered. */
  private static final long MOST_BYTES = 8 << 20;

  /**
   * @param shown the answers, if they are too long for a receipt (C6)
   * @param changed whether this request or an earlier one has changed the key
   * @param isTimed whether its outcome rests on the time
   */
  record Step(
      Pending pending,
      KeptAnswers kept,
      byte @Nullable [] shown,
      Content left,
      boolean changed,
      boolean isTimed) {}

  final List<Step> steps = new ArrayList<>();
  final DraftTime clock;

  private final Basis basis;
  private Content content;
  private boolean changed;
  private long workNanos;
  private long bytes;

  Run(PageReader.Base base, DraftTime clock, Partition partition) {
    this.clock = clock;
    basis = new Basis(base, clock.agreedMillis, partition);
    content = basis.content();
  }

  /** A run takes about as much as one request may (C15). */
  boolean isFull() {
    return steps.size() == MOST_REQUESTS
        || workNanos >= Work.MAX_NANOS / 2
        || bytes >= MOST_BYTES
        || (!steps.isEmpty() && changedPageBytes() >= PagedRows.MOST_CHANGED_BYTES / 4);
  }

  private long changedPageBytes() {
    return content.pages() == null ? 0 : content.pages().changedBytes();
  }

  /** If not, {@link #apply} stops them. */
  boolean mayRunScripts() {
    return !content.isOnlyInPages();
  }

  /** Whether what the commands find depends on a time that may or may not have come (C8). */
  boolean isInDoubtFor(List<Command> commands, long latestMillis) {
    return clock.isInDoubtFor(commands, latestMillis) || DraftTime.mayEnd(content, latestMillis);
  }

  /** Whether what the commands do or answer next may rest on the time, beyond the base's life. */
  boolean needsTheTime(List<Command> commands) {
    return basis.needsTheTime(commands, content);
  }

  Interpreter.Job jobFor(List<Command> commands, long nowMillis) {
    return Interpreter.Job.of(
        basis.item.key(), clock.asOfNow(commands), content.packed(), nowMillis, this::holds);
  }

  Applied apply(List<Command> commands, long nowMillis) {
    Work work = Work.ofARequest();
    var sequence = new Sequence(content, nowMillis, this::holds, Sequence.Scripts.STOPPED, work);
    Applied applied = Commands.apply(clock.asOfNow(commands), sequence);
    workNanos += work.spentNanos();
    return Answers.fitting(commands, content, applied);
  }

  void add(Pending pending, Applied applied, boolean isTimed) {
    byte[] answers = Answers.encode(pending.request().commands(), applied.answers());
    KeptAnswers kept = KeptAnswers.of(answers);
    // Only a new version shows that a request which was read first has been applied (S6).
    changed |= applied.changes() || pending.wasReadFirst();
    content = applied.result();
    bytes += answers.length + (content.value() == null ? 0 : content.valueBytes());
    steps.add(new Step(pending, kept, kept.isDigest() ? answers : null, content, changed, isTimed));
  }

  /** What the second must check, for a draft of these steps that is offered about now. */
  ChainMessage.Base baseOf(List<Step> some, @Nullable Version record, long nowNanos) {
    boolean pastBar = true;
    long limitMillis = Long.MAX_VALUE;
    for (Step step : some) {
      pastBar &= step.pending.bar.isPastSeconds(basis.item.version());
      if (step.isTimed) {
        limitMillis = Math.min(limitMillis, clock.limitFor(step.pending, nowNanos));
      }
    }
    return basis.toCheck(pastBar, false, limitMillis, record);
  }

  Item resultOf(Step last) {
    return basis.resultOf(last.left, last.changed);
  }

  private boolean holds(Watch watch) {
    return !changed && basis.isStill(watch);
  }
}
