package io.steadytail.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.steadytail.cluster.lease.LeaseKeeper;
import io.steadytail.cluster.raft.SeatHolder;
import io.steadytail.cluster.wire.Control.Drain;
import io.steadytail.cluster.wire.Control.Report;
import io.steadytail.cluster.wire.Json;
import io.steadytail.cluster.wire.Note;
import io.steadytail.cluster.wire.Outlook;
import io.steadytail.core.Release;
import io.steadytail.core.pace.Strain;
import io.steadytail.engine.Trouble;
import io.steadytail.protocol.map.Follow;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.Contact;
import io.steadytail.replica.Dispute;
import io.steadytail.replica.ShardStatus;
import io.steadytail.replica.ShardStatus.Behind;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** How this node is doing and what it last heard, for the leader and for operators. */
final class Condition {
  private static final Logger LOG = LoggerFactory.getLogger(Condition.class);
  private static final long OUTLOOK_LIFE_NANOS = SECONDS.toNanos(4);

  private static final int MAX_REPORTS_UNDER_WAY = 16;

  private final Site site;
  private final HeldMap maps;
  private final LeaseKeeper lease;
  private final SeatHolder seats;
  private final HeldVersion heldVersion;
  private final DrainMark drain;
  private final long admittedNanos;
  private final SortedMap<Integer, Integer> done = new TreeMap<>();
  private Trouble sickness = Trouble.NONE;
  private boolean started;
  private int reportsUnderWay;
  private @Nullable Outlook outlook;
  private SortedMap<Integer, Long> untold = new TreeMap<>();
  private @Nullable Long untoldGraceMillis;
  private long ledAtNanos;

  Condition(Site site, HeldMap maps, LeaseKeeper lease, SeatHolder seats, HeldVersion heldVersion) {
    this.heldVersion = heldVersion;
    this.site = site;
    this.maps = maps;
    this.lease = lease;
    this.seats = seats;
    admittedNanos = site.loop().nowNanos();
    ledAtNanos = admittedNanos;
    drain = new DrainMark(site.loop());
  }

  void onStarted() {
    started = true;
  }

  boolean isStarted() {
    return started;
  }

  void onMoveDone(int partition, int epoch) {
    done.put(partition, epoch);
  }

  void drain(Drain word) {
    drain.hear(word);
  }

  void onOutlook(Outlook heard) {
    untold = new TreeMap<>(silentMillis());
    untold
        .entrySet()
        .removeIf(old -> heard.silentMillis().getOrDefault(old.getKey(), 0L) >= old.getValue());
    boolean mayNotKnow = !heard.steady() && heard.graceMillis() == null;
    untoldGraceMillis = mayNotKnow && outlook != null ? outlook.graceMillis() : null;
    outlook = heard;
    ledAtNanos = site.loop().nowNanos();
  }

  /** Null unless a leader was heard lately. */
  @Nullable Outlook outlook() {
    return unledNanos() < OUTLOOK_LIFE_NANOS ? outlook : null;
  }

  @Nullable Outlook lastOutlook() {
    return outlook;
  }

  long unledNanos() {
    return site.loop().nowNanos() - ledAtNanos;
  }

  /** The silences that the last leader told of. Time without a leader counts against nobody. */
  private Map<Integer, Long> silentMillis() {
    return outlook == null ? Map.of() : outlook.silentMillis();
  }

  void note(Consumer<Note> to) {
    done.entrySet()
        .removeIf(e -> maps.current().placements().get(e.getKey()).epoch() > e.getValue());
    boolean wasStarted = started;
    boolean lacksMap =
        outlook == null || newerMap() != null || !maps.hasSaved(outlook.mapVersion());
    site.node().inspect(shards -> to.accept(note(shards, wasStarted, lacksMap)));
  }

  /** Asking costs the shards time, so a flood of questions is dropped. */
  void report(boolean withFigures, Consumer<Report> to) {
    if (reportsUnderWay == MAX_REPORTS_UNDER_WAY) {
      return;
    }
    reportsUnderWay++;
    if (withFigures) {
      site.node().figures(figures -> report(Json.tree(figures), to));
    } else {
      report(Json.tree(Map.of()), to);
    }
  }

