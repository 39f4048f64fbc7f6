package io.steadytail.replica;

import io.steadytail.core.Loop;
import io.steadytail.core.pace.Pacer;
import io.steadytail.engine.Records;
import io.steadytail.engine.Store;
import io.steadytail.engine.WritableStore;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.feed.Mirrored;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.catchup.Source;
import io.steadytail.replica.feed.FeedDesk;
import io.steadytail.replica.partition.MirrorLink;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.AddressCheck.Finding;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Fitness;
import io.steadytail.replica.peer.Lease;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.Peers;
import io.steadytail.replica.serve.Changes;
import io.steadytail.replica.serve.Desk;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One loop's replicas: it routes their messages and gives them their ticks. */
public final class Shard implements ShardReplicas, Receiver {
  private static final int PARTITIONS_PER_TICK = 64;
  private static final int MAX_TICKS_PER_PING = 16;

  private final int shardIndex;
  private final ShardContext shard;
  private final Changes changes;
  private final Desk desk;
  private final FeedDesk feed;
  private final Source source;
  private final Healer healer;
  private final OwnFitness fitness;
  private final Pulses pulses;

  private @Nullable Holdings holdings;
  private int partitionCount;
  private Provenance files = Provenance.OWN;

  /** Once the node is removed it takes no part, but lets others copy what it has. */
  private boolean retired;

  /** By partition. A replica that is closed no longer says whether its disk was good. */
  private final Map<Integer, OfferedCopy> offeredAtRemoval = new TreeMap<>();

  public Shard(
      int nodeId,
      long disk,
      int shardIndex,
      Loop loop,
      Network network,
      WritableStore store,
      Pacer pacer,
      ReplicaSettings settings,
      MoveListener moves) {
    Peers peers =
        new Peers(
            nodeId,
            loop,
            network,
            settings.pingInterval().toNanos(),
            settings.sealAfter().toNanos(),
            () -> moves.superseded(disk));
    this.shardIndex = shardIndex;
    this.shard = ShardContext.of(nodeId, disk, loop, store, pacer, settings, peers, moves);
    this.changes = new Changes(shard);
    this.desk = new Desk(shard, changes);
    this.feed = new FeedDesk(shard);
    this.source = new Source(shard);
    this.healer = new Healer(shard);
    this.fitness = new OwnFitness(shard);
    this.pulses = new Pulses(shard);
    network.listen(this);
  }

  @Override
  public void found(ClusterMap firstMap, Runnable durable) {
    holdings(firstMap).found();
    shard.store().whenDurable(durable);
  }

  /** Call it before any map, to save what is known of the disk's files (R4). */
  public void recover(ClusterMap map, Provenance provenance, Runnable durable) {
    files = provenance;
    holdings(map);
    shard.store().whenDurable(durable);
  }

  @Override
  public void onMap(ClusterMap map) {
    partitionCount = map.placements().size();
    shard.peers().onMap(map);
    if (!retired && map.isRemoved(shard.self())) {
      retired = true;
      shard.peers().setOwnFitness(Fitness.LEAVING);
      replicas().stream()
          .map(replica -> replica.partition.id)
          .forEach(id -> offeredAtRemoval.put(id, offered(id)));
      replicas().forEach(Replica::close);
    } else if (!retired) {
      holdings(map).onMap(map);
    }
  }

  /** Call it often, since a pause suspends the lease until the next call (R13). */
  public void onLease(Lease lease, long asOfBootNanos) {
    shard.peers().lease().confirm(lease, asOfBootNanos);
  }

  @Override
  public void acceptLoss(LossOrder order) {
    if (holdings != null) {
      holdings.acceptLoss(order);
    }
    healer.acceptLoss(order);
  }

  @Override
  public void discardSetAside() {
    if (holdings != null && !retired) {
      holdings.discardSetAside();
    }
  }

  @Override
  public Inventory copies(Map<Integer, AcceptedLoss> losses) {
    Inventory inventory = Inventory.empty();
    for (int partition = 0; partition < partitionCount; partition++) {
      offered(partition).addTo(inventory, losses.getOrDefault(partition, AcceptedLoss.NONE));
    }
    if (holdings != null && !retired) {
      holdings.gates().forEach(inventory.gates()::add);
    }
    return inventory;
  }

