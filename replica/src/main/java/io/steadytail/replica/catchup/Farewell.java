package io.steadytail.replica.catchup;

import io.steadytail.core.pace.Work;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ProxyVote;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Fitness;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.Standing;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How half of a sealed pair stops while the third runs but can't store: it leaves its partner a
 * {@link ProxyVote}, so that reads go on.
 *
 * <p>Only giving up its vote bears on safety. The steps before make the proxy cover every key.
 */
public final class Farewell {
  private enum Step {
    NONE,
    /** It admits no write, and those under way reach both disks. */
    DRAINING,
    /** It has pulled its partner's log, and given up its vote. */
    TELLING,
    DONE
  }

  private final Partition partition;
  private final ShardContext shard;
  private final Map<Integer, Standing> lastShown;
  private final Runnable stopVoting;
  private Step step = Step.NONE;
  private long drainedNanos;
  private boolean busy;

  public Farewell(Partition partition, Map<Integer, Standing> lastShown, Runnable stopVoting) {
    this.partition = partition;
    this.shard = partition.shard;
    this.lastShown = lastShown;
    this.stopVoting = stopVoting;
  }

  public void tick() {
    if (busy || shard.peers().ownFitness() != Fitness.LEAVING || !isWorthAwaiting()) {
      return;
    }
    if (step == Step.NONE) {
      step = Step.DRAINING;
      drainedNanos = shard.now() + shard.settings().retryInterval().toNanos();
      partition.stopAdmittingWrites();
    } else if (step == Step.TELLING) {
      tell();
    } else if (shard.now() - drainedNanos >= 0) {
      pull();
    }
  }

  /** Whether a stop should wait, since a proxy would be of use and has not been given. */
  public boolean isWorthAwaiting() {
    if (step == Step.DONE
        || !partition.state.isSealed()
        || !partition.sources().contains(partition.state.fence().out())
        || !(partition.isWhole() || step == Step.TELLING)) {
      return false;
    }
    Peer third = partition.peer(partition.state.fence().out());
    Peer partner = partition.peer(partner());
    Standing shown = lastShown.get(partner());
    return third != null
        && third.runsWithoutStoring()
        && partner != null
        && partner.isWell()
        && (shown == null || shown.whole());
  }

  private int partner() {
    int first = partition.sources().getFirst();
    return first == partition.state.fence().out() ? partition.sources().getLast() : first;
  }

  private void pull() {
    busy = true;
    int attempt = partition.attempt();
    new Pull(
            partition,
            partner(),
            Work.FOREGROUND,
            null,
            false,
            () -> attempt == partition.attempt(),
            this::onPulled)
        .start();
  }

  private void onPulled(@Nullable Standing partner) {
    busy = false;
    if (partner != null && partner.sealed() && isWorthAwaiting()) {
      step = Step.TELLING;
      partition.state.leaveProxyWith(partner.presence().life());
      partition.save();
      stopVoting.run();
      tell();
    }
  }

  private void tell() {
    busy = true;
    partition.call(
        partner(),
        new Body.Farewell(),
        answer -> {
          busy = false;
          step = answer == null ? Step.TELLING : Step.DONE;
        });
  }
}