  /** The shards answer after they have seen this version, and after they opened if they had. */
  private void report(JsonNode figures, Consumer<Report> to) {
    long version = maps.current().version();
    boolean wasStarted = started;
    Consumer<List<ShardStatus>> answer =
        shards -> {
          reportsUnderWay--;
          to.accept(
              new Report(
                  maps.identity().id(),
                  Release.VERSION,
                  version,
                  wasStarted,
                  wasStarted || maps.identity().hasLatestDisk()
                      ? null
                      : NANOSECONDS.toMillis(site.loop().nowNanos() - admittedNanos),
                  drain.isOn(),
                  drain.onlyWaits(),
                  shards.stream().mapToInt(ShardStatus::whole).sum(),
                  shards.stream().mapToLong(ShardStatus::membersDigest).sum(),
                  shards.stream().flatMap(shard -> shard.behind().stream()).toList(),
                  Contact.of(shards),
                  outlook(),
                  NANOSECONDS.toMillis(unledNanos()),
                  seats.state(),
                  shards.stream().flatMap(shard -> Stream.ofNullable(shard.shortage())).toList(),
                  site.node().isOpeningStalled() ? Trouble.DISK_HUNG : ShardStatus.sickness(shards),
                  shards.stream().anyMatch(ShardStatus::isOutOfService),
                  site.node().isWarming(),
                  lease.report(),
                  heldVersion.state(),
                  site.node().indexLimit(),
                  site.node().lacksLua(),
                  figures));
        };
    site.node().inspect(answer);
  }

  private Note note(List<ShardStatus> shards, boolean wasStarted, boolean lacksMap) {
    logSickness(ShardStatus.sickness(shards));
    int self = maps.identity().id();
    List<Dispute> disputes = shards.stream().flatMap(shard -> shard.disputes().stream()).toList();
    NavigableSet<Integer> behind = new TreeSet<>();
    disputes.forEach(dispute -> behind.add(dispute.partition()));
    NavigableSet<Integer> starved = new TreeSet<>();
    NavigableSet<Integer> awaitingSpare = new TreeSet<>();
    for (Behind each : shards.stream().flatMap(shard -> shard.behind().stream()).toList()) {
      if (each.stage() == ShardStatus.Stage.SHORT_OF_ROOM) {
        starved.add(each.partition());
      } else if (awaitsASpare(each)) {
        awaitingSpare.add(each.partition());
      } else if (holdsUpMoves(each)) {
        behind.add(each.partition());
      }
    }
    SortedMap<Integer, NavigableSet<Integer>> leftOut = Contact.of(shards).leftOut();
    // Or every roll would bring the leader a long list for each dead node.
    leftOut.keySet().removeAll(silentMillis().keySet());
    SortedMap<Integer, Integer> heldUpBy = new TreeMap<>();
    shards.forEach(shard -> heldUpBy.putAll(shard.heldUpBy()));
    boolean emptied =
        wasStarted
            && !maps.identity().isRemoved()
            && maps.identity().member().status() == Member.Status.LEAVING
            && shards.stream().allMatch(shard -> shard.whole() == 0 && shard.behind().isEmpty());
    return new Note(
        self,
        !wasStarted || (drain.isOn() && !awaitsARebuild()),
        shards.stream().anyMatch(ShardStatus::isOutOfService),
        sickness != Trouble.NONE && !sickness.stopsLog(),
        outlook != null && outlook.movesLeft() != 0 ? site.node().strain() : Strain.NONE,
        behind,
        starved,
        leftOut,
        new TreeMap<>(done),
        disputes,
        emptied,
        untold,
        lacksMap,
        outlook != null && maps.failsToSave(outlook.mapVersion()),
        !maps.identity().hasLatestDisk(),
        newerMap(),
        untoldGraceMillis,
        awaitingSpare.isEmpty() ? null : awaitingSpare,
        heldUpBy.isEmpty() ? null : heldUpBy);
  }

  private void logSickness(Trouble now) {
    if (now != sickness) {
      sickness = now;
      LOG.warn(
          "This node {}: its {}", now == Trouble.NONE ? "rejoins" : "can't store", now.describe());
    }
  }

  private @Nullable Long newerMap() {
    Follow own = maps.position();
    if (outlook == null || own.version() < outlook.mapVersion()) {
      return null;
    } else if (own.version() > outlook.mapVersion()) {
      return own.version();
    }
    return own.digest() == outlook.mapDigest() && !maps.isRivalled() ? null : own.version() + 1;
  }

  /** Such a copy never catches up, so only a newcomer can make a quorum. */
  private boolean awaitsASpare(Behind copy) {
    Placement placement = maps.current().placements().get(copy.partition());
    return copy.stage() == ShardStatus.Stage.SET_ASIDE
        && placement.members().stream().anyMatch(maps.current()::isRemoved);
  }

  private boolean holdsUpMoves(Behind copy) {
    Placement placement = maps.current().placements().get(copy.partition());
    return !copy.stage().takesNoVote() || placement.voters().contains(maps.identity().id());
  }

  /** It is not safe to stop until a removed peer is replaced, so a drain must not pause that. */
  private boolean awaitsARebuild() {
    int self = maps.identity().id();
    return maps.current().placements().stream()
        .map(Placement::members)
        .anyMatch(all -> all.contains(self) && all.stream().anyMatch(maps.current()::isRemoved));
  }
}