  @Override
  public ShardStatus status() {
    return statusOf(new StatusSweep(replicas(), feed.holds).finish());
  }

  @Override
  public void statusGently(Consumer<ShardStatus> done) {
    var sweep = new StatusSweep(replicas(), feed.holds);
    sweep.finishGently(
        shard.loop(),
        () -> done.accept(sweep.replicas.equals(replicas()) ? statusOf(sweep) : status()));
  }

  private ShardStatus statusOf(StatusSweep sweep) {
    List<ShardStatus.Behind> behind = sweep.behind;
    if (holdings != null) {
      for (ShardStatus.Behind wait :
          Stream.concat(holdings.waits().stream(), healer.waits().stream()).toList()) {
        behind.removeIf(each -> each.partition() == wait.partition());
        behind.add(wait);
      }
    }
    return new ShardStatus(
        sweep.whole,
        sweep.membersDigest,
        sweep.sealed,
        sweep.alone,
        sweep.contact,
        behind,
        sweep.heldUpBy,
        holdings == null ? List.of() : holdings.disputes(),
        sweep.values,
        sweep.tombstones,
        sweep.liveBytes,
        sweep.feedLagMillis,
        sweep.gates,
        shard.counters().snapshot(),
        shortage(sweep.values, sweep.tombstones),
        fitness.sickness());
  }

  private @Nullable Shortage shortage(long values, long tombstones) {
    Store.Put room = shard.store().room(true, false);
    return room.isFull()
        ? new Shortage(
            room,
            (int) replicas().stream().filter(replica -> replica.partition.isStarved()).count(),
            values,
            tombstones)
        : null;
  }

  @Override
  public Map<Integer, Placement> placements() {
    return holdings == null ? Map.of() : holdings.newestPlacements();
  }

  /** Says when the shard can stop at no cost but its copies. It needs a map, and ends the votes. */
  public void leave(Runnable done) {
    if (retired) {
      done.run();
    } else {
      fitness.leave(done);
    }
  }

  /** Some of the keys that no member can read. Each stays so until it is written or deleted. */
  public List<byte[]> unreadableKeys() {
    return healer.unreadableKeys();
  }

  public List<HotKeys.HotKey> hotKeys() {
    return desk.hotKeys();
  }

  @Override
  public void onMessage(Link link, Message message) {
    if (message instanceof Request request) {
      desk.onRequest(link, request);
    } else if (message instanceof FeedMessage request) {
      feed.onMessage(link, request, holdings);
    } else if (message instanceof PeerMessage fromPeer
        && partitionCount > 0
        && link.rights().include(Rights.NODE)) {
      onPeerMessage(link, fromPeer);
    } else if (message instanceof Mirrored(long term, Request request)) {
      desk.onRequest(new MirrorLink(link, term), request);
    }
  }

  private void onPeerMessage(Link link, PeerMessage message) {
    shard.peers().lease().check();
    if (message instanceof PeerMessage.Ping ping && !shard.peers().isRemoved(ping.from())) {
      link.send(shard.peers().pong(ping));
    } else if (message instanceof PeerMessage.OfKeptCopy(Exchange call)
        && call.partition() < partitionCount) {
      AcceptedLoss last = call.standing().watermarks().loss();
      OfferedCopy copy = offered(call.partition());
      source.serveKeptCopy(link, call, copy.worthAfter(last), copy.purgedUpToAfter(last));
    } else if (holdings != null && !retired) {
      onHoldersMessage(link, holdings, message);
    }
  }

