package io.steadytail.replica.serve;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Store;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Request.Want;
import io.steadytail.replica.ReplicaCounters;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.ItemSource;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import java.util.List;

/** Gets a version that a reader saw elsewhere, from the peer that has it, and then votes (R3). */
final class WriteBacks {
  private final Store store;
  private final ReplicaCounters counters;
  private final Holdups holdups;
  private final Votes votes;

  WriteBacks(ShardContext shard, Holdups holdups, Votes votes) {
    this.store = shard.store();
    this.counters = shard.counters();
    this.holdups = holdups;
    this.votes = votes;
  }

  void settle(Link link, Partition partition, Request.Settle settle) {
    counters.add(Event.SETTLES, 1);
    Request.Read read = new Request.Read(settle.id(), settle.key(), Want.VERSION, false, false, 0);
    Entry held = store.get(partition.id, settle.key());
    if (!partition.votes() || (held != null && held.version().isAtLeast(settle.version()))) {
      votes.read(link, partition, read);
    } else if (store.newestAccepted(partition.id, settle.key()).isAtLeast(settle.version())
        || !partition.sources().contains(settle.holder())) {
      votes.readAfter(holdups::commitAndThen, link, partition, read);
    } else {
      votes.readAfter(then -> fetch(partition, settle, then), link, partition, read);
    }
  }

  private void fetch(Partition partition, Request.Settle settle, Runnable then) {
    partition.copies.fetch(
        (body, answered) -> partition.call(settle.holder(), body, answered),
        new Body.Fetch(List.of(settle.key()), Work.FOREGROUND),
        _ -> true,
        answer -> {
          if (answer != null && answer.body() instanceof Body.Items fetched) {
            store(partition, fetched.items(), new ItemSource.Copy(answer.standing()), then);
          } else {
            holdups.commitAndThen(then);
          }
        });
  }

  private void store(Partition partition, List<Item> items, ItemSource from, Runnable then) {
    Runnable put =
        () -> {
          for (Item item : items) {
            store.drawingOnReserve(() -> partition.ingest.take(item, from, Work.FOREGROUND));
          }
          holdups.commitAndThen(then);
        };
    if (items.stream().noneMatch(Partition::isWorthWritingAhead)
        || !store.drawingOnReserve(() -> store.writeAhead(items, Work.FOREGROUND, put))) {
      put.run();
    }
  }
}
