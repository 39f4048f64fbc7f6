package io.steadytail.cluster.join;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.steadytail.cluster.plan.FirstMap;
import io.steadytail.cluster.plan.Seating;
import io.steadytail.cluster.wire.Control.Charter;
import io.steadytail.cluster.wire.Control.Describe;
import io.steadytail.cluster.wire.Control.Description;
import io.steadytail.cluster.wire.Seat;
import io.steadytail.cluster.wire.Survey;
import io.steadytail.core.Loop;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Creates a cluster on nodes that are all running and all in none. */
public final class Founder {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(200);
  private static final Duration SURVEY_PATIENCE = Duration.ofSeconds(10);

  private final Loop loop;
  private final Network network;
  private final CompletableFuture<ClusterMap> result = new CompletableFuture<>();
  private Duration confirmationPatience = SURVEY_PATIENCE;

  public Founder(Loop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /**
   * Waits for the nodes to start, and as long again for them to confirm. It may be called once,
   * from any thread.
   *
   * @param partitions null to go by the nodes' settings
   */
  public CompletableFuture<ClusterMap> found(
      List<Endpoint> nodes, @Nullable Integer partitions, Duration patience) {
    List<Endpoint> distinct = nodes.stream().distinct().toList();
    if (distinct.size() < 3) {
      fail("a cluster needs at least three nodes, but " + distinct.size() + " were given");
    } else if (partitions != null
        && (Integer.bitCount(partitions) != 1 || partitions < 0 || partitions > Slots.COUNT)) {
      fail("the number of partitions must be a power of two, up to " + Slots.COUNT);
    } else {
      confirmationPatience = Collections.max(List.of(patience, SURVEY_PATIENCE));
      loop.execute(() -> gather(distinct, partitions, loop.nowNanos() + patience.toNanos()));
    }
    return result;
  }

  private void gather(List<Endpoint> nodes, @Nullable Integer partitions, long deadlineNanos) {
    new Survey<>(loop, network, new Describe(), Description.class)
        .until(answer -> answer.clusterId() != null)
        .ask(
            nodes,
            SURVEY_PATIENCE,
            survey -> {
              Map<Endpoint, Description> answers = survey.answers();
              if (failIfTaken(answers.values(), null)) {
                return;
              }
              if (answers.size() == nodes.size()) {
                create(
                    nodes.stream().map(answers::get).distinct().toList(),
                    partitions,
                    survey.sharedVersions());
              } else if (survey.refusal() != null) {
                fail(survey.refusal());
              } else if (loop.nowNanos() - deadlineNanos > 0) {
                fail("no answer from " + addresses(nodes, answers));
              } else {
                loop.schedule(RETRY_NANOS, () -> gather(nodes, partitions, deadlineNanos));
              }
            });
  }

  private void create(
      List<Description> nodes, @Nullable Integer wanted, @Nullable VersionRange versions) {
    if (versions == null) {
      fail("the nodes' releases have no cluster version in common: run one release on all");
      return;
    }
    List<Integer> set = nodes.stream().map(Description::partitions).distinct().toList();
    if (wanted == null && set.size() > 1) {
      fail(
          "the nodes' settings differ on 'partitions' "
              + set
              + ": correct them, or give --partitions");
      return;
    }
    String objection = objectionToNames(nodes);
    if (objection != null) {
      fail(objection);
      return;
    }
    int partitions = wanted == null ? set.getFirst() : wanted;
    List<Member> members = new ArrayList<>();
    nodes.forEach(node -> members.add(node.self().withId(members.size() + 1)));
    if (members.size() < 3
        || members.stream().map(Member::name).distinct().count() < members.size()
        || members.stream().map(Member::address).distinct().count() < members.size()) {
      fail("a cluster needs at least three nodes, each with a name and an address of its own");
      return;
    }
    // The tokens are random, and two equal attempts at once create one cluster instead of two.
    List<Long> tokens = nodes.stream().map(Description::token).toList();
    UUID clusterId = UUID.nameUUIDFromBytes((tokens + "/" + partitions).getBytes(UTF_8));
    ClusterMap unnamed = FirstMap.of(clusterId, members, partitions);
    ClusterMap map =
        unnamed.withHeader(
            unnamed
                .header()
                .withName(nodes.getFirst().cluster().text())
                .withClusterVersion(versions.newest()));
    List<Seat> seats =
        Seating.first(members).stream().map(m -> new Seat(m.id(), tokens.get(m.id() - 1))).toList();
    Charter charter = new Charter(map, new TreeSet<>(tokens), seats);
    // A node takes one charter only. So of attempts that differ, only one gets past the first node.
    Member first = Collections.min(members, Comparator.comparing(Member::name));
    hand(charter, List.of(first), () -> hand(charter, members, () -> result.complete(map)));
  }

  private static @Nullable String objectionToNames(List<Description> nodes) {
    for (Description node : nodes) {
      Description first = nodes.getFirst();
      if (node.cluster().isMissing()) {
        return node.self().name()
            + " listens beyond loopback, so the cluster needs a name: set 'cluster = NAME' in"
            + " every node's config, and restart them";
      } else if (!node.cluster().text().equals(first.cluster().text())) {
        return "the nodes' settings differ on 'cluster': %s has '%s', and %s has '%s'"
            .formatted(
                first.self().name(),
                first.cluster().text(),
                node.self().name(),
                node.cluster().text());
      }
    }
    return null;
  }

  private void hand(Charter charter, List<Member> nodes, Runnable confirmed) {
    List<Endpoint> endpoints = nodes.stream().map(Member::control).toList();
    UUID clusterId = charter.map().clusterId();
    new Survey<>(loop, network, charter, Description.class)
        .insisting()
        .ask(
            endpoints,
            confirmationPatience,
            survey -> {
              Map<Endpoint, Description> answers = survey.answers();
              answers.values().removeIf(node -> node.clusterId() == null);
              if (failIfTaken(answers.values(), clusterId)) {
                return;
              }
              if (answers.size() == endpoints.size()) {
                confirmed.run();
              } else {
                fail(
                    "no confirmation from "
                        + addresses(endpoints, answers)
                        + "; see 'steadytail status'");
              }
            });
  }

  /** Returns whether some node is in a cluster other than the one that is being created. */
  private boolean failIfTaken(Collection<Description> nodes, @Nullable UUID created) {
    for (Description node : nodes) {
      if (node.clusterId() != null && !node.clusterId().equals(created)) {
        fail(node.self().name() + " is already in the cluster " + node.clusterId());
        return true;
      }
    }
    return false;
  }

  private static String addresses(List<Endpoint> nodes, Map<Endpoint, Description> except) {
    return nodes.stream()
        .filter(node -> !except.containsKey(node))
        .map(node -> node.host() + ":" + node.port())
        .collect(Collectors.joining(", "));
  }

  private void fail(String reason) {
    result.completeExceptionally(new IllegalStateException(reason));
  }
}
