package io.steadytail.cli.data;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Subcommand;
import io.steadytail.client.ChangeFeed;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailException;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.feed.WriteGate.Role;
import io.steadytail.server.config.Values;
import io.steadytail.standby.Checkpoint;
import io.steadytail.standby.Mirror;
import io.steadytail.standby.Roles;
import io.steadytail.standby.Site;
import io.steadytail.standby.Survey;
import io.steadytail.standby.Switchover;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows and changes a cluster's role. */
@Command(name = "standby", description = "Make a cluster a standby, or switch to it.")
public final class StandbyCommand implements Subcommand {
  @Override
  public Integer call() {
    throw new CommandFailure(
        "say which: status, mark, switch, promote, close, open, rejoin or resync");
  }

  @Command(name = "status", description = "Show the cluster's role, and a standby's lag.")
  void status(@Mixin ClusterOptions cluster) {
    try (var sites = new Sites()) {
      Site site = sites.connect(cluster);
      Survey survey = printRole(sites, site);
      if (survey.gate().role() == Role.STANDBY) {
        Checkpoint saved = sites.await(() -> Roles.progressOf(site, survey));
        System.out.println(
            saved.isComplete()
                ? describe("It has", saved)
                : "No mirror has finished a copy into it.");
      }
    }
  }

  @Command(name = "mark", description = "Make an empty cluster a standby of the source.")
  void mark(@Mixin SourceOptions from, @Mixin ClusterOptions cluster) {
    change(from, cluster, Roles::mark);
  }

  @Command(
      name = "switch",
      description =
          "Swap the roles of a source and its standby, losing nothing. A mirror must run.")
  void swap(
      @Mixin SourceOptions from,
      @Mixin ClusterOptions cluster,
      @Option(
              names = "--timeout",
              paramLabel = "TIME",
              defaultValue = "10s",
              description =
                  "Give up, and open the source again, if writes stop for this long (default: 10s).")
          String timeout) {
    Duration limit = Values.duration(timeout);
    try (var sites = new Sites()) {
      Site next = sites.connect(cluster);
      Site old = sites.connect(from);
      // An earlier run may have stopped the writes, at a time that nobody knows.
      boolean wasOpen = sites.await(old.gates::look).gate().role() == Role.PRIMARY;
      Duration stopped = sites.await(() -> new Switchover(old, next, limit).run());
      System.out.println(
          wasOpen
              ? "Switched. Writes stopped for " + seconds(stopped.toMillis()) + "."
              : "Switched. The source had stopped taking writes before this command began.");
      printRole(sites, next);
      printRole(sites, old);
      forgetMirror(from.settings(), sites.onLoop(next::id));
    }
  }

  @Command(name = "promote", description = "Let a standby take writes, when its source is lost.")
  void promote(
      @Mixin ClusterOptions cluster,
      @Option(
              names = "--force",
              description =
                  "Even if no mirror has finished a copy into it, or a switch may yet open its source.")
          boolean force) {
    try (var sites = new Sites()) {
      Site site = sites.connect(cluster);
      boolean repeated = sites.await(site.gates::look).gate().role() == Role.PRIMARY;
      Checkpoint saved = sites.await(() -> Roles.promote(site, force));
      printRole(sites, site);
      if (saved.isComplete()) {
        System.out.println(
            describe(repeated ? "When first promoted, it had" : "It has", saved)
                + " Later ones may be missing.");
      }
    }
  }

  @Command(name = "close", description = "Make a primary refuse all writes.")
  void close(@Mixin ClusterOptions cluster) {
    change(cluster, Roles::close);
  }

  @Command(name = "open", description = "Let a closed cluster take writes again.")
  void open(@Mixin ClusterOptions cluster) {
    change(cluster, Roles::open);
  }

  @Command(
      name = "rejoin",
      description =
          "Save a closed cluster's unmirrored writes, and make it a standby of the source.")
  void rejoin(
      @Mixin SourceOptions from,
      @Mixin ClusterOptions cluster,
      @Option(
              names = "--save",
              required = true,
              paramLabel = "FILE",
              description = "A new file for those writes, as lines of JSON.")
          Path file)
      throws IOException {
    try (var sites = new Sites()) {
      Site old = sites.connect(cluster);
      Site source = sites.connect(from);
      WriteGate gate = sites.await(old.gates::look).gate();
      if (gate.follows(sites.onLoop(source::id))) {
        System.out.println("It is a standby already, so nothing is saved: keep any earlier file.");
        sites.await(() -> Roles.finishRejoining(source, old, gate));
      } else {
        try (var changes = new ChangesFile(file)) {
          sites.await(() -> Roles.rejoin(source, old, changes::add, changes::finish));
        }
      }
      printRole(sites, old);
      forgetMirror(ConsumerOptions.settingsOf(cluster), sites.onLoop(source::id));
    }
  }

  @Command(
      name = "resync",
      description = "Have the next mirror copy everything again, even after a loss at the source.")
  void resync(@Mixin SourceOptions from, @Mixin ClusterOptions cluster) {
    change(from, cluster, Roles::resync);
  }

  /** By this machine's clock. */
  static String since(long unixMillis) {
    return seconds(Math.max(0, System.currentTimeMillis() - unixMillis));
  }

  private static String seconds(long millis) {
    return String.format(Locale.ROOT, "%.2f s", millis / 1000.0);
  }

  private static void change(ClusterOptions cluster, Function<Site, CompletableFuture<?>> change) {
    try (var sites = new Sites()) {
      Site site = sites.connect(cluster);
      sites.await(() -> change.apply(site));
      printRole(sites, site);
    }
  }

  private static void change(
      SourceOptions from,
      ClusterOptions cluster,
      BiFunction<Site, Site, CompletableFuture<?>> change) {
    try (var sites = new Sites()) {
      Site standby = sites.connect(cluster);
      Site source = sites.connect(from);
      sites.await(() -> change.apply(source, standby));
      printRole(sites, standby);
    }
  }

  private static Survey printRole(Sites sites, Site site) {
    Survey survey = sites.await(site.gates::look);
    System.out.println("The " + sites.onLoop(() -> Roles.describe(site, survey.gate())) + ".");
    if (survey.isMixed()) {
      throw new CommandFailure(
          "only some partitions have that role: if a command was interrupted, run it again");
    }
    return survey;
  }

  private static String describe(String itHas, Checkpoint saved) {
    return "%s every write that its source acknowledged before %s, which is %s ago."
        .formatted(itHas, Instant.ofEpochMilli(saved.asOfMillis()), since(saved.asOfMillis()));
  }

  /** Otherwise the old source would keep its deletes for a mirror that will never run again. */
  private static void forgetMirror(ClientSettings oldSource, UUID promoted) {
    String name = Mirror.nameFor(promoted);
    try {
      ChangeFeed.forget(oldSource, name);
    } catch (SteadytailException failure) {
      System.err.printf(
          "run 'steadytail changes --forget %s' on the new standby, since that failed: %s%n",
          name, failure.getMessage());
    }
  }
}
