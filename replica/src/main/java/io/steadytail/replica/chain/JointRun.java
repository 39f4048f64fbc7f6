package io.steadytail.replica.chain;

import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.change.Keyspace;
import io.steadytail.protocol.change.Sequence;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.collection.Paging;
import io.steadytail.protocol.collection.Work;
import io.steadytail.replica.paged.PageReader;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.Receipt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies transactions to the bases of their keys, one after another. It has no side effects. */
final class JointRun {
  /** What a key takes in an entry beside its value, at most, with its name counted once. */
  private static final int BYTES_BESIDE_A_KEY = 200;

  private static final int MOST_GROWTH_IN_PAGES = 2;
  private static final int RECEIPT_BYTES = 512;

  /** Their answers are kept until the coordinators have confirmed. */
  private static final long MOST_ANSWER_BYTES = 8 << 20;

  /**
   * @param shown the answers, if they are too long for a receipt (C6)
   * @param keys those that its outcome rests on
   */
  record Step(
      JointRequest transaction,
      KeptAnswers kept,
      byte @Nullable [] shown,
      Set<ByteBuffer> keys,
      Map<ByteBuffer, Content> changed,
      boolean isTimed) {}

  final List<Step> steps = new ArrayList<>();
  final DraftTime clock;

  /** Whether collections are given to commands as arrays, and not as the pages that they name. */
  final boolean readsWhole;

  private final Partition partition;
  private final Map<ByteBuffer, Basis> bases = new HashMap<>();
  private final Map<ByteBuffer, Content> contents = new HashMap<>();
  private final Set<ByteBuffer> changed = new HashSet<>();
  private long workNanos;
  private long answerBytes;
  private long loadedBytes;

  /** Of the entry, if all steps so far went into it. No step lowers it, as the last may not. */
  private long entryBytes;

  /** Each key's share of that. */
  private final Map<ByteBuffer, Long> mostBytes = new HashMap<>();

  JointRun(Partition partition, DraftTime clock, boolean readsWhole) {
    this.readsWhole = readsWhole;
    this.partition = partition;
    this.clock = clock;
  }

  /** Without {@code isRead}, its value or its pages are left out. */
  void found(PageReader.Base base, boolean isRead) {
    var key = ByteBuffer.wrap(base.item().key());
    var basis = new Basis(base, clock.agreedMillis, partition);
    Content content = basis.content();
    boolean hasValue = isRead && content.valueBytes() <= Limits.MAX_CHANGED_VALUE_BYTES;
    bases.put(key, basis);
    loadedBytes += isRead ? Math.max(0, content.valueBytes()) : 0;
    // Its pages stay with its basis, since a command may give the value to another key.
    contents.put(
        key,
        content.pages() == null || (!readsWhole && !content.isOnlyInPages())
            ? content
            : new Content(
                hasValue ? content.packed().value() : null,
                content.valueBytes(),
                content.expiresAtMillis(),
                content.type()));
  }

  boolean has(ByteBuffer key) {
    return bases.containsKey(key);
  }

  /** Whether it needs a value that an earlier transaction was to overwrite, and did not. */
  boolean lacksAValueFor(JointRequest transaction) {
    return !Transactions.onlyOverwrites(transaction.commands())
        && transaction.keys().stream()
            .anyMatch(key -> has(key) && isUnread(contentOf(key)) && couldBeRead(key));
  }

  /** If not, another run would lack the value too, so the transaction is over the limit. */
  private boolean couldBeRead(ByteBuffer key) {
    Content base = basisOf(key).content();
    return contentOf(key).valueBytes() <= Limits.MAX_CHANGED_VALUE_BYTES
        && (base.pages() == null || !base.isOnlyInPages());
  }

  Version versionOf(ByteBuffer key) {
    return basisOf(key).item.version();
  }

  /** A run takes about as much as one request may (C15). */
  boolean isFull() {
    return workNanos >= Work.MAX_NANOS / 2 || answerBytes >= MOST_ANSWER_BYTES;
  }

