package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Load;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deals out faults in shuffled rounds. The cluster must heal after each, so at most one disk is
 * ever lost. Outages, which lose no disk, also strike while it is healing.
 */
public final class Nemesis {
  private static final int MOST_NODES = 6;
  private static final int SWARM = 256;

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final Load load;
  private final Set<Fault> kinds;
  private final Random random;
  private final Operator operator;
  private final Outages outages;
  private final LongOutage longOutage;
  private final Overloads overloads;
  private final BadDisks badDisks;
  private final SickDisks sickDisks;
  private final BadRoutes badRoutes;
  private @Nullable Thread backup;

  public Nemesis(LocalCluster cluster, Recorder recorder, Load load, Set<Fault> kinds, long seed) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.load = load;
    this.kinds = kinds;
    random = new Random(seed);
    operator = new Operator(cluster, recorder);
    outages = new Outages(cluster, operator, recorder, random);
    longOutage = new LongOutage(outages);
    overloads = new Overloads(cluster, outages, recorder, load);
    badDisks = new BadDisks(outages, load.bursts());
    sickDisks = new SickDisks(outages, load.bursts());
    badRoutes = new BadRoutes(outages, load.bursts());
  }

  /** Runs for about this long, but always completes the first round. */
  public void run(Duration length) throws IOException, InterruptedException {
    long end = recorder.now() + length.toNanos();
    List<Fault> round = new ArrayList<>(kinds);
    for (int i = 0; i < round.size() || recorder.now() < end; i++) {
      if (i % round.size() == 0) {
        Collections.shuffle(round, random);
      }
      inject(round.get(i % round.size()));
      operator.awaitHealed();
    }
    if (backup != null) {
      backup.join();
    }
  }

  private void inject(Fault fault) throws IOException, InterruptedException {
    switch (fault) {
      case KILL -> outages.kill();
      case KILL_ALL -> outages.killAll();
      case STOP -> outages.stop();
      case AWAY -> longOutage.run(load, kinds.contains(Fault.CUT));
      case SEATS -> loseSeats();
      case FREEZE -> outages.freeze();
      case CUT -> outages.cut();
      case RELAY -> outages.relay();
      case OVERLAP -> outages.overlap();
      case WIPE, ROLLBACK, DAMAGE -> loseDisk(fault);
      case TWIN -> new Twins(outages).run();
      case RESIZE -> resize();
      case LOSE -> loseNode();
      case RESTART -> restart();
      case BACKUP -> backUp();
      case OVERLOAD -> overloads.flood();
      case SIEGE -> overloads.besiege();
      case CROWD -> burst(fault, this::crowd);
      case BULK -> bulk();
      case LAG -> outages.lag(load);
      case RUSH -> burst(fault, load.bursts()::rush);
      case STAMPEDE -> burst(fault, load.bursts()::stampede);
      case CONTEND -> contend(this::perhapsAnOutage);
      case POWER_CUT -> cutPower();
      case NARROW -> narrow();
      case OLD_CACHE -> new OldCaches(outages, load.bursts()).run();
      case ROTATE -> rotate();
      case LEASES -> burst(fault, load.bursts()::leases);
      case SLOW -> badDisks.slow();
      case REBUILD -> badDisks.rebuildTinyValues();
      case FAILING -> badDisks.fail();
      case SICK -> sickDisks.failing();
      case HUNG -> sickDisks.hung();
      case FULL -> sickDisks.full();
      case ALL_FULL -> sickDisks.allFull();
      case SWARM -> burst(fault, length -> load.bursts().swarm(SWARM, length.multipliedBy(2)));
      case TANGLE -> new SecondBlows(outages).tangle();
      case TAILS -> new Recoveries(outages).garbleTails();
      case UNREADABLE -> new Recoveries(outages).failReadsAtStart();
      case TWO_DISKS -> new Recoveries(outages).acceptLoss(load);
      case FORK -> forkMap();
      case MISROUTE -> badRoutes.misroute();
      case SWAP -> badRoutes.swap();
      case STRAY -> badRoutes.strays();
      case MANGLE -> new Datagrams(outages, load.bursts()).mangle();
      case BLOCK -> new Datagrams(outages, load.bursts()).block();
      case CLOCKS -> new WrongClocks(outages).run();
      case FULL_PAIR -> new FullPair(outages, load.bursts()).run();
      case ROLLING -> new SecondBlows(outages).crashDuringRollingRestart();
      case DEBT -> badDisks.outrunCleaning();
    }
  }

  private void perhapsAnOutage() throws IOException, InterruptedException {
    List<Fault> possible =
        kinds.stream().filter(kind -> kind.compareTo(Fault.OVERLAP) <= 0).toList();
    if (!possible.isEmpty() && random.nextInt(3) > 0) {
      outages.pause(4_000);
      inject(possible.get(random.nextInt(possible.size())));
    }
  }

  private void loseDisk(Fault fault) throws IOException, InterruptedException {
    Server node = outages.anyNode();
    Path copy = node.file("copy");
    // A copy from an earlier round may be minutes old, and so from before a purge or a move.
    if (fault == Fault.ROLLBACK && !Files.exists(copy)) {
      takeCopy(node);
      outages.pause(8_000);
    }
    // With all nodes down together, the others can't have noticed what this one had.
    List<Server> stopped = random.nextInt(4) == 0 ? cluster.members() : List.of(node);
    operator.stop(stopped, true);
    operator.noteLostDisk(node);
    String detail = "";
    if (fault == Fault.WIPE) {
      Folders.delete(node.folder());
    } else if (fault == Fault.ROLLBACK) {
      Folders.replace(node.folder(), copy);
    } else {
      for (int i = random.nextInt(3); i >= 0; i--) {
        detail += "; " + Folders.damage(node.folder(), random);
      }
    }
    recorder.note(Note.Kind.FAULT, fault + " " + node + " with " + stopped + " stopped" + detail);
    operator.start(stopped);
    perhapsAnOutage();
    if (fault == Fault.ROLLBACK) {
      operator.awaitHealthy();
      takeCopy(outages.anyNode());
    }
  }

  private static void takeCopy(Server node) throws IOException, InterruptedException {
    node.copy(node.folder(), node.file("copy"));
  }

  /** A second change of membership follows, which a forked or stuck map would not survive. */
  private void loseSeats() throws IOException, InterruptedException {
    for (Server node : cluster.members()) {
      node.copy(node.folder().resolve("control"), node.file("control"));
    }
    resize();
    operator.awaitHealthy();
    List<Server> seats = operator.seats();
    Collections.shuffle(seats, random);
    List<Server> stopped = random.nextInt(3) == 0 ? cluster.members() : seats.subList(0, 2);
    operator.stop(stopped, true);
    var losses = new StringJoiner(" and ");
    for (Server node : seats.subList(0, 2)) {
      Folders.delete(node.folder().resolve("control"));
      boolean old = Files.exists(node.file("control")) && random.nextInt(3) > 0;
      if (old) {
        Folders.replace(node.folder().resolve("control"), node.file("control"));
      }
      losses.add(node + (old ? " to an old copy" : " to nothing"));
    }
    recorder.note(Note.Kind.FAULT, "SEATS " + losses + ", with " + stopped + " stopped");
    operator.start(stopped);
    perhapsAnOutage();
    operator.awaitHealed();
    resize();
  }

  /** The old maps give partitions to nodes that have since dropped them. */
  private void forkMap() throws IOException, InterruptedException {
    if (cluster.members().size() == MOST_NODES) {
      resize();
      operator.awaitHealed();
    }
    List<Server> nodes = outages.shuffled();
    List<Server> old = nodes.subList(0, random.nextInt(LocalCluster.ZONES, nodes.size() + 1));
    for (Server node : old) {
      node.copy(node.folder().resolve("control"), node.file("control"));
    }
    recorder.note(Note.Kind.FAULT, "JOIN " + cluster.add(1));
    operator.awaitHealed();
    List<Server> stopped = random.nextBoolean() ? cluster.members() : old;
    recorder.note(Note.Kind.FAULT, "FORK " + old + ", with " + stopped + " stopped");
    operator.stop(stopped, true);
    for (Server node : old) {
      Folders.replace(node.folder().resolve("control"), node.file("control"));
    }
    operator.start(stopped);
    perhapsAnOutage();
    operator.awaitHealed();
    resize();
  }

  private void resize() throws IOException, InterruptedException {
    int size = cluster.members().size();
    if (size == LocalCluster.ZONES || (size < MOST_NODES && random.nextBoolean())) {
      recorder.note(
          Note.Kind.FAULT, "JOIN " + cluster.add(random.nextInt(1, MOST_NODES - size + 1)));
    } else {
      Server node = operator.spare(random);
      recorder.note(Note.Kind.FAULT, "LEAVE " + node);
      operator.remove(node);
    }
    perhapsAnOutage();
    perhapsAnOutage();
  }

  private void loseNode() throws IOException, InterruptedException {
    if (cluster.members().size() == LocalCluster.ZONES) {
      recorder.note(Note.Kind.FAULT, "JOIN " + cluster.add(1));
      operator.awaitHealthy();
    }
    Server node = operator.spare(random);
    recorder.note(Note.Kind.FAULT, "LOSE " + node);
    operator.stop(List.of(node), true);
    operator.noteLostDisk(node);
    operator.remove(node);
    perhapsAnOutage();
    cluster.start(node);
    operator.awaitHealthy();
    for (int i = 0; i < 60 && node.isRunning(); i++) {
      Thread.sleep(1_000);
    }
    if (node.isRunning()) {
      throw new IOException(node + " came back after its removal, and keeps running");
    }
    Folders.delete(node.folder());
  }

  private void restart() throws IOException, InterruptedException {
    Server node = outages.anyNode();
    recorder.note(Note.Kind.PLANNED, "restart " + node);
    operator.restartGently(node);
    recorder.note(Note.Kind.PLANNED_END, "restart " + node);
  }

  private void bulk() throws IOException, InterruptedException {
    recorder.note(Note.Kind.FAULT, "BULK");
    Thread bulk = Thread.startVirtualThread(() -> load.bursts().bulk(Duration.ofSeconds(10)));
    outages.stutter(cluster.members());
    perhapsAnOutage();
    bulk.join();
  }

  private void contend(Operator.Step outage) throws IOException, InterruptedException {
    recorder.note(Note.Kind.FAULT, "CONTEND");
    Thread burst = Thread.startVirtualThread(() -> load.bursts().contend(Duration.ofSeconds(15)));
    outages.stutter(cluster.members());
    outage.run();
    burst.join();
  }

  private void cutPower() throws IOException, InterruptedException {
    contend(outages::cutPower);
    if (random.nextBoolean()) {
      outages.pause(10_000);
      outages.cutPower();
    }
  }

  private void narrow() throws IOException, InterruptedException {
    int megabits = random.nextInt(20, 200);
    recorder.note(Note.Kind.FAULT, "NARROW to " + megabits + " Mbit/s");
    Shell.callLine("tc qdisc add dev lo root handle 1: htb default 2 r2q 1000");
    Shell.callLine("tc class add dev lo parent 1: classid 1:2 htb rate " + megabits + "mbit");
    Shell.callLine("tc qdisc add dev lo parent 1:2 pfifo limit 1000");
    contend(this::perhapsAnOutage);
    outages.pause(10_000);
    Shell.callLine("tc qdisc del dev lo root");
  }

  private void rotate() throws IOException, InterruptedException {
    if (cluster.isSecured()) {
      new Rotation(cluster, outages).run(this::perhapsAnOutage);
    }
  }

  private void burst(Fault fault, Consumer<Duration> traffic)
      throws IOException, InterruptedException {
    recorder.note(Note.Kind.FAULT, fault.name());
    Thread burst = Thread.startVirtualThread(() -> traffic.accept(Duration.ofSeconds(10)));
    Thread.sleep(3_000);
    perhapsAnOutage();
    burst.join();
  }

  private void crowd(Duration length) {
    long end = recorder.now() + length.toNanos();
    load.bursts().crowd(() -> recorder.now() < end, Duration.ofMillis(1));
  }

  /** A backup is background work, so it lasts through several other faults. One a run is made. */
  private void backUp() {
    if (backup != null) {
      return;
    }
    recorder.note(Note.Kind.FAULT, "BACKUP");
    backup =
        Thread.startVirtualThread(
            () -> {
              Path file = cluster.dir().resolve("backup");
              long start = recorder.now();
              try {
                cluster.admin("backup", file.toString());
                load.recordBackup(file, start);
                recorder.note(Note.Kind.INFO, "backed up " + Files.size(file) + " bytes");
              } catch (IOException | InterruptedException e) {
                recorder.note(Note.Kind.BROKEN, e.toString());
              }
            });
  }
}
