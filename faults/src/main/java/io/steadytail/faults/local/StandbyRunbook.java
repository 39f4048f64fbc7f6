package io.steadytail.faults.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.RefusedException;
import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Stages;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.regex.Pattern;

/** Follows the standby's runbook under faults, and holds each command to what it says. */
public final class StandbyRunbook {
  private static final Pattern CLAIM = Pattern.compile("acknowledged before (\\S+Z)");
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final int DRILLED_KEYS = 200;

  private final Recorder recorder;
  private final Stages load;
  private final Random random;
  private final Server mirror;
  private Region primary;
  private Region standby;

  public StandbyRunbook(
      LocalCluster east, LocalCluster west, Recorder recorder, Stages load, long seed) {
    this.recorder = recorder;
    this.load = load;
    random = new Random(seed);
    mirror = new Server("mirror", 0, 0, west.dir().resolve(".."), Shell.HOME);
    primary = Region.of(east, recorder, random);
    standby = Region.of(west, recorder, random);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> mirror.end(true)));
  }

  /** Throws at the first broken promise. */
  public void run(int seconds) throws IOException, InterruptedException {
    try (var _ = primary.client();
        var _ = standby.client()) {
      standby.admin("standby", "mark", "--from", primary.seeds());
      load.aimAt(primary.client());
      List<Operator.Step> steps =
          new ArrayList<>(
              List.of(this::swap, this::failOverWithAFastClock, this::failOverAfterADrill));
      do {
        Collections.shuffle(steps, random);
        for (Operator.Step step : steps) {
          mirrorThroughFaults();
          step.run();
        }
      } while (recorder.now() < Duration.ofSeconds(seconds).toNanos());
      load.aimAt();
      mirrorThroughFaults();
      check(standby, Instant.now());
      recorder.note(Note.Kind.END, standby.admin("mirror", "--verify", "--from", primary.seeds()));
    }
  }

  private void mirrorThroughFaults() throws IOException, InterruptedException {
    for (Region region : List.of(primary, standby)) {
      killMirror();
      mirror.start(
          Launcher.steadytail("mirror", "--from", primary.seeds(), "--seeds", standby.seeds()));
      switch (random.nextInt(3)) {
        case 0 -> region.outages().kill();
        case 1 -> region.outages().killAll();
        default -> region.outages().freeze();
      }
    }
    primary.outages().operator().awaitHealthy();
    standby.outages().operator().awaitHealthy();
    awaitMirror();
  }

  private void swap() throws IOException, InterruptedException {
    recorder.note(Note.Kind.FAULT, "SWITCH");
    load.aimAt(primary.client(), standby.client());
    standby.admin("standby", "switch", "--from", primary.seeds(), "--timeout=60s");
    noteSwap();
  }

  private void failOverWithAFastClock() throws IOException, InterruptedException {
    List<Server> nodes = primary.outages().shuffled();
    recorder.note(Note.Kind.FAULT, "CLOCKS +1d on " + nodes.get(1) + ", killing " + nodes.get(0));
    primary.outages().operator().stop(nodes.subList(0, 1), true);
    WrongClocks.set(nodes.get(1), "+1d");
    Thread.sleep(8_000);
    awaitMirror();
    killMirror();
    Thread.sleep(1_000);
    failOver();
  }

  private void failOverAfterADrill() throws IOException, InterruptedException {
    recorder.note(Note.Kind.FAULT, "DRILL");
    promote();
    killMirror();
    standby.contentsAfter("").keySet().stream()
        .limit(DRILLED_KEYS)
        .forEach(key -> standby.client().put(key.getBytes(UTF_8), "0".getBytes(UTF_8)));
    rejoin(standby, primary);
    failOver();
  }

  private void failOver() throws IOException, InterruptedException {
    recorder.note(Note.Kind.FAULT, "LOST_REGION");
    Operator operator = primary.outages().operator();
    List<Server> lost = primary.outages().cluster().members();
    operator.stop(lost, true);
    load.aimAt();
    promote();
    for (Server node : lost) {
      WrongClocks.set(node, "+0");
    }
    operator.start(lost);
    operator.awaitHealthy();
    standby.apply(rejoin(primary, standby));
    noteSwap();
  }

  private void promote() throws IOException, InterruptedException {
    boolean copied = claimIn(standby.admin("standby", "status")).isPresent();
    String said = standby.admin("standby", "promote", "--force=" + !copied);
    recorder.note(Note.Kind.INFO, said);
    if (copied) {
      check(standby, claimIn(said).orElseThrow());
    }
  }

  /** Returns the lines that it saves. */
  private String rejoin(Region old, Region source) throws IOException, InterruptedException {
    Path file = old.outages().cluster().dir().resolve("unmirrored-" + recorder.now() + ".json");
    old.admin("standby", "close");
    old.admin("standby", "rejoin", "--from", source.seeds(), "--save", file.toString());
    return Files.readString(file);
  }

  /** The new primary must have every write, and be the only one. */
  private void noteSwap() throws IOException, InterruptedException {
    Region old = primary;
    primary = standby;
    standby = old;
    check(primary, Instant.now());
    load.aimAt(primary.client());
    try {
      standby.client().put("stray".getBytes(UTF_8), new byte[1]);
      throw new IOException("the old primary still takes writes");
    } catch (RefusedException expected) {
      recorder.note(Note.Kind.INFO, "the old primary says: " + expected.getMessage());
    }
  }

  private void check(Region region, Instant before) throws IOException, InterruptedException {
    int writes = load.check(region.contentsAfter(""), before);
    recorder.note(Note.Kind.INFO, "it has all %,d writes before %s".formatted(writes, before));
  }

  private void awaitMirror() throws IOException, InterruptedException {
    Instant start = Instant.now();
    while (claimIn(standby.admin("standby", "status")).filter(start::isBefore).isEmpty()) {
      if (mirror.hasDied() || Instant.now().isAfter(start.plus(PATIENCE))) {
        throw new IOException("the mirror has not caught up: see " + mirror.file("log"));
      }
      Thread.sleep(500);
    }
  }

  private void killMirror() throws IOException, InterruptedException {
    mirror.end(true);
    mirror.awaitEnd();
  }

  private static Optional<Instant> claimIn(String said) {
    return CLAIM.matcher(said).results().findFirst().map(found -> Instant.parse(found.group(1)));
  }
}