  /** Whether what it finds depends on a time that may or may not have come (C8). */
  boolean isInDoubtFor(JointRequest transaction, long latestMillis) {
    for (ByteBuffer key : transaction.keys()) {
      if (DraftTime.mayEnd(contents.getOrDefault(key, Content.ABSENT), latestMillis)) {
        return true;
      }
    }
    return clock.isInDoubtFor(transaction.commands(), latestMillis);
  }

  boolean needsTheTime(JointRequest transaction) {
    for (ByteBuffer key : transaction.keys()) {
      if (has(key) && basisOf(key).needsTheTime(transaction.commands(), contentOf(key))) {
        return true;
      }
    }
    return false;
  }

  /** Its outcome, if it need not run for that to be known. */
  @Nullable Applied foregone(JointRequest transaction) {
    List<Command> commands = transaction.commands();
    boolean holds =
        Transactions.watchesHold(
            transaction.pending.request().key(),
            commands,
            (key, watch) -> !changed.contains(key) && basisOf(key).isStill(watch));
    if (!holds) {
      return Transactions.aborted(commands);
    }
    return Transactions.onlyOverwrites(commands)
            || bytesOf(transaction, Map.of()) <= Answers.MAX_BYTES
        ? null
        : Transactions.overLimit(commands);
  }

  Interpreter.Job jobFor(JointRequest transaction, long nowMillis) {
    Map<ByteBuffer, Content> own = new HashMap<>();
    transaction.keys().forEach(key -> own.put(key, contentOf(key)));
    List<Command> commands = clock.asOfNow(transaction.commands());
    return Interpreter.Job.of(transaction.pending.request().key(), commands, own, nowMillis);
  }

  Applied apply(Interpreter.Job job) {
    Work work = Work.ofARequest();
    var keys = new Keyspace(job.key(), job.bases(), job.nowMillis(), work);
    Applied applied = Transactions.apply(job.commands(), keys, Sequence.Scripts.NONE);
    workNanos += work.spentNanos();
    return applied;
  }

  /** Returns false if it must wait for the next draft, since this one's entry has no room. */
  boolean add(JointRequest transaction, Applied outcome) {
    Applied applied =
        Transactions.isOverLimit(outcome.answers())
                || bytesOf(transaction, outcome.changed()) <= Transactions.MAX_BYTES
            ? outcome
            : Transactions.overLimit(transaction.commands());
    // One that is over a limit was refused whatever its keys hold, and they might not fit.
    Set<ByteBuffer> keys =
        Transactions.isOverLimit(applied.answers()) ? Set.of() : Set.copyOf(transaction.keys());
    long bytes = entryBytes + RECEIPT_BYTES;
    Map<ByteBuffer, Long> grown = new HashMap<>();
    for (ByteBuffer key : keys) {
      Content left = applied.changed().getOrDefault(key, contentOf(key));
      long own = mostItemBytes(key, left);
      long earlier = mostBytes.getOrDefault(key, 0L);
      if (own > earlier) {
        bytes += own - earlier;
        grown.put(key, own);
      }
    }
    if (steps.isEmpty() && bytes > ChainEntry.MAX_BYTES && !fitsInPages(keys, applied)) {
      return add(transaction, Transactions.overLimit(transaction.commands()));
    }
    if (!steps.isEmpty() && (bytes > ChainEntry.MAX_BYTES || bases.size() > ChainEntry.MAX_ITEMS)) {
      return false;
    }
    entryBytes = bytes;
    mostBytes.putAll(grown);
    boolean isTimed = needsTheTime(transaction);
    byte[] answers = Answers.encode(transaction.commands(), applied.answers());
    KeptAnswers kept = KeptAnswers.of(answers);
    answerBytes += answers.length;
    contents.putAll(applied.changed());
    changed.addAll(applied.changed().keySet());
    steps.add(
        new Step(
            transaction, kept, kept.isDigest() ? answers : null, keys, applied.changed(), isTimed));
    return true;
  }

