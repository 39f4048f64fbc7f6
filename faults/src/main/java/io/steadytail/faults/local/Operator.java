package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** What an operator does: starts and stops processes, changes the membership, and waits. */
public final class Operator {
  private static final long HEALING_NANOS = 300_000_000_000L;
  private static final long PATIENCE_NANOS = 60_000_000_000L;
  private static final int QUIET_TRIES = 60;
  private static final Pattern HARMLESS_LOSS =
      Pattern.compile("this loses nothing: steadytail accept-loss ([^\"]+)");
  private static final Pattern DISCARD = Pattern.compile("steadytail node discard ([^\"]+)");

  interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final Set<Server> lostDisks = new HashSet<>();
  private final Map<Server, Integer> startsWhenHealthy = new HashMap<>();
  private boolean hasAcceptedLoss;
  private boolean isToldToOpen;

  public Operator(LocalCluster cluster, Recorder recorder) {
    this.cluster = cluster;
    this.recorder = recorder;
  }

  void stop(List<Server> servers, boolean forcibly) throws IOException, InterruptedException {
    servers.forEach(this::noteIfDead);
    servers.forEach(server -> server.end(forcibly));
    for (Server server : servers) {
      server.awaitEnd();
    }
  }

  void start(List<Server> servers) throws IOException {
    for (Server server : servers) {
      cluster.start(server);
    }
  }

  /**
   * Until the cluster is healthy again, another node's restart may make it ask for {@code
   * accept-loss}. The guarantees say that this loses no write, which the record must still show.
   */
  void noteLostDisk(Server node) {
    lostDisks.add(node);
  }

  private boolean hasRestartBesideALostDisk() {
    return !lostDisks.isEmpty()
        && cluster.members().stream()
            .filter(node -> !lostDisks.contains(node))
            .anyMatch(node -> node.starts() > startsWhenHealthy.getOrDefault(node, 1));
  }

  void acceptLoss(String arguments) throws IOException, InterruptedException {
    hasAcceptedLoss = true;
    String said = cluster.admin(("accept-loss --yes " + arguments).split(" "));
    recorder.note(Note.Kind.INFO, "accept-loss said: " + said);
    isToldToOpen |= said.contains("standby open");
  }

  private void takeAdviceOnLostDisk(String problems) throws IOException, InterruptedException {
    Matcher loss = HARMLESS_LOSS.matcher(problems);
    Matcher oldCopy = DISCARD.matcher(problems);
    if (loss.find()) {
      acceptLoss(loss.group(1));
    } else if (hasAcceptedLoss && oldCopy.find()) {
      recorder.note(Note.Kind.INFO, cluster.admin("node", "discard", "--yes", oldCopy.group(1)));
    }
  }

  private boolean noteIfDead(Server server) {
    boolean died = server.hasDied();
    if (died) {
      recorder.note(Note.Kind.BROKEN, server + " ended by itself: see " + server.file("log"));
    }
    return died;
  }

