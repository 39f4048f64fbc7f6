package io.steadytail.replica.feed;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Cost;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Position;
import io.steadytail.engine.Replication;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.feed.FeedMessage.Answer;
import io.steadytail.protocol.feed.FeedMessage.Answers;
import io.steadytail.protocol.feed.FeedMessage.Ask;
import io.steadytail.protocol.feed.FeedMessage.Check;
import io.steadytail.protocol.feed.FeedMessage.End;
import io.steadytail.protocol.feed.FeedMessage.Listed;
import io.steadytail.protocol.feed.FeedMessage.Page;
import io.steadytail.protocol.feed.FeedMessage.Question;
import io.steadytail.protocol.feed.FeedMessage.Verdict;
import io.steadytail.protocol.feed.Place;
import io.steadytail.protocol.quorum.Reply.Listed.State;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.serve.Desk.Partitions;
import io.steadytail.replica.serve.Scans;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Answers one {@link Ask}, a few partitions at a time. Each answer is a vote (R2): it shows one
 * whole replica's durable state at one instant.
 */
final class Answering {
  /** Entries listed or checked. So many take about a tenth of a millisecond. */
  private static final int STEPS_PER_SLICE = 256;

  private static final int STEPS_PER_PARTITION = 3;

  /** What an entry takes in a message, besides its key and value. */
  private static final long ENTRY_BYTES = 32;

  /** An entry also costs time, and one that the prefix leaves out costs nothing else. */
  private static final int LEAST_CHARGE_BYTES = 128;

  private final ShardContext shard;
  private final Replication log;
  private final Partitions held;
  private final Ask ask;
  private final Consumer<FeedMessage> done;
  private final List<Answer> answers = new ArrayList<>();
  private final PageValues values;
  private int asked;
  private int steps;
  private long roomBytes;
  private long unpaidBytes;

  Answering(ShardContext shard, Partitions held, Ask ask, Consumer<FeedMessage> done) {
    this.shard = shard;
    this.held = held;
    this.ask = ask;
    this.done = done;
    log = shard.store().replication();
    values = new PageValues(shard);
    roomBytes = ask.bytes();
  }

  void start() {
    Slices.submit(shard, new Cost(0, 0, 0, unpaidBytes), this::slice);
    unpaidBytes = 0;
  }

  private void slice() {
    shard.peers().lease().check();
    for (steps = 0; asked < ask.questions().size(); asked++) {
      Question question = ask.questions().get(asked);
      Partition partition = held.partitionAt(question.partition());
      if (partition == null || !partition.votes() || !partition.isWhole()) {
        continue;
      } else if (partition.isSaving() || steps >= STEPS_PER_SLICE) {
        partition.whenSaved(this::start);
        return;
      }
      answers.add(answer(partition, question));
    }
    values.read(() -> done.accept(new Answers(ask.id(), answers)));
  }

  private Answer answer(Partition partition, Question question) {
    long nowMillis = partition.time.shown().millis();
    List<Verdict> verdicts = new ArrayList<>(question.checks().size());
    for (Check check : question.checks()) {
      verdicts.add(judge(partition, check, nowMillis));
    }
    steps += STEPS_PER_PARTITION + verdicts.size();
    Place after = question.after();
    return new Answer(
        partition.id,
        partition.stamp(),
        partition.state.eras().tombstonesPurged(),
        partition.state.watermarks().loss().nameOrMark(),
        partition.time.leastMillis(),
        verdicts,
        after == null ? null : list(partition, after, question.upTo(), nowMillis));
  }

  private Verdict judge(Partition partition, Check check, long nowMillis) {
    Entry entry = shard.store().get(partition.id, check.key());
    if (entry == null) {
      // Members purge a tombstone at different times. One that it never had would rank higher.
      boolean purged =
          check.deleted() && check.version().counter() <= partition.state.eras().forgotten();
      return purged ? Verdict.SAME : Verdict.OLDER;
    } else if (!entry.version().isAtLeast(check.version())) {
      return Verdict.OLDER;
    }
    return entry.version().equals(check.version())
            && Scans.stateOf(partition, entry, nowMillis) != State.UNSURE
        ? Verdict.SAME
        : Verdict.REACHED;
  }

  private Page list(Partition partition, Place after, long upTo, long nowMillis) {
    Position from =
        after.equals(Place.END) ? log.head() : new Position(after.opening(), after.sequence());
    boolean restarted = !log.hasReached(from);
    int lastStep = steps + Math.min(2 * shard.settings().pageEntries(), Question.MAX_CHECKS);
    List<Listed> entries = new ArrayList<>();
    Position next =
        log.walk(
            partition.id,
            restarted ? 0 : from.sequence(),
            upTo,
            entry -> {
              boolean fits = roomBytes > 0 && steps < lastStep;
              if (fits) {
                add(partition, entry, entries, nowMillis);
              }
              return fits;
            });
    if (next.equals(log.head())) {
      return new Page(entries, placeOf(next), End.HEAD, restarted, pulledBy(partition));
    }
    End end = roomBytes > 0 && steps < lastStep ? End.AS_ASKED : End.NO_ROOM;
    return new Page(entries, placeOf(next), end, restarted, Map.of());
  }

  private void add(Partition partition, Entry entry, List<Listed> entries, long nowMillis) {
    steps++;
    long bytes = 0;
    byte[] prefix = ask.prefix();
    int compared = Math.min(prefix.length, entry.key().length);
    if (Arrays.equals(entry.key(), 0, compared, prefix, 0, prefix.length)) {
      var item = new Item(entry.key(), entry.version(), entry.expiresAtMillis(), null);
      State state = Scans.stateOf(partition, entry, nowMillis);
      entries.add(new Listed(item, state));
      bytes = ENTRY_BYTES + entry.key().length;
      unpaidBytes += bytes;
      if (ask.withValues() && !entry.isTombstone()) {
        bytes += entry.valueBytes();
        values.add(partition.id, entry, entries);
      }
    }
    roomBytes -= Math.max(bytes, LEAST_CHARGE_BYTES);
  }

  private static Map<Integer, Place> pulledBy(Partition partition) {
    Map<Integer, Place> pulled = new TreeMap<>();
    for (int peer : partition.sources()) {
      pulled.put(peer, placeOf(partition.state.cursorInto(peer).position()));
    }
    return pulled;
  }

  private static Place placeOf(Position position) {
    return new Place(position.opening(), position.sequence());
  }
}
