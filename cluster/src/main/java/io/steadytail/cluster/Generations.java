package io.steadytail.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.Testimony;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Link;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in rebuilding the map after its Raft group is lost. */
final class Generations {
  private static final Logger LOG = LoggerFactory.getLogger(Generations.class);
  private static final int TICKS_BEFORE_REBUILD = 20;

  private final Site site;
  private final HeldMap maps;
  private final Condition condition;
  private final LongSupplier token;
  private long attempt;
  private int ticksAdrift;

  Generations(Site site, HeldMap maps, Condition condition, LongSupplier token) {
    this.site = site;
    this.maps = maps;
    this.condition = condition;
    this.token = token;
  }

  /**
   * Gives its own map a version above every one of the old generation, which it therefore stops
   * heeding. Only one attempt is granted each generation.
   */
  void onFreeze(Link link, Control.Freeze freeze) {
    ClusterMap map = maps.current();
    long version = Generation.provisionalVersion(freeze.generation());
    if (!condition.isStarted()) {
      return;
    }
    if (version > map.version()) {
      attempt = freeze.attempt();
      ticksAdrift = 0;
      List<Member> gone =
          map.present().stream()
              .filter(member -> freeze.gone().contains(member.id()))
              .map(member -> member.withStatus(Member.Status.REMOVED))
              .toList();
      maps.replace(
          new MapDelta(map.clusterId(), map.version(), version, gone, new TreeMap<>())
              .applyTo(map));
    } else if (version != map.version() || attempt != freeze.attempt()) {
      link.send(
          new Control.Refusal(
              "another rebuild of the map is under way", Control.Refusal.Kind.PASSING));
      return;
    }
    maps.whenSaved(
        () ->
            site.node()
                .placements(
                    known ->
                        link.send(
                            new Control.Frozen(
                                maps.current(),
                                Testimony.ahead(maps.current(), known),
                                token.getAsLong()))));
  }

  /**
   * With every node running, a rebuild gives up on nothing, so it needs no operator. One node tries
   * it, or any that a rebuild left half way.
   */
  void tick() {
    ClusterMap map = maps.current();
    boolean adrift =
        Generation.isProvisional(map.version())
            || (condition.unledNanos() > SECONDS.toNanos(4)
                && map.present().getFirst().id() == maps.identity().id());
    ticksAdrift = adrift ? ticksAdrift + 1 : 0;
    if (ticksAdrift > TICKS_BEFORE_REBUILD && site.loop().random().nextInt(4) == 0) {
      ticksAdrift = TICKS_BEFORE_REBUILD / 2;
      var _ =
          new AdminClient(site.loop(), site.network(), List.of(maps.identity().member().control()))
              .rebuildMap()
              .whenComplete(
                  (rebuilt, failure) -> {
                    if (failure == null) {
                      LOG.warn("The map's Raft group was lost, and has been rebuilt");
                    } else {
                      LOG.warn("The map can't change: {}", AdminClient.reason(failure));
                    }
                  });
    }
  }
}
