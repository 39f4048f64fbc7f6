package io.steadytail.replica.rounds;

import io.steadytail.core.Loop;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.Ballot.Stage;
import io.steadytail.replica.peer.Body;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One step of a round. It goes to all three replicas, so that one which is slow or dead costs
 * nothing, and it ends with two votes that combine or with a failure.
 */
final class Poll {
  private static final int MOST_SENDS = 4;

  /**
   * @param graceNanos how long the other votes are awaited once one replica has shown trouble
   * @param timing hears how long a step took to get two votes, even if they came too late
   */
  record Waits(long patienceNanos, long graceNanos, LongConsumer timing) {}

  /** Two votes that combine, the third if it does too, and how long it took to get them. */
  record Quorum(Body.Vote one, Body.Vote other, Body.@Nullable Vote third, long spanNanos) {}

  /** How long a quorum is held back for the third vote. */
  enum Third {
    NEEDLESS,
    /** It would save work, so it gets a moment. */
    WELCOME,
    /** It gets the step's usual time. */
    WANTED
  }

  private final Acceptor own;
  private final Partition partition;
  private final Loop loop;
  private final Body.Step step;
  private final Ballot reign;
  private final Function<Quorum, Third> wantsThird;
  private final Consumer<Quorum> carried;
  private final Consumer<Poll> failed;
  private final Map<Integer, Body.Vote> votes = new LinkedHashMap<>();
  private final Waits waits;
  private final long startNanos;
  private long patienceNanos;
  private long firstVoteNanos = Long.MAX_VALUE;
  private int firstVotes;
  private long highestBid;
  private Loop.@Nullable Timer timer;
  private @Nullable Quorum fallback;
  private int sends;
  private int unanswered;
  private int refusals;
  private boolean troubled;
  private boolean over;

  /** One of the two tasks runs, once, and never within {@link #send}. */
  Poll(
      Acceptor own,
      Body.Step step,
      Waits waits,
      Function<Quorum, Third> wantsThird,
      Consumer<Quorum> carried,
      Consumer<Poll> failed) {
    this.own = own;
    this.partition = own.partition;
    this.loop = partition.shard.loop();
    this.step = step;
    this.reign = own.reign();
    this.waits = waits;
    this.patienceNanos = waits.patienceNanos();
    this.startNanos = loop.nowNanos();
    this.wantsThird = wantsThird;
    this.carried = carried;
    this.failed = failed;
  }

  void send() {
    int mine = ++sends;
    int self = partition.shard.self();
    unanswered = partition.sources().size() + 1;
    refusals = 0;
    wakeIn(patienceNanos);
    for (int node : partition.sources()) {
      partition.call(node, step, got -> hear(node, mine, got == null ? null : got.body()));
    }
    own.serveOwn(step, answer -> loop.execute(() -> hear(self, mine, answer)));
  }

  /**
   * Whether some replica is much later than another. While even its own vote is out, the disks are
   * slow, and a second proposer would only void this one's work.
   */
  boolean hasMetSilence() {
    return sends > 1 && !votes.isEmpty() && loop.nowNanos() - startNanos > 2 * firstVoteNanos;
  }

  /** The highest ballot number that a refusal has named, or zero. */
  long highestBid() {
    return highestBid;
  }

  private void hear(int node, int send, @Nullable Body answer) {
    if (send == 1 && answer instanceof Body.Vote && ++firstVotes == 2) {
      time(loop.nowNanos() - startNanos);
    }
    if (over) {
      return;
    }
    if (answer instanceof Body.Vote vote && isPromise(vote) == step instanceof Body.Prepare) {
      votes.remove(node);
      for (Body.Vote earlier : votes.values()) {
        if (earlier.stamp().combinesWith(vote.stamp())) {
          if (vote instanceof Body.Promise promise && !promise.completes((Body.Promise) earlier)) {
            continue;
          }
          var quorum =
              new Quorum(earlier, vote, thirdOf(earlier, vote), loop.nowNanos() - startNanos);
          Third third = wantsThird.apply(quorum);
          if (third == Third.NEEDLESS) {
            end();
            carried.accept(quorum);
            return;
          } else if (third == Third.WELCOME) {
            trouble();
          }
          fallback = fallback == null ? quorum : fallback;
        } else {
          trouble();
        }
      }
      votes.put(node, vote);
      firstVoteNanos = Math.min(firstVoteNanos, loop.nowNanos() - startNanos);
    } else {
      refusals += send == sends ? 1 : 0;
      if (answer instanceof Body.Outbid outbid) {
        own.promises.see(outbid.number());
        highestBid = Math.max(highestBid, outbid.number());
        trouble();
      } else if (!(step instanceof Body.Commit) && !reign.equals(own.reign())) {
        // A member that has just returned moved the fence, and may be slow to say no as well.
        trouble();
      }
    }
    if (send == sends && (--unanswered == 0 || refusals >= 2)) {
      giveUp();
    }
  }

  @SuppressWarnings("ReferenceEquality") // Two replicas may cast equal votes.
  private Body.@Nullable Vote thirdOf(Body.Vote earlier, Body.Vote last) {
    for (Body.Vote each : votes.values()) {
      Stamp stamp = each.stamp();
      if (each != earlier
          && stamp.combinesWith(earlier.stamp())
          && stamp.combinesWith(last.stamp())) {
        return each;
      }
    }
    return null;
  }

  private boolean isSynced() {
    return step instanceof Body.Accept accept
        ? Stage.of(accept.record().version()) != Stage.PIN
        : step instanceof Body.Commit;
  }

  /** Where queues make the other steps slow, no round may get to a synced one. */
  private void time(long tookNanos) {
    if (isSynced() || tookNanos > waits.patienceNanos() / 3) {
      waits.timing().accept(tookNanos);
    }
  }

  private static boolean isPromise(Body.Vote vote) {
    return vote instanceof Body.Promise;
  }

  private void trouble() {
    if (!troubled) {
      troubled = true;
      wakeIn(waits.graceNanos() << (sends - 1));
    }
  }

  /** A ballot is promised only once, so a prepare is not worth repeating. */
  private void onSilence() {
    if (troubled || step instanceof Body.Prepare || sends == MOST_SENDS || !partition.votes()) {
      giveUp();
    } else {
      patienceNanos *= 2;
      send();
    }
  }

  private void wakeIn(long nanos) {
    cancelTimer();
    timer = loop.schedule(nanos, this::onSilence);
  }

  /** A replica that knows a higher ballot can still give its vote in the next round. */
  private void giveUp() {
    end();
    if (fallback != null && highestBid == 0) {
      carried.accept(fallback);
    } else {
      failed.accept(this);
    }
  }

  private void end() {
    over = true;
    cancelTimer();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}
