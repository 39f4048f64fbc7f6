package io.steadytail.replica.serve;

import io.steadytail.core.Loop;
import io.steadytail.engine.Lookups;
import io.steadytail.engine.Lookups.Use;
import io.steadytail.engine.Store;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests that are at hand in batches, in their order, and never waits for more.
 *
 * <p>Most of a request's time goes in waiting for memory, so a batch's memory is fetched together.
 */
final class Inbox {
  /** Answers the requests. */
  interface Server {
    /** Null if this shard doesn't hold it. */
    @Nullable Partition partitionOf(Request request);

    void beginBatch();

    void serve(Link link, Request request, @Nullable Partition partition);
  }

  private final Loop loop;
  private final Store store;
  private final Server server;
  private final List<Link> links = new ArrayList<>();
  private final List<Request> requests = new ArrayList<>();
  private final @Nullable Partition[] partitions = new Partition[Lookups.MAX];
  private final Partition[] written = new Partition[Lookups.MAX];
  private final Lookups lookups = new Lookups();
  private final Runnable endOfInput = this::endOfInput;
  private boolean due;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  Inbox(Loop loop, Store store, Server server) {
    this.loop = loop;
    this.store = store;
    this.server = server;
  }

  void add(Link link, Request request) {
    links.add(link);
    requests.add(request);
    if (requests.size() == Lookups.MAX) {
      serveAll();
    } else if (!due) {
      due = true;
      loop.afterInput(endOfInput);
    }
  }

  private void endOfInput() {
    due = false;
    if (!requests.isEmpty()) {
      serveAll();
    }
  }

  /** Serving a request never changes which partitions the shard holds. */
  private void serveAll() {
    int count = requests.size();
    server.beginBatch();
    for (int i = 0; i < count; i++) {
      partitions[i] = server.partitionOf(requests.get(i));
    }
    if (count > 1) {
      prefetchPartitions(count);
      prefetchKeys(count);
    }
    for (int i = 0; i < count; i++) {
      server.serve(links.get(i), requests.get(i), partitions[i]);
    }
    links.clear();
    requests.clear();
  }

  /** Misses overlap only in a short loop, so each loop loads a few objects of every request. */
  private void prefetchPartitions(int count) {
    long sum = 0;
    int writes = 0;
    for (int i = 0; i < count; i++) {
      Partition partition = partitions[i];
      if (partition != null) {
        sum += partition.attempt() + partition.stamp().epoch();
        written[writes] = partition;
        writes += isOfWrite(requests.get(i)) ? 1 : 0;
      }
    }
    for (int i = 0; i < count; i++) {
      Partition partition = partitions[i];
      if (partition != null) {
        sum += partition.time.touch() + (partition.state.isSealed() ? 1 : 0);
      }
    }
    for (int i = 0; i < writes; i++) {
      sum += written[i].reservations.touch();
    }
    for (int i = 0; i < writes; i++) {
      PartitionState state = written[i].state;
      sum += state.eras().admission() + state.watermarks().lapsed();
      sum += written[i].ingest.hasCopied() ? 1 : 0;
    }
    touched = sum;
  }

  private static boolean isOfWrite(Request request) {
    return !(request instanceof Request.Read read) || read.writer() != Request.Read.NO_WRITER;
  }

  private void prefetchKeys(int count) {
    lookups.clear();
    for (int i = 0; i < count; i++) {
      Partition partition = partitions[i];
      if (partition != null && requests.get(i) instanceof Request.Read read) {
        lookups.add(
            partition.id, read.key(), read.want() == Request.Want.VALUE ? Use.VALUE : Use.VERSION);
      } else if (partition != null && requests.get(i) instanceof Request.Write write) {
        lookups.add(partition.id, write.item().key(), Use.VERSION);
      }
    }
    store.prefetch(lookups);
  }
}
