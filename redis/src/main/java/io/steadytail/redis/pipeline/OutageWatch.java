package io.steadytail.redis.pipeline;

import io.steadytail.client.Operations;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.redis.resp.Resp;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Refuses commands that have waited outside a connection's window while another timed out, if they
 * would fail as well. Otherwise each window would add a timeout, and a scan has one to itself.
 */
public final class OutageWatch {
  /** A quicker failure holds nobody up. */
  private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final Resp NO_QUORUM =
      Resp.error(Failures.refused("two of its key's nodes are down, and it has waited in line"));
  private static final Resp BEHIND_SCAN =
      Resp.error(Failures.refused("it waited for an earlier scan, which failed"));

  private final MapSource maps;
  private final Operations operations;

  /** One call stands for those that run beside it. */
  private @Nullable Call watched;

  // Since the last input, so whatever has yet to be parsed had arrived by then.
  private boolean anyFailed;
  private boolean scanFailed;

  public OutageWatch(MapSource maps, Operations operations) {
    this.maps = maps;
    this.operations = operations;
  }

  public void onInput() {
    look();
    anyFailed = false;
    scanFailed = false;
  }

  /** Call it in each turn, so that no answered call is kept in memory. */
  public void look() {
    Call call = watched;
    if (call == null || call.reply == null) {
      return;
    }
    watched = null;
    if (call.finishedNanos - call.startedNanos > SLOW_NANOS
        && Failures.isRefusedOrUncertain(call.reply)) {
      anyFailed = true;
      scanFailed |= call instanceof ScanCall;
    }
  }

  /** A call that has just been planned, or else its refusal. */
  public Call screen(Call call) {
    if (scanFailed && call instanceof ScanCall) {
      return call.refusedWith(BEHIND_SCAN);
    }
    return anyFailed && Arrays.stream(call.keys).anyMatch(this::lacksQuorum)
        ? call.refusedWith(NO_QUORUM)
        : call;
  }

  public void onEntered(Call call) {
    if (watched == null && call.needsReplicas()) {
      watched = call;
    }
  }

  private boolean lacksQuorum(byte[] key) {
    ClusterMap map = maps.current();
    return map != null
        && map.placements().get(map.partitionOf(key)).members().stream()
                .filter(operations::seemsDown)
                .count()
            >= 2;
  }
}
