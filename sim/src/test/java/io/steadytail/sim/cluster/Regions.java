package io.steadytail.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Coordinator;
import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.SteadytailException;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapFollower;
import io.steadytail.protocol.net.Network;
import io.steadytail.standby.Checkpoint;
import io.steadytail.standby.Mirror;
import io.steadytail.standby.Site;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Two clusters in one world, and processes that reach both. Every value carries a number, so that
 * its age can be told in either cluster.
 */
public final class Regions {
  public static final int ABSENT = 0;

  private static final Pattern NUMBER = Pattern.compile("<(\\d+)>");

  public final SimWorld world;
  public final SimCluster east;
  public final SimCluster west;

  /** How long a source keeps deletes for the mirrors that start from now on. */
  public Duration keep = Duration.ofHours(1);

  /** The pace of the jobs that start from now on. */
  public Duration interval = Duration.ofMillis(10);

  private int processes;

  public Regions(SimWorld world, Blueprint ofEast, Blueprint ofWest) {
    this(world, ofEast, ofWest, Releases.PRESENT);
  }

  public Regions(SimWorld world, Blueprint ofEast, Blueprint ofWest, VersionRange releaseOfWest) {
    this(world, ofEast, ofWest, Releases.PRESENT, releaseOfWest);
  }

  public Regions(
      SimWorld world,
      Blueprint ofEast,
      Blueprint ofWest,
      VersionRange releaseOfEast,
      VersionRange releaseOfWest) {
    this.world = world;
    east = new SimCluster(world, ofEast);
    west = new SimCluster(world, ofWest);
    List.of("A", "B", "C").forEach(node -> east.network().setVersions(node, releaseOfEast));
    List.of("A", "B", "C").forEach(node -> west.network().setVersions(node, releaseOfWest));
    east.operator().leaveClosed();
    west.operator().leaveClosed();
    east.found();
    west.found();
  }

  /** A command or a mirror. Its name is its host's, in both networks. */
  public final class Job {
    public final CompletableFuture<Object> result = new CompletableFuture<>();
    public final SimLoop loop = world.newLoop();

    private final String name = "job" + ++processes;

    public void kill() {
      loop.kill();
      east.network().reset(name);
      west.network().reset(name);
    }

    public Object await() {
      world.await(result::isDone);
      return result.join();
    }

    /** Waits for it to be refused, and says why it was. */
    public String refusal() {
      world.await(result::isDone);
      assertThat(result).isCompletedExceptionally();
      assertThat(result.exceptionNow()).isInstanceOf(SteadytailException.class);
      return result.exceptionNow().getMessage();
    }

    @Override
    public String toString() {
      return name;
    }

    private CompletableFuture<Site> reach(SimCluster cluster) {
      Network network = cluster.network().attach(loop, name);
      var maps = new MapFollower(loop, network, cluster.seeds());
      var first = new CompletableFuture<ClusterMap>();
      maps.subscribe(first::complete);
      return first.thenApplyAsync(_ -> new Site(loop, network, maps, interval), loop::execute);
    }

    private Job run(CompletableFuture<?> work) {
      var _ =
          work.whenComplete(
              (value, failure) -> {
                var _ =
                    failure == null
                        ? result.complete(value)
                        : result.completeExceptionally(failure);
                world.schedule(0, this::kill);
              });
      return this;
    }
  }

  /** An application's client. A failure comes as a {@link Failed}. */
  public final class App {
    private final String name = "app" + ++processes;
    private final SimLoop loop;
    private final Coordinator client;

    public Duration timeout = Duration.ofSeconds(5);

    private App(SimCluster cluster, SimLoop loop) {
      this.loop = loop;
      Network network = cluster.network().attach(loop, name);
      var maps = new MapFollower(loop, network, cluster.seeds());
      client = new Coordinator(loop, network, maps, CoordinatorSettings.defaults());
    }

    public CompletableFuture<Boolean> put(String key, int number) {
      return put(key, number, 0, Expiry.NEVER);
    }

    public CompletableFuture<Boolean> put(String key, int number, int padding, Expiry expiry) {
      byte[] value = bytes("<" + number + ">" + " ".repeat(padding));
      return call((deadline, outcome) -> client.put(bytes(key), value, expiry, deadline, outcome));
    }

