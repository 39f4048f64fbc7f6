package io.steadytail.protocol.map;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;

import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the one cluster that a list of seeds stands for, and binds the network to it (R10).
 *
 * <p>A seed's address may have passed to another cluster, so the first answer proves nothing. A
 * seed speaks for the cluster that answers there, and for any whose map lists its address. A
 * cluster needs most of the seeds or three of them, and more than any other has. One live seed is
 * therefore enough if its map lists the rest, and a stray one never is.
 */
public final class SeedPoll {
  private static final Logger LOG = LoggerFactory.getLogger(SeedPoll.class);
  private static final long REPEAT_NANOS = MILLISECONDS.toNanos(250);

  /** How long after the first answer the silent seeds are waited for. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1000);

  /** So many are no accident, and the rest of a long list may be nodes that have yet to join. */
  private static final int ENOUGH_SEEDS = 3;

  /** Hears how the poll stands, on the loop. */
  public interface Verdict {
    /** Called once, and last. */
    void settled(ClusterMap map);

    /**
     * Every seed has had its chance, in vain. The poll goes on until it is closed.
     *
     * @param doubt why the answers don't do, or null if there are none
     */
    void unsettled(@Nullable String doubt);

    /** The same, where all that answer agree, so that it ends once more seeds have started. */
    default void tooFewAnswer(String doubt) {
      unsettled(doubt);
    }

    /** Whether a map shows by itself that it is not the asker's. */
    default boolean rulesOut(ClusterMap map) {
      return false;
    }

    /** Whether a map shows by itself that it is the asker's, so long as no other is on offer. */
    default boolean recognises(ClusterMap map) {
      return false;
    }

    /** Whether a seed that this map lists must still have its chance to answer for itself. */
    default boolean awaitsEverySeed(ClusterMap map) {
      return false;
    }

    /**
     * Why the leading cluster won't do yet, or null if it will.
     *
     * @param others the seeds that have not answered for it, and are in no cluster that is ruled
     *     out
     */
    default @Nullable String objectionTo(ClusterMap map, List<Endpoint> others) {
      return null;
    }

    /** Lets the asker put a question of its own to a seed that has given no map. */
    default void ask(Link seed) {}

    /** Hears the answer to that. */
    default void hear(Endpoint seed, Message answer) {}
  }

  private final Loop loop;
  private final Network network;
  private final Verdict verdict;
  private final List<Seed> seeds;
  private boolean answered;
  private boolean impatient;
  private boolean settled;
  private boolean closed;

  /** Starts asking. Call it on the loop. */
  public SeedPoll(Loop loop, Network network, List<Endpoint> addresses, Verdict verdict) {
    this.loop = loop;
    this.network = network;
    this.verdict = verdict;
    seeds = addresses.stream().distinct().map(Seed::new).toList();
    loop.schedule(REPEAT_NANOS, this::repeat);
  }

  public void close() {
    closed = true;
    seeds.forEach(seed -> seed.link.close());
  }

  /** The seeds that have answered for a cluster. */
  public List<Endpoint> seedsIn(UUID cluster) {
    return seeds.stream().filter(seed -> seed.isIn(cluster)).map(seed -> seed.at).toList();
  }

  /** Those that some seed has answered for, and that are not ruled out. */
  public List<ClusterMap> candidates() {
    return clusters().stream().filter(map -> !verdict.rulesOut(map)).toList();
  }

  /** Whether a seed has answered for any cluster. */
  public boolean hasMapFrom(Endpoint address) {
    return seeds.stream().anyMatch(seed -> seed.at.equals(address) && seed.map != null);
  }

  private void repeat() {
    if (!closed) {
      seeds.forEach(Seed::ask);
      loop.schedule(REPEAT_NANOS, this::repeat);
    }
  }

  private void losePatience() {
    impatient = true;
    judge();
  }

  /** Late seeds are still heard after a verdict, so that a stray one is always reported. */
  private void judge() {
    if (closed) {
      return;
    }
    boolean allHeard = impatient || seeds.stream().allMatch(seed -> seed.down || seed.map != null);
    if (!settled) {
      decide(allHeard);
    }
    if (settled && allHeard) {
      if (clusters().size() > 1) {
        LOG.warn("The seeds belong to different clusters, so correct them: {}", answers());
      }
      close();
    }
  }

