package io.steadytail.cluster.admin;

import io.steadytail.cluster.wire.Control.AskReport;
import io.steadytail.cluster.wire.Control.Report;
import io.steadytail.cluster.wire.Survey;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Follow;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.SeedPoll;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks nodes directly, so that it works with any of them down and without a leader. Use it on the
 * loop.
 */
final class Inquiry {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration PATIENCE_PER_NODE = Duration.ofMillis(10);
  private static final Duration SEED_PATIENCE = Duration.ofSeconds(5);
  private static final String NO_NODE =
      "no node answers: the cluster may be stopped, out of reach or too busy to answer in time,"
          + " or 'init' has not created it";

  private final Loop loop;
  private final Network network;
  private final List<Endpoint> seeds;

  /** The last map of the asker's own cluster, if it is a node. */
  private @Nullable ClusterMap own;

  private @Nullable ClusterMap known;
  private int lineage;

  Inquiry(Loop loop, Network network, List<Endpoint> seeds) {
    this.loop = loop;
    this.network = network;
    this.seeds = seeds;
  }

  /** Starts from a map, and asks its members. If none answers, the seeds may have a newer one. */
  Inquiry(Loop loop, Network network, ClusterMap map, List<Endpoint> seeds) {
    this(loop, network, seeds);
    own = map;
  }

  Loop loop() {
    return loop;
  }

  Network network() {
    return network;
  }

  CompletableFuture<Census> census(boolean withFigures) {
    if (own != null) {
      return censusOfOwn(own, withFigures);
    }
    return (known == null ? pollSeeds() : CompletableFuture.completedFuture(known))
        .thenCompose(map -> census(map, withFigures, true));
  }

  /** Fails if a node refuses for want of rights. */
  <T extends Message> CompletableFuture<Map<Endpoint, T>> ask(
      Collection<Member> nodes, Message question, Class<T> answerType) {
    return askAt(nodes.stream().map(Member::control).toList(), question, answerType);
  }

  /** The same, and the seeds too, since the map may have forgotten one. */
  <T extends Message> CompletableFuture<Map<Endpoint, T>> askWithSeeds(
      Collection<Member> nodes, Message question, Class<T> answerType) {
    return askAt(
        Stream.concat(nodes.stream().map(Member::control), seeds.stream()).toList(),
        question,
        answerType);
  }

  private <T extends Message> CompletableFuture<Map<Endpoint, T>> askAt(
      List<Endpoint> nodes, Message question, Class<T> answerType) {
    CompletableFuture<Map<Endpoint, T>> answers = new CompletableFuture<>();
    new Survey<>(loop, network, question, answerType)
        .ask(
            nodes,
            PATIENCE.plus(PATIENCE_PER_NODE.multipliedBy(nodes.size())),
            survey -> {
              if (survey.refusal() == null) {
                answers.complete(survey.answers());
              } else {
                answers.completeExceptionally(new IllegalStateException(survey.refusal()));
              }
            });
    return answers;
  }

  CompletableFuture<Boolean> after(Duration delay) {
    CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
    loop.schedule(delay.toNanos(), () -> elapsed.complete(true));
    return elapsed;
  }

  private CompletableFuture<Census> censusOfOwn(ClusterMap last, boolean withFigures) {
    Predicate<ClusterMap> isNewer =
        map -> map.clusterId().equals(last.clusterId()) && map.version() > last.version();
    return census(last, withFigures, true)
        .thenCompose(
            now ->
                now.reports.isEmpty() && !seeds.isEmpty()
                    ? fetchMap(seeds, isNewer).thenCompose(map -> census(map, withFigures, true))
                    : CompletableFuture.completedFuture(now))
        .thenApply(
            now -> {
              own = now.map;
              return now;
            });
  }