    /** Replaces the key with a hash, by a conditional write. */
    public CompletableFuture<List<Answer>> putHash(String key, int number) {
      List<Command> commands =
          List.of(
              new Command.Delete(null, false),
              new Command.Typed(Verb.HSET, List.of(bytes("f"), bytes("<" + number + ">")), 0));
      return call((deadline, outcome) -> client.change(bytes(key), commands, deadline, outcome));
    }

    public CompletableFuture<Boolean> copy(String key, Found found) {
      return call(
          (deadline, outcome) ->
              client.copy(
                  bytes(key), found.value(), found.type(), Expiry.NEVER, deadline, outcome));
    }

    public CompletableFuture<Watched> watch(String key) {
      return call((deadline, outcome) -> client.watch(bytes(key), true, deadline, outcome));
    }

    public CompletableFuture<List<Answer>> change(String key, Command... commands) {
      return call(
          (deadline, outcome) -> client.change(bytes(key), List.of(commands), deadline, outcome));
    }

    public CompletableFuture<Boolean> delete(String key) {
      return call((deadline, outcome) -> client.delete(bytes(key), deadline, outcome));
    }

    public CompletableFuture<Integer> get(String key) {
      return this.<Found>call(
              (deadline, outcome) -> client.read(bytes(key), true, deadline, outcome))
          .thenApply(found -> found == null ? ABSENT : numberIn(found.value()));
    }

    @Override
    public String toString() {
      return name;
    }

    private <T> CompletableFuture<T> call(BiConsumer<Long, Outcome<T>> operation) {
      var result = new CompletableFuture<T>();
      var outcome =
          new Outcome<T>() {
            @Override
            public void succeeded(T value) {
              result.complete(value);
            }

            @Override
            public void failed(Failure failure, String reason) {
              result.completeExceptionally(new Failed(failure, reason));
            }
          };
      loop.execute(() -> operation.accept(loop.nowNanos() + timeout.toNanos(), outcome));
      return result;
    }
  }

  /** How an application's call failed. */
  public static final class Failed extends RuntimeException {
    private static final long serialVersionUID = 1;

    public final Failure failure;

    Failed(Failure failure, String reason) {
      super(failure + ": " + reason, null, false, false);
      this.failure = failure;
    }
  }

  public App app(SimCluster cluster) {
    return new App(cluster, world.newLoop());
  }

  public App clonedApp(SimCluster cluster) {
    return new App(cluster, world.newClonedLoop());
  }

  public Job start(SimCluster cluster, Function<Site, CompletableFuture<?>> command) {
    var job = new Job();
    return job.run(job.reach(cluster).thenCompose(command::apply));
  }

  public Job start(
      SimCluster source, SimCluster standby, BiFunction<Site, Site, CompletableFuture<?>> command) {
    var job = new Job();
    CompletableFuture<Site> second = job.reach(standby);
    return job.run(
        job.reach(source).thenCompose(from -> second.thenCompose(to -> command.apply(from, to))));
  }

  /** Runs a command to its end, and again for as long as a killed one comes between. */
  public Job finish(Supplier<Job> command) {
    Job job = command.get();
    world.await(job.result::isDone);
    boolean overtaken =
        job.result.isCompletedExceptionally() && job.refusal().contains("came between");
    return overtaken ? finish(command) : job;
  }

  public Job mirror(SimCluster source, SimCluster standby) {
    return start(source, standby, (from, to) -> new Mirror(from, to, keep).start());
  }

  /** Runs until the standby says that it has all that was acknowledged by now. */
  public void awaitCaughtUp(SimCluster standby) {
    long now = world.wallMillis();
    while (((Checkpoint) start(standby, Site::checkpoint).await()).asOfMillis() <= now + 1) {
      assertThat(world.wallMillis() - now).as("milliseconds to catch up").isLessThan(60_000);
      world.runFor(Duration.ofMillis(50));
    }
  }

  public <T> T await(CompletableFuture<T> call) {
    world.await(call::isDone);
    return call.join();
  }

  public static int numberIn(byte[] value) {
    Matcher number = NUMBER.matcher(new String(value, StandardCharsets.ISO_8859_1));
    assertThat(number.find()).as("a value has a number").isTrue();
    return Integer.parseInt(number.group(1));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