  private void decide(boolean allHeard) {
    List<ClusterMap> ranked =
        candidates().stream().sorted(Comparator.comparingLong(map -> -support(map))).toList();
    long best = ranked.isEmpty() ? 0 : support(ranked.getFirst());
    long second = ranked.size() < 2 ? 0 : support(ranked.get(1));
    boolean leads =
        (best > second && (2 * best > seeds.size() || best >= ENOUGH_SEEDS))
            || (ranked.size() == 1 && verdict.recognises(ranked.getFirst()));
    String objection = leads ? objectionTo(ranked.getFirst()) : null;
    if (leads && objection == null && (allHeard || isBeyondDoubt(ranked.getFirst()))) {
      settled = true;
      network.settleOn(ranked.getFirst().clusterId());
      verdict.settled(ranked.getFirst());
    } else if (allHeard && !leads && ranked.size() == 1) {
      verdict.tooFewAnswer(doubt(1));
    } else if (allHeard) {
      verdict.unsettled(objection != null ? objection : answered ? doubt(ranked.size()) : null);
    }
  }

  private boolean isBeyondDoubt(ClusterMap map) {
    return !verdict.awaitsEverySeed(map)
        && support(map) == seeds.size()
        && 2 * seeds.stream().filter(seed -> seed.isIn(map.clusterId())).count() > seeds.size();
  }

  private @Nullable String objectionTo(ClusterMap map) {
    return verdict.objectionTo(
        map,
        seeds.stream()
            .filter(seed -> !seed.isIn(map.clusterId()))
            .filter(seed -> seed.map == null || !verdict.rulesOut(seed.map))
            .map(seed -> seed.at)
            .toList());
  }

  private long support(ClusterMap map) {
    List<String> listed = map.members().values().stream().map(Member::address).toList();
    return seeds.stream()
        .filter(seed -> seed.isIn(map.clusterId()) || listed.contains(seed.at.address()))
        .count();
  }

  /** The newest map of each cluster that has answered. */
  private List<ClusterMap> clusters() {
    List<ClusterMap> maps = seeds.stream().map(seed -> seed.map).filter(Objects::nonNull).toList();
    return maps.stream()
        .map(ClusterMap::clusterId)
        .distinct()
        .flatMap(
            id ->
                maps.stream()
                    .filter(map -> map.clusterId().equals(id))
                    .max(Comparator.comparingLong(ClusterMap::version))
                    .stream())
        .toList();
  }

  private String doubt(int clusters) {
    if (clusters == 0) {
      return "no seed is in a cluster of the name that the settings give: " + answers();
    }
    return (clusters > 1
            ? "the seeds belong to different clusters: "
            : "too few seeds answer to tell that theirs is the right cluster, since it doesn't"
                + " list the others' addresses: ")
        + answers();
  }

  private String answers() {
    return seeds.stream()
        .map(s -> s.at.address() + (s.map == null ? " is silent" : " is in " + title(s.map)))
        .collect(joining(", "));
  }

  private static String title(ClusterMap map) {
    return map.clusterId() + (map.name().isEmpty() ? "" : " ('" + map.name() + "')");
  }

  private final class Seed implements Receiver {
    final Endpoint at;
    final Link link;
    @Nullable ClusterMap map;
    boolean down;

    Seed(Endpoint at) {
      this.at = at;
      link = network.connect(new Endpoint(at.host(), at.port(), Endpoint.CONTROL), this);
    }

    boolean isIn(UUID cluster) {
      return map != null && map.clusterId().equals(cluster);
    }

    void ask() {
      if (map == null) {
        link.send(Follow.FROM_NOTHING);
        verdict.ask(link);
      }
    }

    @Override
    public void onUp(Link up) {
      down = false;
      ask();
    }

    @Override
    public void onDown(Link lost) {
      down = true;
      judge();
    }

    @Override
    public void onMessage(Link from, Message message) {
      if (message instanceof MapDelta delta && delta.advances(null)) {
        map = delta.applyTo(null);
        if (verdict.rulesOut(map)) {
          link.passOverAddress();
        }
        if (!answered) {
          answered = true;
          loop.schedule(PATIENCE_NANOS, SeedPoll.this::losePatience);
        }
        judge();
      } else if (!(message instanceof MapDelta)) {
        verdict.hear(at, message);
        judge();
      }
    }
  }
}
