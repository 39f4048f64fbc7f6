package io.steadytail.protocol.map;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the map from outside the cluster, through one node that pushes each change.
 *
 * <p>A {@link SeedPoll} gives the first map. The source is then a member picked at random, so many
 * clients spread over the cluster. While it is silent, or has no news although the map seems stale,
 * other nodes are tried beside it, one a tick, and the first whose map is as new takes over.
 * Nothing here is sent per request.
 */
public final class MapFollower implements MapSource, Receiver {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(250);
  private static final int TICKS_PER_RENEWAL = 4;
  private static final int TICKS_OF_PATIENCE = 7;
  private static final int TICKS_BEFORE_GOING_BACK = 40;
  private static final int MAX_CANDIDATES = 8;

  private final Loop loop;
  private final Network network;
  private final List<Endpoint> seeds;
  private final LocalMap map = new LocalMap();
  private final List<Link> candidates = new ArrayList<>();
  private @Nullable ClusterMap followed;

  /** Made when it is sent, since a digest takes as long as a read, and most maps need none. */
  private @Nullable Follow position = Follow.FROM_NOTHING;

  private @Nullable Link source;
  private volatile @Nullable String doubt;
  private volatile boolean awaitsSeeds;
  private int nextSeed;
  private long ticks;
  private long heardAtTick;

  /** The tick from which to look for another source. */
  private long searchAtTick;

  /** Starts following. It may be constructed on any thread. */
  public MapFollower(Loop loop, Network network, List<Endpoint> seeds) {
    this(loop, network, seeds, null);
  }

  /** Goes on from a map, if there is one, since the seeds may have left the cluster by now. */
  public MapFollower(Loop loop, Network network, List<Endpoint> seeds, @Nullable ClusterMap known) {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("at least one seed address is needed");
    }
    this.loop = loop;
    this.network = network;
    this.seeds =
        seeds.stream().map(at -> new Endpoint(at.host(), at.port(), Endpoint.CONTROL)).toList();
    loop.execute(
        known == null
            ? () -> new SeedPoll(loop, network, this.seeds, new FirstMap())
            : () -> new FirstMap().settled(known));
  }

  /** Why the seeds' answers give no map yet, if any has answered. Any thread may ask. */
  public @Nullable String doubt() {
    return doubt;
  }

  /** Whether the last doubt was only that too few seeds answer. Any thread may ask. */
  public boolean awaitsSeeds() {
    return awaitsSeeds;
  }

  @Override
  public @Nullable ClusterMap current() {
    return map.current();
  }

  @Override
  public void subscribe(Consumer<ClusterMap> subscriber) {
    map.subscribe(subscriber);
  }

  /** Changes are pushed, so asking again is useless. But the source itself may be cut off. */
  @Override
  public void suspectStale() {
    searchAtTick = Math.min(searchAtTick, ticks + TICKS_PER_RENEWAL);
  }

  @Override
  public void onUp(Link link) {
    link.send(follow());
  }

  @Override
  public void onDown(Link link) {
    if (link.equals(source)) {
      source = null;
    } else if (!candidates.remove(link)) {
      return;
    }
    link.close();
  }

  @Override
  public void onMessage(Link link, Message message) {
    ClusterMap old = known();
    if (!(message instanceof MapDelta delta) || !old.clusterId().equals(delta.clusterId())) {
      return;
    }
    // A lower lineage is of nodes that were given up, however long the others are silent (R13).
    boolean goesBack =
        isForgotten()
            && delta.advances(null)
            && Generation.lineageOf(delta.to()) >= Generation.lineageOf(version());
    if ((delta.to() >= version() || goesBack) && candidates.remove(link)) {
      adopt(link);
      searchAtTick = Long.MAX_VALUE;
    }
    if (link.equals(source)) {
      heardAtTick = ticks;
    }
    if (delta.advances(old) || goesBack) {
      searchAtTick = Long.MAX_VALUE;
      take(delta.applyTo(old));
    } else if (delta.to() > version()) {
      link.send(follow());
    }
  }

  private void adopt(Link link) {
    if (source != null) {
      source.close();
    }
    source = link;
    candidates.forEach(Link::close);
    candidates.clear();
  }

  private void tick() {
    ticks++;
    if (source != null && ticks % TICKS_PER_RENEWAL == 0) {
      source.send(follow());
    }
    if (source == null || ticks >= searchAtTick || ticks - heardAtTick > TICKS_OF_PATIENCE) {
      candidates.forEach(candidate -> candidate.send(follow()));
      if (candidates.size() == MAX_CANDIDATES) {
        candidates.removeFirst().close();
      }
      candidates.add(network.connect(pickCandidate(), this));
    }
    loop.schedule(TICK_NANOS, this::tick);
  }

  /** Seeds keep a turn once nobody answers, in case every member has moved. */
  private Endpoint pickCandidate() {
    boolean lost = ticks - heardAtTick > 2 * TICKS_OF_PATIENCE;
    if (lost && ticks % 2 == 0) {
      nextSeed = (nextSeed + 1) % seeds.size();
      return seeds.get(nextSeed);
    }
    List<Member> members = known().present();
    return members.get(loop.random().nextInt(members.size())).control();
  }

  private long version() {
    return known().version();
  }

  private ClusterMap known() {
    return Objects.requireNonNull(followed);
  }

  /** Whether no node has had a map as new as ours for so long that the cluster has forgotten it. */
  private boolean isForgotten() {
    return ticks - heardAtTick > TICKS_BEFORE_GOING_BACK;
  }

  private Follow follow() {
    if (position == null) {
      position = Follow.from(known());
    }
    return isForgotten() ? Follow.FROM_NOTHING : position;
  }

  /** Subscribers see the version rise, even when the cluster's has fallen. */
  private void take(ClusterMap next) {
    followed = next;
    position = null;
    ClusterMap shown = map.current();
    map.offer(
        shown == null || next.version() > shown.version()
            ? next
            : next.withVersion(shown.version() + 1));
  }

  private final class FirstMap implements SeedPoll.Verdict {
    @Override
    public void settled(ClusterMap first) {
      doubt = null;
      nextSeed = loop.random().nextInt(seeds.size());
      take(first);
      tick();
    }

    @Override
    public void unsettled(@Nullable String why) {
      awaitsSeeds = false;
      doubt = why;
    }

    @Override
    public void tooFewAnswer(String why) {
      awaitsSeeds = true;
      doubt = why;
    }
  }
}
