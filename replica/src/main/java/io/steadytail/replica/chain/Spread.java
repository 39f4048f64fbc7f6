package io.steadytail.replica.chain;

import io.steadytail.core.Loop;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.change.Waiting;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.ChainMessage.Decided;
import io.steadytail.replica.peer.Intent;
import io.steadytail.replica.slot.SlotLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings a slot's decided entries to the peers, and answers each request once two voters have shown
 * its position to be durable, under one fence and epoch (S5).
 */
final class Spread {
  private static final int RESENDS_PER_RETRY_INTERVAL = 50;

  private record Owed(Waiting waiting, long position, byte[] answers, long sinceNanos) {}

  private final Home home;
  private final Partition partition;
  private List<Owed> owed = new ArrayList<>(1);

  /** By the peer's place among the partition's sources. */
  private final long[] durableAt = new long[2];

  /** It stands for the placement too. */
  private long fence;

  private int resends;
  private Loop.@Nullable Timer timer;

  Spread(Home home) {
    this.home = home;
    this.partition = home.partition;
  }

  boolean owes() {
    return !owed.isEmpty();
  }

  void owe(Waiting waiting, long position, byte[] answers) {
    if (!home.isDeciding()) {
      // Another draft gave these answers, and may have put its time ahead (S16).
      waiting.holdUntil(partition.shard.now() + Habits.MOST_LEAD_MILLIS * 1_000_000);
      if (owed.isEmpty()) {
        partition.shard.loop().execute(this::askPeers);
      }
    }
    owed.add(new Owed(waiting, position, answers, partition.shard.now()));
    resendLater();
  }

  /** Positions may have another meaning from now on. The coordinators ask again. */
  void forget() {
    List<Owed> all = owed;
    owed = new ArrayList<>(1);
    durableAt[0] = 0;
    durableAt[1] = 0;
    all.forEach(each -> each.waiting.decline(Reply.Reason.CATCHING_UP));
  }

  void announce(Intent decided, int second) {
    for (int node : partition.sources()) {
      if (node == second) {
        send(node, List.of(), decided.ballot());
      } else {
        send(node, List.of(decided.entry()), null);
      }
    }
    partition.shard.store().whenDurable(this::answerSome);
  }

  /** Sends a peer that is at this position what it lacks. */
  void level(int node, long position) {
    SlotLog log = home.log();
    if (position < log.position()) {
      List<ChainEntry> lacking = log.entriesAfter(position);
      send(node, lacking == null ? List.of() : lacking, null);
    }
  }

  private void send(int node, List<ChainEntry> entries, @Nullable Ballot seconded) {
    SlotLog log = home.log();
    long upTo = log.position();
    long levelBelow = seconded != null ? upTo : entries.size() == 1 ? upTo - 1 : 0;
    var decided = new Decided(log.slot(), entries, seconded, upTo, partition.stamp().fence());
    Calls.call(partition, node, decided, answer -> hear(node, answer, levelBelow));
  }

  private void hear(int node, ChainMessage answer, long levelBelow) {
    if (!(answer instanceof ChainMessage.Holds holds)) {
      return;
    }
    int place = partition.sources().indexOf(node);
    if (holds.fence() != partition.stamp().fence()) {
      partition.spreadNews();
    } else if (place >= 0 && place < durableAt.length) {
      forgetIfOutdated();
      durableAt[place] = Math.max(durableAt[place], holds.durablePosition());
      if (holds.position() < levelBelow) {
        level(node, holds.position());
      }
      answerSome();
    }
  }

  private void answerSome() {
    if (owed.isEmpty()) {
      return;
    }
    forgetIfOutdated();
    long own = partition.votes() && !partition.isSaving() ? home.log().durablePosition() : 0;
    long saved =
        Math.clamp(own, Math.min(durableAt[0], durableAt[1]), Math.max(durableAt[0], durableAt[1]));
    long now = partition.shard.now();
    List<Owed> all = owed;
    owed = new ArrayList<>(0);
    for (Owed each : all) {
      Waiting waiting = each.waiting;
      if (each.position <= saved) {
        resends = 0;
        home.habits.noteStore(now - each.sinceNanos);
        partition.shard.counters().add(Event.CHANGES, 1);
        waiting.answer(KeptAnswers.decode(each.answers));
      } else if (!waiting.isAwaited(now) || !partition.votes()) {
        waiting.decline(Reply.Reason.BUSY);
      } else {
        owed.add(each);
      }
    }
    if (owed.isEmpty() && timer != null) {
      timer.cancel();
      timer = null;
    }
    home.endIfIdle();
  }

  private void resendLater() {
    if (timer == null && !owed.isEmpty()) {
      long nanos =
          partition.shard.settings().retryInterval().toNanos() / RESENDS_PER_RETRY_INTERVAL
              + 2 * home.habits.storeNanos();
      long position = home.log().position();
      timer =
          partition.shard.loop().schedule(nanos << Math.min(resends, 5), () -> resend(position));
    }
  }

  private void resend(long overdue) {
    timer = null;
    answerSome();
    if (owed.stream().anyMatch(each -> each.position <= overdue)) {
      resends++;
      askPeers();
    }
    resendLater();
  }

  private void askPeers() {
    long position = home.log().position();
    if (position > 0) {
      partition.sources().forEach(node -> level(node, position - 1));
    }
  }

  /** A replica may have lost its disk since it spoke under an earlier fence (R5). */
  private void forgetIfOutdated() {
    if (fence != partition.stamp().fence()) {
      fence = partition.stamp().fence();
      durableAt[0] = 0;
      durableAt[1] = 0;
    }
  }
}
