package io.steadytail.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.admin.MapRebuild;
import io.steadytail.cluster.wire.Control.Recall;
import io.steadytail.cluster.wire.Control.Recalled;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Link;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in rebuilding a map that stays without a leader, whatever the cause. */
final class Rebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilder.class);

  /** Longer than a restart takes, after which the old Raft group would elect a leader. */
  private static final int TICKS_OF_PATIENCE = 20;

  /** Seats that have moved can't find each other, so this only gives the nodes time to call. */
  private static final int TICKS_OF_PATIENCE_AFTER_MOVES = 4;

  /** Longer than an election takes. A new disk has no seat, so there may be none to wait for. */
  private static final int TICKS_OF_PATIENCE_OF_A_NEW_DISK = 5;

  private final Site site;
  private final Supplier<@Nullable Recalled> self;
  private final BooleanSupplier needsLeader;

  /** By name, the members that have called from other addresses than the map's. */
  private final Map<String, Member> moved = new TreeMap<>();

  private int ticksUnled;
  private int ticksInNeed;
  private boolean stopped;

  /**
   * @param self what this node would add to a rebuilt map, or null if it is in no cluster
   * @param needsLeader whether this node can't serve until there is one
   */
  Rebuilder(Site site, Supplier<@Nullable Recalled> self, BooleanSupplier needsLeader) {
    this.site = site;
    this.self = self;
    this.needsLeader = needsLeader;
  }

  void stop() {
    stopped = true;
  }

  void onHello(Member caller) {
    Recalled own = self.get();
    Member listed = own == null ? null : requireNonNull(own.map()).named(caller.name());
    if (listed != null && !listed.address().equals(caller.address())) {
      moved.put(caller.name(), caller);
    }
  }

  void onRecall(Link link, Recall recall) {
    Recalled own = self.get();
    if (own != null) {
      boolean known = requireNonNull(own.map()).digest() == recall.digest();
      link.send(known ? new Recalled(own.self(), null, own.token(), own.led()) : own);
    }
  }

  void tick() {
    if (stopped) {
      return;
    }
    Recalled own = self.get();
    ticksInNeed = needsLeader.getAsBoolean() ? ticksInNeed + 1 : 0;
    if (own == null || own.led()) {
      ticksUnled = 0;
      moved.clear();
    } else if (ticksInNeed > TICKS_OF_PATIENCE_OF_A_NEW_DISK) {
      ticksInNeed = 0;
      rebuild(own);
    } else if (++ticksUnled
        > (moved.isEmpty() ? TICKS_OF_PATIENCE : TICKS_OF_PATIENCE_AFTER_MOVES)) {
      ClusterMap map = requireNonNull(own.map());
      // The whole cluster should try about once in a few seconds. Only seeds hear of all moves.
      int rivals =
          moved.isEmpty() || !site.isSeed() ? map.present().size() : site.seeds().size() + 1;
      if (site.loop().random().nextInt(3 * rivals) == 0) {
        ticksUnled -= TICKS_OF_PATIENCE_AFTER_MOVES;
        rebuild(own);
      }
    }
    site.loop().schedule(SECONDS.toNanos(1), this::tick);
  }

  private void rebuild(Recalled own) {
    ClusterMap map = requireNonNull(own.map());
    List<Member> elsewhere = Stream.concat(moved.values().stream(), Stream.of(own.self())).toList();
    var _ =
        MapRebuild.run(site.loop(), site.network(), map, elsewhere, Set.of())
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    LOG.warn("The map had no leader, and has been rebuilt from the nodes' copies");
                  } else {
                    LOG.warn("The map can't change: {}", AdminClient.reason(failure));
                  }
                });
  }
}
