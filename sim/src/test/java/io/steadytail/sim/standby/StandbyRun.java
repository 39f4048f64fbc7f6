package io.steadytail.sim.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.RefusedException;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.Regions;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.standby.Roles;
import io.steadytail.standby.Switchover;
import io.steadytail.standby.Verification;
import io.steadytail.testkit.SimWorld;
import io.steadytail.testkit.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seed: writers and readers, while nodes on both sides and mirrors fail, mirrors overlap, and
 * switches are tried. No key may go back, no switch may lose a write, and the two must end equal.
 */
final class StandbyRun {
  private static final int KEYS = 10;
  private static final int MOST_NODES = 5;

  /** Of one switch. Each repeat needs two faults that overlap, at the very end of a try. */
  private static final int MOST_REPEATS = 2;

  /** What else happens. */
  enum Mode {
    PLAIN,
    /** Nodes join and drain, and most often during a switch. */
    MOVES,
    /** The standby is promoted, for good or in a drill, and a clock in each cluster goes wrong. */
    PROMOTIONS
  }

  private final SimWorld world;
  private final RandomGenerator random;
  private final Regions regions;
  private final Mode mode;
  private final Promotions promotions;
  private final MissedPurges missedPurges;
  private final List<Ledger> ledgers = new ArrayList<>();
  private final List<Regions.Job> mirrors = new ArrayList<>();
  private final Map<SimCluster, Regions.App> apps = new LinkedHashMap<>();
  private final Set<Object> disturbed = new HashSet<>();
  private final Set<SimNode> wiped = new HashSet<>();
  private SimCluster primary;
  private SimCluster standby;
  private boolean switching;
  private boolean mirroring = true;
  private boolean writing = true;
  private int writesUnderWay;

  /** Those that are down, paused or cut. {@code disturbed} has the peers of a wiped node too. */
  private final List<Object> faulty = new ArrayList<>();

  /** Whether the standby may still hold what a drill wrote. */
  private boolean drilled;

  private boolean stormy = true;
  private int writers = KEYS;
  private int switches;
  private long nextLookNanos;

  StandbyRun(long seed, Mode mode) {
    this.mode = mode;
    world = new SimWorld(seed);
    random = world.newRandom();
    regions = new Regions(world, blueprint(), blueprint());
    primary = regions.east;
    standby = regions.west;
    promotions = new Promotions(regions, random, ledgers, apps);
    missedPurges = new MissedPurges(regions, wiped::contains);
  }

  /** Returns how often the two swapped roles. */
  int run() {
    regions.keep = Duration.ofMillis(random.nextBoolean() ? 50 : 60_000);
    regions.start(primary, standby, Roles::mark).await();
    for (SimCluster cluster : List.of(primary, standby)) {
      apps.put(cluster, regions.app(cluster));
      apps.get(cluster).timeout = Duration.ofMillis(300);
      cluster.network().setWeather(weather());
      missedPurges.watch(cluster);
    }
    for (int i = 0; i < KEYS; i++) {
      var ledger = new Ledger("key" + i);
      ledgers.add(ledger);
      write(ledger, i < KEYS / 2 ? 40 : 2000);
      apps.keySet().forEach(cluster -> read(ledger, cluster));
    }
    keepAMirrorRunning();
    repeat(1200, this::disturbNode);
    repeat(900, this::disturbMirror);
    if (mode == Mode.MOVES) {
      repeat(2000, this::changeMembers);
    } else if (mode == Mode.PROMOTIONS) {
      apps.keySet().stream().map(this::anyNode).forEach(node -> repeat(1500, () -> setClock(node)));
    }
    for (int round = 0; round < 2; round++) {
      world.runFor(Duration.ofSeconds(3));
      missedPurges.goOn(primary, standby);
      if (mode == Mode.PROMOTIONS) {
        failOver();
        world.runFor(Duration.ofMillis(random.nextInt(2000)));
      }
      trySwitch();
      missedPurges.goOn(primary, standby);
    }
    world.runFor(Duration.ofSeconds(2));
    stormy = false;
    apps.keySet()
        .forEach(cluster -> cluster.members().forEach(node -> node.setClockErrorMillis(0)));
    world.await(() -> writers == 0 && disturbed.isEmpty());
    apps.keySet().forEach(cluster -> cluster.network().setWeather(Weather.CALM));
    checkAtRest();
    return switches;
  }

  private void checkAtRest() {
    world.await(
        () ->
            apps.keySet().stream()
                .flatMap(each -> each.members().stream())
                .allMatch(SimNode::isWhole));
    missedPurges.goOn(primary, standby);
    world.runFor(Duration.ofSeconds(4)); // Failed writes spread, and brief values expire.
    regions.awaitCaughtUp(standby);
    for (Ledger ledger : ledgers) {
      assertThat(regions.await(apps.get(standby).get(ledger.key())))
          .as(ledger.key())
          .isEqualTo(regions.await(apps.get(primary).get(ledger.key())));
    }
    var report =
        (Verification.Report)
            regions.start(primary, standby, (from, to) -> new Verification(from, to).run()).await();
    assertThat(report.different() + report.changing()).as("%s", report).isZero();
  }