  long loadedBytes() {
    return loadedBytes;
  }

  long answerBytes() {
    return answerBytes;
  }

  /** What some first steps leave of their keys. */
  List<Item> itemsOf(List<Step> some) {
    Map<ByteBuffer, Boolean> isWritten = new TreeMap<>();
    Map<ByteBuffer, Content> left = new HashMap<>();
    for (Step step : some) {
      step.keys.forEach(
          key -> isWritten.merge(key, !step.transaction.onlyReads(), Boolean::logicalOr));
      left.putAll(step.changed);
    }
    List<Item> items = new ArrayList<>(isWritten.size());
    isWritten.forEach(
        (key, written) -> {
          Item item = written ? resultOf(key, left) : basisOf(key).writeBack();
          if (item != null) {
            items.add(item);
          }
        });
    return items;
  }

  private Item resultOf(ByteBuffer key, Map<ByteBuffer, Content> left) {
    Basis basis = basisOf(key);
    return basis.resultOf(left.getOrDefault(key, basis.content()), left.containsKey(key));
  }

  /** The draft of some first steps. */
  Draft draftOf(Author author, List<Step> some, List<Receipt> receipts) {
    Map<ByteBuffer, Boolean> pastBars = new TreeMap<>();
    long limitMillis = Long.MAX_VALUE;
    for (Step step : some) {
      for (ByteBuffer key : step.keys) {
        boolean isPast =
            step.transaction.onlyReads()
                || step.transaction.barOf(key).isPastSeconds(versionOf(key));
        pastBars.merge(key, isPast, Boolean::logicalAnd);
      }
      step.transaction.timedBy = step.isTimed ? clock : null;
      if (step.isTimed) {
        long own = clock.limitFor(step.transaction.pending, partition.shard.now());
        limitMillis = Math.min(limitMillis, own);
      }
    }
    long limit = limitMillis;
    List<ChainMessage.Base> checks = new ArrayList<>();
    pastBars.forEach((key, isPast) -> checks.add(basisOf(key).toCheck(isPast, true, limit, null)));
    return new Draft(author, checks, itemsOf(some), receipts);
  }

  private long mostItemBytes(ByteBuffer key, Content left) {
    Content base = basisOf(key).content();
    long bytes = sizeOf(key, left);
    if (left.type() != ValueType.STRING) {
      bytes = MOST_GROWTH_IN_PAGES * Math.max(bytes, sizeOf(key, base));
      bytes += base.pages() == null ? 0 : Paging.MOST_NOTE_BYTES;
    }
    return BYTES_BESIDE_A_KEY + key.remaining() + bytes;
  }

  private boolean fitsInPages(Set<ByteBuffer> keys, Applied applied) {
    List<byte[]> names = keys.stream().map(ByteBuffer::array).toList();
    List<Item> items = keys.stream().map(key -> resultOf(key, applied.changed())).toList();
    return ChainEntry.bytes(names, items, List.of()) + RECEIPT_BYTES <= ChainEntry.MAX_BYTES;
  }

  private long bytesOf(JointRequest transaction, Map<ByteBuffer, Content> results) {
    long bytes = 0;
    for (ByteBuffer key : transaction.keys()) {
      Content content = results.getOrDefault(key, contentOf(key));
      if (isUnread(content) || content.isOnlyInPages()) {
        return Long.MAX_VALUE; // An entry has the items of all its keys.
      }
      bytes += key.remaining() + sizeOf(key, content);
    }
    return bytes;
  }

  private static boolean isUnread(Content content) {
    return content.exists() && content.value() == null && content.pages() == null;
  }

  private static long sizeOf(ByteBuffer key, Content content) {
    return key.remaining() + Math.max(0L, content.valueBytes());
  }

  private Basis basisOf(ByteBuffer key) {
    return Objects.requireNonNull(bases.get(key));
  }

  private Content contentOf(ByteBuffer key) {
    return Objects.requireNonNull(contents.get(key));
  }
}