  private CompletableFuture<Census> census(ClusterMap map, boolean withFigures, boolean mayRepeat) {
    if (Generation.lineageOf(map.version()) < lineage) {
      known = null;
      return CompletableFuture.failedFuture(
          new IllegalStateException("only nodes that were given up by force answer now"));
    }
    lineage = Generation.lineageOf(map.version());
    return ask(map.present(), new AskReport(withFigures), Report.class)
        .thenCompose(
            reports -> {
              List<Endpoint> ahead =
                  reports.entrySet().stream()
                      .filter(entry -> entry.getValue().mapVersion() > map.version())
                      .sorted(
                          (a, b) ->
                              Long.compare(b.getValue().mapVersion(), a.getValue().mapVersion()))
                      .map(Map.Entry::getKey)
                      .limit(1)
                      .toList();
              known = reports.isEmpty() ? null : map;
              if (ahead.isEmpty()) {
                Census now = censusOf(map, reports.values());
                // A machine that is busy, or has just started this process, misses answers.
                boolean missedSome =
                    reports.isEmpty()
                        || now.silent().stream().anyMatch(n -> now.isHeardByLeader(n.id()));
                return mayRepeat && missedSome
                    ? census(map, withFigures, false)
                    : CompletableFuture.completedFuture(now);
              }
              return fetchMap(ahead, _ -> true)
                  .exceptionally(_ -> map)
                  .thenCompose(
                      newer -> {
                        known = newer;
                        return mayRepeat && !newer.members().equals(map.members())
                            ? census(newer, withFigures, false)
                            : CompletableFuture.completedFuture(censusOf(newer, reports.values()));
                      });
            });
  }

  private Census censusOf(ClusterMap map, Collection<Report> reports) {
    var census = new Census(map, reports);
    for (Member node : census.silent()) {
      network.refusalAt(node.control()).ifPresent(why -> census.refusals.put(node.id(), why));
    }
    return census;
  }

  /**
   * Nodes that wait to join can be most of the seeds, and may wait for this very command. They
   * abstain. But a lone seed may be a stray one, so two must remain.
   */
  private CompletableFuture<ClusterMap> pollSeeds() {
    return poll(seeds)
        .exceptionallyCompose(
            doubt ->
                NO_NODE.equals(AdminClient.reason(doubt))
                    ? CompletableFuture.failedFuture(doubt)
                    : seedsInAnyCluster()
                        .thenCompose(
                            rest ->
                                rest.size() >= 2 && rest.size() < seeds.size()
                                    ? poll(rest)
                                    : CompletableFuture.failedFuture(doubt)));
  }

  private CompletableFuture<List<Endpoint>> seedsInAnyCluster() {
    CompletableFuture<List<Endpoint>> rest = new CompletableFuture<>();
    new Survey<>(loop, network, new AskReport(false), Report.class)
        .ask(
            seeds,
            PATIENCE,
            survey ->
                rest.complete(
                    seeds.stream()
                        .distinct()
                        .filter(seed -> !survey.outsiders().contains(seed))
                        .toList()));
    return rest;
  }

  private CompletableFuture<ClusterMap> poll(List<Endpoint> asked) {
    CompletableFuture<ClusterMap> map = new CompletableFuture<>();
    SeedPoll.Verdict verdict =
        new SeedPoll.Verdict() {
          @Override
          public void settled(ClusterMap first) {
            map.complete(first);
          }

          @Override
          public void unsettled(@Nullable String doubt) {
            map.completeExceptionally(new IllegalStateException(doubt == null ? NO_NODE : doubt));
          }
        };
    SeedPoll poll = new SeedPoll(loop, network, asked, verdict);
    loop.schedule(SEED_PATIENCE.toNanos(), () -> verdict.unsettled(null));
    return map.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            poll.close();
          }
        });
  }

  private CompletableFuture<ClusterMap> fetchMap(
      List<Endpoint> from, Predicate<ClusterMap> wanted) {
    Predicate<MapDelta> suits = delta -> delta.advances(null) && wanted.test(delta.applyTo(null));
    CompletableFuture<ClusterMap> map = new CompletableFuture<>();
    new Survey<>(loop, network, Follow.FROM_NOTHING, MapDelta.class)
        .until(suits)
        .ask(
            from,
            SEED_PATIENCE,
            survey -> {
              for (MapDelta delta : survey.answers().values()) {
                if (suits.test(delta)) {
                  map.complete(delta.applyTo(null));
                }
              }
              map.completeExceptionally(new IllegalStateException(NO_NODE));
            });
    return map;
  }
}
