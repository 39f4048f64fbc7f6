package io.steadytail.replica.feed;

import io.steadytail.core.pace.Cost;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.feed.FeedMessage.GateState;
import io.steadytail.protocol.feed.FeedMessage.RaiseGates;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.feed.WriteGate.Role;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Watermarks;
import io.steadytail.replica.serve.Desk.Partitions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Answers one {@link RaiseGates}, a few partitions at a time. It shows only what is saved. */
final class GateRaising {
  private static final int PARTITIONS_PER_SLICE = 16;

  private final ShardContext shard;
  private final Partitions held;
  private final RaiseGates request;
  private final List<GateState> states = new ArrayList<>();

  GateRaising(ShardContext shard, Partitions held, RaiseGates request) {
    this.shard = shard;
    this.held = held;
    this.request = request;
  }

  void start(Consumer<FeedMessage> done) {
    Runnable answer =
        () ->
            forEach(
                0, this::show, () -> done.accept(new FeedMessage.GateStates(request.id(), states)));
    if (request.gate().equals(WriteGate.FIRST)) {
      answer.run();
    } else {
      forEach(0, this::raise, () -> shard.store().whenDurable(answer));
    }
  }

  private void forEach(int first, Consumer<Partition> step, Runnable then) {
    if (first == request.partitions().size()) {
      then.run();
      return;
    }
    int end = Math.min(first + PARTITIONS_PER_SLICE, request.partitions().size());
    Runnable slice =
        () -> {
          shard.peers().lease().check();
          for (int id : request.partitions().subList(first, end)) {
            Partition partition = held.partitionAt(id);
            if (partition != null && partition.votes()) {
              step.accept(partition);
            }
          }
          forEach(end, step, then);
        };
    Slices.submit(shard, Cost.CPU_ONLY, slice);
  }

  private void raise(Partition partition) {
    WriteGate before = partition.gate();
    partition.inherit(Watermarks.of(request.gate()));
    if (!partition.gate().equals(before)) {
      partition.spreadNews();
    }
  }

  private void show(Partition partition) {
    if (partition.isSaving()) {
      return;
    }
    boolean quiet =
        partition.gate().role() == Role.CLOSED
            && partition.isWhole()
            && !partition.reservations.prune()
            && !partition.slots.hasClaims()
            && partition.records.open(1).isEmpty();
    states.add(
        new GateState(
            partition.id,
            partition.stamp(),
            partition.gate(),
            partition.state.watermarks().loss().nameOrMark(),
            partition.time.leastMillis(),
            quiet,
            partition.holdsEveryWrite()));
  }
}