  /** Waits until the status is healthy and balanced, and shows exactly the expected nodes. */
  public void awaitHealthy() throws IOException, InterruptedException {
    long start = recorder.now();
    String last = "";
    while (recorder.now() - start < HEALING_NANOS) {
      List<Server> servers = new ArrayList<>(cluster.members());
      servers.add(cluster.gateway());
      if (servers.stream().anyMatch(Server::hasDied)) {
        throw new IOException(servers.stream().filter(Server::hasDied).toList() + " ended unasked");
      }
      try {
        JsonNode status = cluster.status();
        List<String> serving =
            status
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("serving").asBoolean())
                .map(node -> node.path("name").asString())
                .sorted()
                .toList();
        if (status.path("healthy").asBoolean()
            && status.path("balanced").asBoolean()
            && serving.equals(cluster.members().stream().map(Server::toString).sorted().toList())) {
          recorder.note(
              Note.Kind.INFO,
              "%d nodes healthy after %.1f s"
                  .formatted(serving.size(), (recorder.now() - start) / 1e9));
          if (isToldToOpen) {
            recorder.note(Note.Kind.INFO, cluster.admin("standby", "open"));
            isToldToOpen = false;
          }
          cluster.publish();
          lostDisks.clear();
          cluster.members().forEach(node -> startsWhenHealthy.put(node, node.starts()));
          return;
        }
        last =
            serving
                + " serve, "
                + status.path("movesLeft")
                + " moves left, "
                + status.path("problems");
        if (hasRestartBesideALostDisk()) {
          takeAdviceOnLostDisk(status.path("problems").toString());
        }
      } catch (IOException e) {
        last = e.toString();
      }
      Thread.sleep(500);
    }
    throw new IOException("not healthy after five minutes: " + last);
  }

  /** Also waits for a second in which requests succeed and none fails, whichever way they go. */
  public void awaitHealed() throws IOException, InterruptedException {
    awaitHealthy();
    awaitQuiet("the status became healthy");
  }

  void awaitQuiet(String since) throws IOException, InterruptedException {
    awaitQuiet(recorder, since);
  }

  /** Waits for a second in which requests succeed and none fails. */
  public static void awaitQuiet(Recorder recorder, String since)
      throws IOException, InterruptedException {
    for (int i = 0; i < QUIET_TRIES; i++) {
      long failed = recorder.failed();
      long succeeded = recorder.succeeded();
      Thread.sleep(1_000);
      if (recorder.failed() == failed && recorder.succeeded() > succeeded) {
        return;
      }
    }
    throw new IOException("requests still fail a minute after " + since);
  }

  /** Also asks the status, since the load can miss a few partitions for a whole second. */
  void awaitServing(String since) throws IOException, InterruptedException {
    long end = recorder.now() + PATIENCE_NANOS;
    awaitQuiet(since);
    while (cluster.status().path("unavailablePartitions").asInt() > 0) {
      if (recorder.now() > end) {
        throw new IOException("some partitions are still unavailable a minute after " + since);
      }
      Thread.sleep(500);
    }
  }

  String problems() throws IOException, InterruptedException {
    return cluster.status().path("problems").toString();
  }

  /** For whoever looks into a failure. */
  public void noteStatus() throws InterruptedException {
    try {
      recorder.note(Note.Kind.INFO, "status says " + cluster.admin("status"));
    } catch (IOException e) {
      recorder.note(Note.Kind.INFO, e.toString());
    }
  }

  /** Repeats {@code cause} until the status has a problem with these words, for up to a minute. */
  void awaitProblem(String words, Step cause) throws IOException, InterruptedException {
    long end = recorder.now() + PATIENCE_NANOS;
    String problems = "";
    while (!problems.contains(words)) {
      if (recorder.now() > end) {
        throw new IOException("status does not say \"" + words + "\", but " + problems);
      }
      cause.run();
      Thread.sleep(1_000);
      try {
        problems = problems();
      } catch (IOException _) {
        problems = "fails";
      }
    }
    recorder.note(Note.Kind.INFO, "status says " + problems);
  }

  /** The members of the map's Raft group. */
  List<Server> seats() throws IOException, InterruptedException {
    List<String> names =
        cluster
            .status()
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("seat").asBoolean(false))
            .map(node -> node.path("name").asString())
            .toList();
    return new ArrayList<>(
        cluster.members().stream().filter(node -> names.contains(node.toString())).toList());
  }

  /** A node from the fullest zone, so that every zone keeps one. */
  Server spare(RandomGenerator random) {
    int zone =
        cluster.members().stream()
            .map(Server::zone)
            .max(Comparator.comparingInt(z -> cluster.zone(z).size()))
            .orElseThrow();
    return cluster.zone(zone).get(random.nextInt(cluster.zone(zone).size()));
  }

  /** Starts to move a node's data away. From now on it may end at any time. */
  void remove(Server node) throws IOException, InterruptedException {
    cluster.forget(node);
    cluster.admin("node", "remove", "--no-wait", node.toString());
  }

  void restartGently(Server node) throws IOException, InterruptedException {
    cluster.unpublish(node);
    cluster.admin("node", "drain", node.toString());
    stop(List.of(node), false);
    cluster.start(node);
    awaitHealthy();
  }
}
