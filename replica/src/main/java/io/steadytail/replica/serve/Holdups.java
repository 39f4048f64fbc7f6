package io.steadytail.replica.serve;

import io.steadytail.core.pace.Pacer;
import io.steadytail.engine.Store;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.replica.ReplicaCounters;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides whether a coordinator's request goes on, waits or is declined. */
final class Holdups {
  /** Bounds the requests that wait for a sync or a peer, and apart from them for the scheduler. */
  private static final int MAX_WAITING = 32_768;

  /** With so many waiting for long, clients will soon hold writes back, and then refuse them. */
  private static final int CROWD = 512;

  private static final long LONG_CROWDED_NANOS = 200_000_000;

  private final ShardContext shard;
  private final Pacer pacer;
  private final ReplicaCounters counters;
  private int waiting;
  private int paced;
  private boolean crowded;
  private long crowdedSinceNanos;

  Holdups(ShardContext shard) {
    this.shard = shard;
    this.pacer = shard.pacer();
    this.counters = shard.counters();
  }

  static boolean mayVote(Link link, Partition partition, long id) {
    boolean votes = partition.votes();
    if (!votes) {
      partition.shard.listings().onAsked(partition.id);
      decline(link, id, partition.isVoter() ? Reason.CATCHING_UP : Reason.NOT_VOTER);
    }
    return votes;
  }

  static void decline(Link link, long id, Reason reason) {
    link.send(new Reply.Declined(id, reason));
  }

  boolean admitRead(Link link, long id, boolean hedge, boolean fromDisk) {
    boolean admitted = pacer.admitRead(hedge, fromDisk);
    if (!admitted) {
      counters.add(hedge ? Event.HEDGES_DROPPED : Event.READS_REFUSED, 1);
      decline(link, id, Reason.BUSY);
    } else if (hedge) {
      counters.add(Event.HEDGES_SERVED, 1);
    }
    return admitted;
  }

  /** Goes on with a request after an event, or says "busy" if too many wait already. */
  void await(Link link, long id, Consumer<Runnable> event, Runnable then) {
    if (beginWait(link, id)) {
      event.accept(
          () -> {
            endWait();
            then.run();
          });
    }
  }

  /** The same for background requests, which are no reason to shed or refuse anything else. */
  void awaitTurn(Link link, long id, Consumer<Runnable> turn, Runnable then) {
    if (paced >= MAX_WAITING) {
      decline(link, id, Reason.BUSY);
      return;
    }
    paced++;
    turn.accept(
        () -> {
          paced--;
          then.run();
        });
  }

  /** Counts a request as waiting, or else says "busy" and returns false. */
  boolean beginWait(Link link, long id) {
    if (waiting >= MAX_WAITING / 2 || isLongCrowded()) {
      pacer.reportFull();
    }
    if (waiting >= MAX_WAITING) {
      decline(link, id, Reason.BUSY);
      return false;
    }
    waiting++;
    return true;
  }

  void endWait() {
    waiting--;
  }

  /** An event for {@link #await}: all changes so far are durable, and were hurried. */
  void commitAndThen(Runnable task) {
    shard.store().hurry();
    shard.store().whenDurable(task);
  }

  @Nullable Reason reasonFor(Store.Put put) {
    if (put == Store.Put.BUSY) {
      pacer.reportFull();
    }
    return switch (put) {
      case ACCEPTED -> null;
      case BUSY -> Reason.BUSY;
      case DISK_FULL -> Reason.DISK_FULL;
      case INDEX_FULL -> Reason.INDEX_FULL;
    };
  }

  private boolean isLongCrowded() {
    if (waiting >= CROWD && !crowded) {
      crowdedSinceNanos = shard.now();
    }
    crowded = waiting >= CROWD;
    return crowded && shard.now() - crowdedSinceNanos >= LONG_CROWDED_NANOS;
  }
}