  /** The command may be killed at any point, and is then run again. */
  private void trySwitch() {
    if (mode == Mode.MOVES) {
      changeMembers();
      world.runUntil(this::isMoving, Duration.ofSeconds(2));
    }
    switching = true;
    Regions.Job job = startSwitch();
    if (random.nextBoolean()
        && !world.runUntil(job.result::isDone, Duration.ofMillis(random.nextInt(400)))) {
      job.kill();
      job = startSwitch();
    }
    // It leaves the source closed beside a silent standby, and the operator then runs it again.
    int repeats = 0;
    while (endsInAnOutageOfTheStandby(job) && job.refusal().contains("gives no answer")) {
      assertThat(repeats).as("repeats of one switch").isLessThan(MOST_REPEATS);
      repeats++;
      job = startSwitch();
    }
    if (job.result.isCompletedExceptionally() && job.refusal().contains("came between")) {
      job = regions.finish(this::startSwitch);
    }
    // The killed one may have finished.
    if (job.result.isCompletedExceptionally() && !job.refusal().endsWith("already")) {
      assertThat(job.refusal()).contains("did not catch up");
    } else {
      swapRoles();
    }
    switching = false;
  }

  /** Awaits the job. True if it failed within a second of a partition's having no quorum. */
  private boolean endsInAnOutageOfTheStandby(Regions.Job job) {
    long[] excusedUntilNanos = {0};
    world.await(
        () -> {
          if (world.nowNanos() >= nextLookNanos) {
            nextLookNanos = world.nowNanos() + 20_000_000;
            if (IntStream.range(0, standby.map().placements().size())
                .anyMatch(this::lacksAQuorum)) {
              excusedUntilNanos[0] = world.nowNanos() + 1_000_000_000;
            }
          }
          return job.result.isDone();
        });
    return job.result.isCompletedExceptionally() && world.nowNanos() < excusedUntilNanos[0];
  }

  private boolean lacksAQuorum(int partition) {
    return standby.map().placements().get(partition).voters().stream()
            .map(standby::withId)
            .filter(node -> node.hasStarted() && !faulty.contains(node))
            .filter(
                node ->
                    node.behind().stream()
                        .allMatch(copy -> copy.partition() != partition || copy.voting()))
            .count()
        < 2;
  }

  /** The mirror may be dead by then, and the standby may have just rejoined after a drill. */
  private void failOver() {
    mirroring = random.nextBoolean();
    if (!mirroring) {
      mirrors.forEach(Regions.Job::kill);
      world.runFor(Duration.ofMillis(random.nextInt(1000)));
    }
    writing = false;
    world.await(() -> writesUnderWay == 0);
    if (random.nextBoolean()) {
      drilled = true;
      promotions.drill(primary, standby);
      world.runFor(Duration.ofMillis(random.nextInt(1500)));
    }
    switching = true;
    promotions.failOver(primary, standby);
    swapRoles();
    switching = false;
    writing = true;
    mirroring = true;
  }

  private void swapRoles() {
    SimCluster old = primary;
    primary = standby;
    standby = old;
    switches++;
    drilled = false;
    mirrors.add(regions.mirror(primary, standby));
  }

  private void setClock(SimNode node) {
    node.setClockErrorMillis(random.nextInt(-1, 3) * (random.nextBoolean() ? 1000L : 3_600_000L));
  }

  private Regions.Job startSwitch() {
    return regions.start(
        primary, standby, (from, to) -> new Switchover(from, to, Duration.ofSeconds(2)).run());
  }

  private void write(Ledger ledger, int mostPauseMillis) {
    if (!stormy) {
      writers--;
      return;
    } else if (!writing) {
      after(mostPauseMillis, () -> write(ledger, mostPauseMillis));
      return;
    }
    writesUnderWay++;
    SimCluster target = random.nextInt(switching ? 2 : 10) == 0 ? standby : primary;
    boolean wasStandby = target.equals(standby);
    Regions.App app = apps.get(target);
    int kind = random.nextInt(7);
    int number = ledger.begin(kind < 3);
    CompletableFuture<?> write =
        switch (kind) {
          case 0, 1 -> app.delete(ledger.key());
          case 2 -> app.put(ledger.key(), number, 0, new Expiry.After(random.nextInt(20, 900)));
          case 3, 4 -> app.putHash(ledger.key(), number);
          default -> app.put(ledger.key(), number);
        };
    whenDone(
        write,
        () -> {
          Failure failure =
              write.isCompletedExceptionally()
                  ? ((Regions.Failed) write.exceptionNow()).failure
                  : null;
          if (wasStandby && target.equals(standby) && !switching) {
            assertThat(failure).as("a write to the standby").isEqualTo(Failure.REFUSED);
          }
          ledger.end(number, failure, world.wallMillis());
          writesUnderWay--;
          after(mostPauseMillis, () -> write(ledger, mostPauseMillis));
        });
  }