  private void onHoldersMessage(Link link, Holdings held, PeerMessage message) {
    if (message instanceof PeerMessage.ToChain call) {
      boolean isHere = call.partition() >= 0 && held.isOfThisShard(call.partition());
      changes.chains.serve(link, isHere ? held.partitionAt(call.partition()) : null, call);
    } else if (message instanceof PeerMessage.Claim claim) {
      link.send(shard.peers().judge(claim));
    } else if (message instanceof PeerMessage.AskSums(long call, List<Integer> partitions)) {
      link.send(new PeerMessage.Sums(call, partitions.stream().map(held::sumOf).toList()));
    } else if (message instanceof Exchange call && held.isOfThisShard(call.partition())) {
      if (!mayHear(link, held.of(call.partition()), call)) {
        return;
      }
      Replica replica = held.learn(call);
      if (replica != null && call.body() instanceof Body.Step step && admits(replica, step)) {
        changes.rounds.serve(link, replica.partition, call, step);
      } else if (replica != null && !replica.partition.proxy.admits(call)) {
        putOff(link, replica.partition, call);
      } else if (replica != null) {
        source.serve(link, replica.partition, replica.catchUp, call);
      } else if (!(call.body() instanceof Body.News)) {
        held.tellTenure(link, call.partition(), call.call());
      }
    } else if (message instanceof PeerMessage.Inquire ask && held.isOfThisShard(ask.partition())) {
      held.onInquiry(link, ask);
    }
  }

  private static void putOff(Link link, Partition partition, Exchange call) {
    partition.whenSaved(
        () -> link.send(partition.exchange(call.from(), call.call(), new Body.Noted())));
  }

  private static boolean admits(Replica replica, Body.Step step) {
    return replica.partition.admitsWrites() || !(step instanceof Body.Prepare);
  }

  /**
   * A new process's bid would end the one that has its id, so it must be the one at its address.
   */
  private boolean mayHear(Link link, @Nullable Replica replica, Exchange call) {
    long life = call.standing().presence().life();
    if (replica == null
        || replica.partition.state.incarnations().name(call.from(), life)
        || replica.partition.state.incarnations().supersede(call.from(), call.standing())) {
      return true;
    }
    Peer peer = replica.partition.peer(call.from());
    if (peer == null) {
      return true;
    }
    Finding finding = peer.vet(life);
    if (finding == Finding.DISPLACED) {
      link.send(new PeerMessage.Displaced(life, peer.endpoint().address()));
    }
    return finding == Finding.ADMITTED;
  }

  @Nullable Partition partitionAt(int id) {
    return holdings == null ? null : holdings.partitionAt(id);
  }

  private Holdings holdings(ClusterMap map) {
    if (holdings == null) {
      Member self = Objects.requireNonNull(map.member(shard.self()), "the map names this node");
      Holdings held = new Holdings(shard, shardIndex, self.shards(), map, files);
      holdings = held;
      desk.open(held);
      shard
          .store()
          .integrity()
          .onDamage(
              (partition, _) -> {
                Replica replica = held.of(Records.owner(partition));
                if (replica != null) {
                  healer.tend(replica);
                }
              });
      shard.loop().execute(() -> tick(0, 1));
    }
    return holdings;
  }

  private OfferedCopy offered(int partition) {
    OfferedCopy kept = offeredAtRemoval.get(partition);
    return kept != null ? kept : OfferedCopy.of(shard.store(), partition, holdings);
  }

  private List<Replica> replicas() {
    return holdings == null ? List.of() : holdings.all();
  }

  /** Visits every replica once in a ping interval, a few at a time so that no read waits long. */
  private void tick(int slice, int slicesBefore) {
    if (retired) {
      return;
    }
    List<Replica> replicas = replicas();
    int slices =
        slice > 0
            ? slicesBefore
            : Math.clamp(replicas.size() / PARTITIONS_PER_TICK, 1, MAX_TICKS_PER_PING);
    for (int i = slice; i < replicas.size(); i += slices) {

      replicas.get(i).tick();
      healer.tend(replicas.get(i));
      changes.tick(replicas.get(i).partition);
    }
    if (slice == 0) {
      fitness.tick(replicas);
      shard.peers().tick();
      pulses.tick(replicas);
      shard.debt().tick();
      source.tick();
      healer.tick();
      Objects.requireNonNull(holdings).tick();
    }
    shard
        .loop()
        .schedule(
            shard.settings().pingInterval().toNanos() / slices,
            () -> tick((slice + 1) % slices, slices));
  }
}
