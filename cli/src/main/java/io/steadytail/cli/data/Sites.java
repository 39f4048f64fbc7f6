package io.steadytail.cli.data;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Steadytail;
import io.steadytail.client.SteadytailException;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.protocol.feed.FeedCodec;
import io.steadytail.protocol.feed.MirroredCodec;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapCodec;
import io.steadytail.protocol.map.MapFollower;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.quorum.QuorumCodec;
import io.steadytail.standby.Site;
import io.steadytail.transport.Access;
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The loop on which a command reaches a standby and its source. */
final class Sites implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration NOTICE_EVERY = Duration.ofSeconds(10);

  private final NettyLoop loop = new NettyLoop("standby", Steadytail::halt);
  private final Map<String, Site> byName = new LinkedHashMap<>();

  private boolean outwaitsSilence;

  /** Makes it wait for seeds that are down. One that objects to the settings still ends it. */
  void outwaitSilence() {
    outwaitsSilence = true;
  }

  Site connect(SourceOptions source) {
    return connect("--from", source.seeds(), ClusterId.unknown(), source.access());
  }

  Site connect(ClusterOptions cluster) {
    return connect(
        cluster.dir() == null ? "--seeds" : "--dir",
        cluster.seeds(),
        cluster.id(),
        cluster.access());
  }

  private Site connect(String option, List<Endpoint> seeds, ClusterId id, Access access) {
    List<Codec> codecs =
        List.of(new QuorumCodec(), new MapCodec(), new FeedCodec(), new MirroredCodec());
    var network = new NettyNetwork(loop, codecs, id, access);
    var maps = new MapFollower(loop, network, seeds);
    Site site =
        await(
            () -> {
              var first = new CompletableFuture<ClusterMap>();
              maps.subscribe(first::complete);
              return first.thenApplyAsync(
                  _ -> new Site(loop, network, maps, FeedOptions.all().interval()), loop::execute);
            },
            CONNECT_TIMEOUT,
            () -> {
              String why = Optional.ofNullable(maps.doubt()).orElse(network.lastRefusal());
              String problem = "no cluster answered at " + option + (why == null ? "" : ": " + why);
              boolean isSilence =
                  why == null || (maps.awaitsSeeds() && network.lastRefusal() == null);
              if (!outwaitsSilence || !isSilence) {
                throw new CommandFailure(problem);
              }
              System.err.println(problem + "; still trying, so check the seeds if this lasts");
            });
    byName.put(option, site);
    return site;
  }

  /** Starts the work on the loop, and says now and then that it still waits. */
  <T> T await(Supplier<? extends CompletableFuture<? extends T>> work) {
    return await(
        work,
        NOTICE_EVERY,
        () -> {
          System.err.println(
              "still at work; it needs every partition, so see 'steadytail status' if this lasts");
          printTroubles();
        });
  }

  /** {@code meanwhile} runs on the caller's thread. */
  <T> T await(
      Supplier<? extends CompletableFuture<? extends T>> work, Duration every, Runnable meanwhile) {
    CompletableFuture<? extends T> result = onLoop(work);
    CompletableFuture<Boolean> ended = result.handle((_, _) -> true);
    while (!ended.copy().completeOnTimeout(false, every.toNanos(), TimeUnit.NANOSECONDS).join()) {
      meanwhile.run();
    }
    return join(result);
  }

  <T> T onLoop(Supplier<T> question) {
    return join(CompletableFuture.supplyAsync(question, loop::execute));
  }

  long nowNanos() {
    return onLoop(loop::nowNanos);
  }

  void printTroubles() {
    byName.forEach(
        (option, site) ->
            onLoop(() -> Optional.ofNullable(site.takeTrouble()))
                .ifPresent(why -> System.err.println("trying again at " + option + ": " + why)));
  }

  @Override
  public void close() {
    loop.close();
  }

  private static <T> T join(CompletableFuture<T> result) {
    try {
      return result.join();
    } catch (CompletionException wrapped) {
      throw switch (wrapped.getCause()) {
        case SteadytailException refusal ->
            new CommandFailure(String.valueOf(refusal.getMessage()));
        case RuntimeException other -> other;
        case null, default -> wrapped;
      };
    }
  }
}