  private void read(Ledger ledger, SimCluster cluster) {
    int least = cluster.equals(primary) && !switching ? ledger.acknowledged() : 0;
    int switchesBefore = switches;
    CompletableFuture<Integer> read = apps.get(cluster).get(ledger.key());
    whenDone(
        read,
        () -> {
          if (!read.isCompletedExceptionally()
              && switches == switchesBefore
              && !(drilled && read.join() == Promotions.DRILL)) {
            ledger.see(cluster, read.join(), least);
          }
          after(stormy ? 60 : 1000, () -> read(ledger, cluster));
        });
  }

  private void keepAMirrorRunning() {
    mirrors.stream()
        .filter(job -> job.result.isDone())
        .forEach(job -> assertThat(job.result.exceptionNow()).isInstanceOf(RefusedException.class));
    mirrors.removeIf(job -> !job.loop.isAlive());
    if (mirrors.isEmpty() && mirroring) {
      mirrors.add(regions.mirror(primary, standby));
    }
    after(800, this::keepAMirrorRunning);
  }

  private void disturbMirror() {
    if (mirrors.isEmpty()) {
      return;
    }
    Regions.Job mirror = mirrors.getLast();
    SimCluster cluster = anyCluster();
    String node = anyNode(cluster).name();
    switch (random.nextInt(4)) {
      case 0 -> mirror.kill();
      case 1 -> disturb(mirror, mirror.loop::pause, mirror.loop::resume);
      case 2 ->
          disturb(
              mirror,
              () -> cluster.network().cut(mirror.toString(), node),
              () -> cluster.network().mend(mirror.toString(), node));
      default -> {}
    }
    if (random.nextBoolean()) {
      mirrors.add(regions.mirror(primary, standby));
    }
  }

  private void disturbNode() {
    SimCluster cluster = anyCluster();
    SimNode node = anyNode(cluster);
    String other = anyNode(cluster).name();
    switch (random.nextInt(5)) {
      case 0 -> disturb(node, node::crash, node::start);
      case 1 -> disturb(node, node::cutPower, node::start);
      case 2 -> disturb(node, node::pause, node::resume);
      case 3 ->
          disturb(
              node,
              () -> cluster.network().cut(node.name(), other),
              () -> cluster.network().mend(node.name(), other));
      default -> wipe(cluster, node);
    }
  }

  private void changeMembers() {
    SimCluster cluster = anyCluster();
    if (cluster.members().size() > 3 && random.nextInt(3) > 0) {
      cluster.operator().suggestDrain(anyNode(cluster), anyNode(cluster));
    } else if (cluster.members().size() < MOST_NODES) {
      cluster.addNode();
    }
  }

  private boolean isMoving() {
    return apps.keySet().stream()
        .flatMap(cluster -> cluster.map().placements().stream())
        .anyMatch(placement -> placement.holders().size() > 3);
  }

  /** With a second fault in its cluster, a lost disk may need an operator. */
  private void wipe(SimCluster cluster, SimNode node) {
    List<SimNode> all = cluster.members();
    if (all.stream().allMatch(each -> each.isWhole() && !disturbed.contains(each))) {
      disturbed.addAll(all);
      wiped.add(node);
      node.crash();
      node.disks().stream().skip(1).forEach(disk -> disk.wipeAllBut(SpareMap.FILE));
      node.start();
      releaseOnceWhole(all);
    }
  }

  private void releaseOnceWhole(List<SimNode> nodes) {
    if (nodes.stream().allMatch(node -> node.isWhole() || node.isRetired())) {
      nodes.forEach(disturbed::remove);
      nodes.forEach(wiped::remove);
    } else {
      after(100, () -> releaseOnceWhole(nodes));
    }
  }

  private void disturb(Object victim, Runnable fault, Runnable undo) {
    if (disturbed.add(victim)) {
      faulty.add(victim);
      fault.run();
      after(
          1200,
          () -> {
            undo.run();
            disturbed.remove(victim);
            faulty.remove(victim);
          });
    }
  }

  private void repeat(int mostMillis, Runnable fault) {
    after(
        mostMillis,
        () -> {
          if (stormy) {
            fault.run();
            repeat(mostMillis, fault);
          }
        });
  }

  /** Outside the future, which would swallow a violation. */
  private void whenDone(CompletableFuture<?> call, Runnable task) {
    var _ = call.whenComplete((_, _) -> world.schedule(0, task));
  }

  private void after(int mostMillis, Runnable task) {
    world.schedule(random.nextLong(mostMillis * 1_000_000L), task);
  }

  private SimCluster anyCluster() {
    return random.nextBoolean() ? primary : standby;
  }

  private SimNode anyNode(SimCluster cluster) {
    return cluster.members().get(random.nextInt(cluster.members().size()));
  }

  private Blueprint blueprint() {
    Blueprint drawn = Blueprint.draw(random, random.nextInt(3, 5), 1);
    return drawn.withCluster(drawn.cluster().withPartitions(1 << random.nextInt(3)));
  }

  private Weather weather() {
    return random.nextBoolean()
        ? Weather.CALM
        : Weather.CALM.withLoss(0.005).withDuplication(0.01).withReordering(0.02, 100_000_000);
  }
}
