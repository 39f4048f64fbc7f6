package io.steadytail.replica.paged;

import io.steadytail.core.Item;
import io.steadytail.core.Patch;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.NextPart;
import io.steadytail.engine.NextPart.Ask;
import io.steadytail.engine.PagedValues;
import io.steadytail.engine.PagedValues.View;
import io.steadytail.engine.Staging;
import io.steadytail.engine.Store;
import io.steadytail.protocol.collection.PagedRows;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.Ingest;
import io.steadytail.replica.partition.ItemSource;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies one large collection from a peer, part by part, while it may go on changing (P6).
 *
 * <p>If this replica has an earlier version of the same chain of changes, it asks only for the
 * newer pages, and stores them as one patch. Otherwise, or if those are too many, it stages all.
 */
final class PartCopy {
  private static final int MOST_SILENCES = 3;
  private static final long BUSY_RETRY_NANOS = 2_000_000;

  private final Partition partition;
  private final ShardContext shard;
  private final PagedValues values;
  private final PartCopies.Errand errand;
  private final byte[] key;
  private final Runnable done;
  private final SortedMap<Integer, byte[]> newer = new TreeMap<>();
  private long newerBytes;
  private @Nullable Staging staging;
  private Ask ask;
  private Work work;
  private int silences;

  /** {@code done} runs once, whether or not the copy has been stored. */
  PartCopy(Partition partition, PartCopies.Errand errand, Item stub, Runnable done) {
    this.partition = partition;
    this.shard = partition.shard;
    this.values = shard.store().paged();
    this.errand = errand;
    this.key = stub.key();
    this.done = done;
    work = errand.work();
    Version own = ownVersion();
    ask = Ask.first(key, stub.version().follows(own) ? own : Version.ABSENT);
  }

  void start() {
    if (!ask.since().equals(Version.ABSENT)) {
      askNext();
      return;
    }
    staging = values.stage(partition.id, key);
    if (staging == null) {
      end(); // The last copy's pages have yet to be swept.
    } else {
      work = work == Work.FOREGROUND ? Work.REPAIR : work;
      askNext();
    }
  }

  /** {@link Version#ABSENT} unless it is sound and in pages. A bad disk may have strayed. */
  private Version ownVersion() {
    PagedValues.Layout own = values.layout(partition.id, key, View.ACCEPTED);
    return own == null || partition.state.isBad() || values.isDamaged(partition.id, key)
        ? Version.ABSENT
        : own.entry().version();
  }

  private void askNext() {
    Runnable call = () -> errand.source().call(new Body.FetchPart(ask, work), this::onPart);
    if (work == Work.FOREGROUND) {
      call.run();
    } else {
      int bytes = staging == null ? 0 : shard.settings().paging().partBytes();
      shard.pacer().submit(work, new Cost(0, 0, bytes, bytes), call);
    }
  }

  private void onPart(@Nullable Exchange answer) {
    silences = answer == null ? silences + 1 : 0;
    if (answer == null && silences < MOST_SILENCES && !partition.isClosed()) {
      askNext(); // Starting over would cost all the earlier parts.
      return;
    }
    if (answer == null
        || partition.isClosed()
        || !(answer.body() instanceof Body.FoundPart(NextPart.Part part))
        || !errand.mayTake().test(part.item())) {
      end();
      return;
    }
    byte[] bytes = Objects.requireNonNull(part.item().value());
    shard.counters().add(Event.REPAIR_BYTES_FETCHED, bytes.length);
    Patch patch = Patch.decode(bytes);
    if (staging != null) {
      stage(staging, answer, part, patch);
      return;
    }
    newer.putAll(patch.pages());
    newerBytes += bytes.length;
    if (!part.item().version().follows(ask.since()) || newerBytes > PagedRows.MOST_CHANGED_BYTES) {
      copyAll();
    } else {
      goOn(answer, part, patch);
    }
  }

  private void copyAll() {
    newer.clear();
    ask = Ask.first(key, Version.ABSENT);
    start();
  }

  private void stage(Staging open, Exchange answer, NextPart.Part part, Patch patch) {
    Store.Put put = open.put(patch.pages(), part.item().version(), patch.pageCount(), work);
    if (put == Store.Put.ACCEPTED && part.next() == null) {
      shard.store().whenDurable(() -> goOn(answer, part, patch));
    } else if (put == Store.Put.ACCEPTED) {
      goOn(answer, part, patch);
    } else if (put == Store.Put.BUSY && open.isOpen()) {
      shard.loop().schedule(BUSY_RETRY_NANOS, () -> stage(open, answer, part, patch));
    } else {
      end();
    }
  }

  private void goOn(Exchange answer, NextPart.Part part, Patch patch) {
    Ask next = part.next();
    if (next != null) {
      ask = next;
      askNext();
      return;
    }
    partition.ingest.corroborate(
        answer.from(),
        answer.standing(),
        List.of(part.item()),
        from -> store(part.item(), patch, from));
  }

  private void store(Item last, Patch patch, ItemSource from) {
    Ingest.Result result = Ingest.Result.NO_BASE;
    Version own = ownVersion();
    if (!errand.mayTake().test(last)) {
      end();
      return;
    } else if (staging != null && staging.hasPages(patch.pageCount())) {
      result = partition.ingest.take(last, staging, from, work);
    } else if (staging == null && (own.equals(ask.since()) || own.follows(ask.since()))) {
      // Entries may have brought it some of these pages meanwhile.
      var all =
          new Patch(
              own,
              Objects.requireNonNull(values.layout(partition.id, key, View.ACCEPTED)).root().sum(),
              patch.pageCount(),
              patch.length(),
              patch.head(),
              new TreeMap<>(newer.headMap(patch.pageCount())),
              Patch.NO_NOTES);
      if (!own.isAtLeast(last.version())
          && !values.leadsTo(patch.baseSum(), partition.id, last, all)) {
        copyAll(); // Its own version is one that a loss has undone.
        return;
      }
      result = partition.ingest.take(last.withValue(all.encode()), from, work);
    }
    if (result == Ingest.Result.BUSY) {
      shard.loop().schedule(BUSY_RETRY_NANOS, () -> store(last, patch, from));
    } else {
      end();
    }
  }

  private void end() {
    if (staging != null) {
      staging.close();
    }
    done.run();
  }
}
