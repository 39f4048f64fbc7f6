package io.steadytail.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.steadytail.cluster.join.Identity;
import io.steadytail.cluster.wire.Control.AskNumber;
import io.steadytail.cluster.wire.Occupant;
import io.steadytail.protocol.map.DiskNumber;
import io.steadytail.protocol.map.Member;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets this node's disk its number, and keeps the map true to it (R10).
 *
 * <p>A process opens its stores under one number, and never gets another. So one that was frozen or
 * cut off can't overtake its successor: it ends. A folder that is empty, or has been outranked,
 * first asks the leader for a number above all that it knows of.
 */
final class OwnDisk {
  private static final Logger LOG = LoggerFactory.getLogger(OwnDisk.class);
  private static final long TICK_NANOS = MILLISECONDS.toNanos(250);
  private static final int TICKS_PER_LOOK = 12;
  private static final Duration LOOK_PATIENCE = Duration.ofSeconds(2);
  private static final int TICKS_PER_LOG = 120;

  /** The rest of the control lane. */
  interface Host {
    void ask(AskNumber request);

    /** The number is saved, so the stores may open. It is called once. */
    void numbered();

    /** Another start may succeed. */
    void end(String reason);
  }

  private final Site site;
  private final HeldMap maps;
  private final Host host;
  private long wanted = DiskNumber.NONE;
  private boolean numbered;
  private boolean stopped;
  private int ticks;

  OwnDisk(Site site, HeldMap maps, Host host) {
    this.site = site;
    this.maps = maps;
    this.host = host;
  }

  void start() {
    numbered = maps.identity().hasLatestDisk();
    if (numbered) {
      host.numbered();
    } else {
      await();
    }
  }

  void stop() {
    stopped = true;
  }

  /** Call it for each new map that lists this node as present. */
  void onMap() {
    long listed = maps.identity().member().disk();
    if (numbered && listed > maps.identity().disk()) {
      onOutranked(listed);
    } else if (!numbered && listed == wanted) {
      numbered = true;
      maps.amend(identity -> identity.withDisk(listed));
      maps.whenSaved(host::numbered);
    }
  }

  /**
   * Ends this process. The map may have forgotten the later disk, so the folder remembers it. It
   * may be the rightful one that was put back, which its next start finds out.
   */
  void onOutranked(long laterDisk) {
    maps.amend(identity -> identity.knowingOf(laterDisk));
    host.end(maps.identity().name() + " has since been started as another process");
  }

  /** Call it now and then. A map that was rebuilt, or has forked, may have forgotten the number. */
  void remindMap() {
    Identity identity = maps.identity();
    if (numbered && identity.isListed() && identity.member().disk() < identity.disk()) {
      ask(identity.disk());
    }
  }

  private void await() {
    Identity identity = maps.identity();
    if (numbered || stopped) {
      return;
    }
    if (wanted <= identity.latestDisk()) {
      long latest = identity.latestDisk();
      // An empty folder knows only what the map lists, and the map may come from a restored one.
      if (site.spare().mayBeOld() || latest != DiskNumber.AWAITED) {
        latest = Math.max(latest, DiskNumber.forgottenBy(site.loop().wallMillis()));
      }
      wanted = DiskNumber.after(latest, site.loop().random());
    }
    // Most nodes must have saved that the old disk is given up, before this one may grant (R13).
    long announcement = DiskNumber.announcing(wanted);
    boolean isAnnounced =
        !DiskNumber.isReplacement(wanted) || identity.member().disk() == announcement;
    ask(isAnnounced ? wanted : announcement);
    if (++ticks % TICKS_PER_LOOK == 0) {
      endIfDisplaced(identity.member());
    }
    if (ticks % TICKS_PER_LOG == TICKS_PER_LOOK) {
      LOG.warn(
          "This folder is new or has been replaced, so it waits for the cluster to admit its disk."
              + " That needs most nodes running, and the map's leader must reach it at {}",
          identity.member().address());
    }
    site.loop().schedule(TICK_NANOS, this::await);
  }

  private void ask(long number) {
    host.ask(new AskNumber(maps.identity().id(), number, site.life(), false));
  }

  /** It would get no number, but links that are still open would keep leading to it. */
  private void endIfDisplaced(Member listed) {
    Occupant.find(
        site.loop(),
        site.network(),
        listed,
        maps.current().clusterId(),
        site.life(),
        LOOK_PATIENCE,
        found -> {
          if (found == Occupant.ANOTHER && !numbered && !stopped) {
            host.end(Occupant.objection(listed));
          }
        });
  }
}
