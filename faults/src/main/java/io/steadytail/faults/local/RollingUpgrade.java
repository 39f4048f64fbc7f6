package io.steadytail.faults.local;

import io.steadytail.core.ClusterVersion;
import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Load;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Follows the runbook: takes a cluster from an older build to this one a zone at a time, back,
 * forward again, and finishes. Gateways and Java clients of both builds work throughout, and no
 * request may fail.
 */
public final class RollingUpgrade {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final Operator operator;
  private final Path older;

  public RollingUpgrade(LocalCluster cluster, Recorder recorder, Path older) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.older = older;
    operator = new Operator(cluster, recorder);
  }

  /** The older build's Java clients send up to {@code rate} requests a second. */
  public void run(int rate, Load load) throws IOException, InterruptedException {
    recorder.note(Note.Kind.MIXED, "the older build's gateways stay to the end");
    int before = clusterVersion();
    if (before == ClusterVersion.NEWEST) {
      recorder.note(Note.Kind.INFO, "this build has no later version, so its nodes claim one");
      cluster.claimVersion(before + 1);
    }
    Path log = cluster.dir().resolve("application.log");
    Process application = startApplication(log, rate);
    try {
      awaitText(log, "the application is running");
      operator.awaitQuiet("the older build's clients started");

      recorder.note(Note.Kind.PLANNED, "rolling upgrade");
      roll(Shell.HOME);
      roll(older);
      roll(Shell.HOME);
      Path backup = cluster.dir().resolve("backup");
      long start = recorder.now();
      recorder.note(Note.Kind.INFO, cluster.admin("backup", backup.toString()));
      load.recordOwnKeysInBackup(backup, start);
      finish(before);
      showThatThereIsNoWayBack();
      recorder.note(Note.Kind.PLANNED_END, "rolling upgrade");

      application.getOutputStream().close();
      boolean held = application.waitFor(PATIENCE) && application.exitValue() == 0;
      recorder.note(
          held ? Note.Kind.INFO : Note.Kind.BROKEN,
          "the older build's Java clients say: " + Files.readString(log));
    } finally {
      application.destroyForcibly();
    }
  }

  private Process startApplication(Path log, int rate) throws IOException {
    List<String> arguments =
        List.of(
            "faults",
            "application",
            cluster.dir().resolve("application.record").toString(),
            "--seeds=" + String.join(",", cluster.addresses()),
            "--rate=" + rate);
    return new ProcessBuilder(Launcher.steadytail(older, arguments))
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start();
  }

  private void roll(Path build) throws IOException, InterruptedException {
    boolean forward = build.equals(Shell.HOME);
    cluster.useBuild(build);
    for (int zone = 0; zone < LocalCluster.ZONES; zone++) {
      if (forward && zone == LocalCluster.ZONES - 1) {
        requireThatFinishingIsRefused();
      }
      recorder.note(Note.Kind.FAULT, (forward ? "FORWARD" : "BACK") + " zone-" + zone);
      stopZone(zone);
      operator.start(cluster.zone(zone));
      operator.awaitHealthy();
    }
  }

  private void stopZone(int zone) throws IOException, InterruptedException {
    cluster.zone(zone).forEach(cluster::unpublish);
    long end = recorder.now() + PATIENCE.toNanos();
    while (true) {
      try {
        cluster.admin("node", "safe-to-stop", "--zone", "zone-" + zone);
        break;
      } catch (IOException objection) {
        if (recorder.now() > end) {
          throw objection;
        }
      }
    }
    operator.stop(cluster.zone(zone), false);
  }

  private void requireThatFinishingIsRefused() throws InterruptedException {
    String said;
    try {
      said = cluster.admin("upgrade", "finish");
    } catch (IOException refusal) {
      said = String.valueOf(refusal.getMessage());
    }
    if (!said.contains("nothing was changed: upgrade ")) {
      recorder.note(Note.Kind.BROKEN, "with an older zone left, 'upgrade finish' says: " + said);
    }
  }

  private void finish(int before) throws IOException, InterruptedException {
    String advice = cluster.admin("status");
    if (!advice.contains("run: steadytail upgrade finish")) {
      recorder.note(Note.Kind.BROKEN, "status doesn't say what to do next: " + advice);
    }
    requireFeed(before >= ClusterVersion.FEED);
    recorder.note(Note.Kind.FAULT, "FINISH " + cluster.admin("upgrade", "finish"));
    if (clusterVersion() <= before) {
      recorder.note(Note.Kind.BROKEN, "the cluster version has not risen");
    }
    requireFeed(true);
  }

  private void requireFeed(boolean on) throws InterruptedException {
    String said;
    try {
      said = cluster.admin("changes", "--once", "--prefix=nobody's");
    } catch (IOException refusal) {
      said = String.valueOf(refusal.getMessage());
    }
    String expected = "the feed is " + (on ? "on" : "off");
    if (said.contains(on ? "\"listed\"" : "run 'steadytail upgrade finish'")) {
      recorder.note(Note.Kind.INFO, expected);
    } else {
      recorder.note(Note.Kind.BROKEN, "'changes' does not show that " + expected + ": " + said);
    }
  }

  private void showThatThereIsNoWayBack() throws IOException, InterruptedException {
    stopZone(0);
    Server node = cluster.zone(0).getFirst();
    node.useBuild(older);
    cluster.start(node);
    awaitText(node.file("log"), "there is no way back");
    node.awaitEnd();
    node.useBuild(Shell.HOME);
    operator.start(cluster.zone(0));
    operator.awaitHealthy();
  }

  private int clusterVersion() throws IOException, InterruptedException {
    return cluster.status().path("clusterVersion").asInt();
  }

  private void awaitText(Path log, String text) throws IOException, InterruptedException {
    long end = recorder.now() + PATIENCE.toNanos();
    while (!Files.readString(log).contains(text)) {
      if (recorder.now() > end) {
        throw new IOException(log + " never says \"" + text + "\"");
      }
      Thread.sleep(100);
    }
  }
}
