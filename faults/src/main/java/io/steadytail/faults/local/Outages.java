package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Load;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Faults that lose no disk. Each is undone before its method returns. */
record Outages(LocalCluster cluster, Operator operator, Recorder recorder, Random random) {
  void kill() throws IOException, InterruptedException {
    kill("KILL", List.of(random.nextInt(6) == 0 ? cluster.gateway() : anyNode()), 6_000);
  }

  void killAll() throws IOException, InterruptedException {
    kill("KILL_ALL", cluster.members(), 1_000);
  }

  void stop() throws IOException, InterruptedException {
    for (int i = 0; i < 2; i++) {
      List<Server> nodes = shuffled();
      List<Server> servers =
          random.nextInt(6) == 0
              ? List.of(cluster.gateway())
              : nodes.subList(0, 1 + random.nextInt(nodes.size()));
      recorder.note(Note.Kind.FAULT, "STOP " + servers);
      operator.stop(servers, false);
      operator.start(servers);
      // The second may find them starting, catching up or serving.
      pause(8_000);
    }
  }

  private void kill(String name, List<Server> servers, int mostMillis)
      throws IOException, InterruptedException {
    recorder.note(Note.Kind.FAULT, name + " " + servers);
    operator.stop(servers, true);
    pause(mostMillis);
    operator.start(servers);
  }

  void cutPower() throws IOException, InterruptedException {
    List<Server> nodes =
        random.nextInt(3) > 0 ? cluster.members() : shuffled().subList(0, random.nextInt(1, 3));
    recorder.note(Note.Kind.FAULT, "POWER_CUT " + nodes);
    operator.stop(nodes, true);
    for (Server node : nodes) {
      new OwnDisk(node).cutPower();
    }
    for (Server node : nodes) {
      new OwnDisk(node).attach();
    }
    operator.start(nodes);
  }

  void freeze() throws IOException, InterruptedException {
    List<Server> servers =
        random.nextInt(6) == 0
            ? List.of(cluster.gateway())
            : shuffled().subList(0, random.nextInt(1, 3));
    recorder.note(Note.Kind.FAULT, "FREEZE " + servers);
    for (Server server : servers) {
      server.signal("STOP");
    }
    pause(8_000);
    for (Server server : servers) {
      server.signal("CONT");
    }
  }

  /** Short freezes leave writes on one replica for long enough to be read there. */
  void stutter(List<Server> nodes) throws IOException, InterruptedException {
    for (int i = 0; i < 20; i++) {
      Server node = nodes.get(random.nextInt(nodes.size()));
      node.signal("STOP");
      pause(150);
      node.signal("CONT");
      pause(300);
    }
  }

  void lag(Load load) throws IOException, InterruptedException {
    List<Server> nodes = shuffled().subList(0, 3);
    recorder.note(Note.Kind.FAULT, "LAG " + nodes.getFirst());
    for (Server node : nodes) {
      node.signal("STOP");
      load.bursts().sweepLargeKeys(node == nodes.getFirst());
      node.signal("CONT");
      Thread.sleep(500);
    }
  }

  void relay() throws IOException, InterruptedException {
    List<Server> nodes = shuffled();
    nodes.getFirst().signal("STOP");
    Thread.sleep(3_000);
    pause(5_000);
    nodes.getFirst().signal("CONT");
    pause(300);
    kill("RELAY " + nodes.getFirst() + " to", nodes.subList(1, 2), 10_000);
  }

  void overlap() throws IOException, InterruptedException {
    List<Server> first = shuffled().subList(0, 2);
    recorder.note(Note.Kind.FAULT, "OVERLAP " + first);
    operator.stop(first.subList(0, 1), true);
    Thread.sleep(2_000);
    pause(6_000);
    operator.stop(first.subList(1, 2), true);
    // Either may come back first: the one that missed writes, or the one that has them.
    for (Server node : random.nextBoolean() ? first : first.reversed()) {
      cluster.start(node);
      pause(8_000);
    }
  }

  void cut() throws IOException, InterruptedException {
    var firewall = new Firewall();
    // One cut follows another at once, so that no healing comes between.
    for (int i = random.nextInt(3); i >= 0; i--) {
      recorder.note(Note.Kind.FAULT, "CUT " + planCut(firewall));
      firewall.apply();
      Thread.sleep(500);
      pause(7_000);
      recorder.note(Note.Kind.INFO, "the cut dropped " + Firewall.packetsHit("in") + " packets");
    }
    firewall.apply();
  }

  private String planCut(Firewall firewall) {
    List<Server> nodes = shuffled();
    int victim = nodes.getFirst().port();
    List<Integer> others = new ArrayList<>(nodes.stream().skip(1).map(Server::port).toList());
    int reach = random.nextInt(4);
    if (reach == 0) {
      others.subList(1, others.size()).clear();
    } else if (reach == 1) {
      others.addAll(List.of(Firewall.CLIENTS, cluster.gateway().port()));
    } else if (reach == 2) {
      // The Java clients and the gateway now see different pairs of replicas.
      firewall.drop(Firewall.CLIENTS, others.getFirst(), 100);
      others.add(cluster.gateway().port());
    }
    String way = List.of("both ways", "both ways", "outward", "inward").get(random.nextInt(4));
    int percent = random.nextInt(5) == 0 ? 20 : 100;
    for (int other : others) {
      if (!way.equals("inward")) {
        firewall.drop(victim, other, percent);
      }
      if (!way.equals("outward")) {
        firewall.drop(other, victim, percent);
      }
    }
    return "%s from ports %s, %d%% %s".formatted(nodes.getFirst(), others, percent, way);
  }

  Server anyNode() {
    return shuffled().getFirst();
  }

  List<Server> shuffled() {
    List<Server> nodes = new ArrayList<>(cluster.members());
    Collections.shuffle(nodes, random);
    return nodes;
  }

  void pause(int mostMillis) throws InterruptedException {
    Thread.sleep(random.nextInt(mostMillis));
  }
}
