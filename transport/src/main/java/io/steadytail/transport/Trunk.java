package io.steadytail.transport;

import io.steadytail.core.VersionRange;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.transport.TrunkMessage.Lane;
import io.steadytail.transport.TrunkMessage.Pass;
import io.steadytail.transport.TrunkMessage.Routed;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A client loop's one connection to a node, for all of its shards. Its handshake proves who is at
 * each end, and its life is that of the {@link ShardLink}s on it. It hands out their {@link Flow}s,
 * and carries what those can't.
 */
final class Trunk implements Receiver, Soundings.Path {
  /** The lane that a trunk's hello names. */
  static final int LANE = -2;

  /** A node has as many loops as shards, so a stream for each would make their square. */
  private static final int MOST_STREAMS_OF_A_NODE = 2;

  /** The node that it leads to, and which of this loop's trunks to that node it is. */
  record Id(Endpoint node, int number) {}

  private final NettyNetwork network;
  private final Id id;
  private final DialledLink link;
  private final long rank;
  private final Map<Integer, ShardLink> shards = new LinkedHashMap<>();
  private final Map<Integer, Flow> flows = new HashMap<>();
  private @Nullable Pass pass;
  private PathCheck path = new PathCheck();
  private int probes;
  private int datagramsInTick;
  private int datagramsInLastTick;

  Trunk(NettyNetwork network, Id id) {
    this.network = network;
    this.id = id;
    rank = network.loop().random().nextLong();
    link = network.stream(id.node(), this);
  }

  /** Returns null if that shard has a link here already. */
  @Nullable ShardLink attach(Endpoint shard, Receiver receiver) {
    if (shards.containsKey(shard.lane())) {
      return null;
    }
    var added = new ShardLink(network, this, shard, receiver);
    shards.put(shard.lane(), added);
    open(shard.lane());
    return added;
  }

  void detach(int lane) {
    shards.remove(lane);
    if (shards.isEmpty()) {
      forgetSession();
      link.close();
      network.forgetTrunk(id);
    }
  }

  boolean allowsAnotherStream() {
    return !network.isStaff()
        || shards.values().stream().filter(ShardLink::hasStream).count() < MOST_STREAMS_OF_A_NODE;
  }

  VersionRange versions() {
    return link.versions();
  }

  boolean isSending() {
    return link.isSending();
  }

  boolean isReceiving() {
    return link.isReceiving();
  }

  PathCheck path() {
    return path;
  }

  void onDatagramSent() {
    datagramsInTick++;
    path.onSent();
  }

  @Override
  public long rank() {
    return rank;
  }

  @Override
  public int datagramsInLastTick() {
    return datagramsInLastTick;
  }

  @Override
  public int links() {
    return shards.size();
  }

  @Override
  public void ping() {
    link.ping();
  }

  @Override
  public long recentQueueingNanos() {
    return link.recentQueueingNanos();
  }

  void open(int lane) {
    link.send(new Lane(lane, true));
  }

  boolean send(int lane, Message message) {
    path.onBypassed();
    return link.send(new Routed(lane, message));
  }

  void hurry() {
    link.hurry();
  }

  void tick() {
    shards.values().forEach(ShardLink::tick);
    datagramsInLastTick = datagramsInTick;
    datagramsInTick = 0;
    if (!flows.isEmpty() && path.tick()) {
      // Each shard has its turn, so that one that is stalled is not blamed on the path.
      List.copyOf(flows.values()).get(Math.floorMod(probes++, flows.size())).probe();
      if (path.isInDoubt()) {
        link.ping();
      }
    }
  }

  @Override
  public void onMessage(Link from, Message message) {
    if (message instanceof Routed routed) {
      ShardLink shard = shards.get(routed.lane());
      if (shard != null) {
        shard.onStreamed(routed.message());
      }
    } else if (message instanceof Lane answer) {
      ShardLink shard = shards.get(answer.lane());
      if (shard != null && answer.open()) {
        shard.opened(flowTo(answer.lane()));
      } else if (shard != null) {
        shard.lost();
      }
    } else if (message instanceof Pass given && pass == null) {
      pass = given;
      shards.keySet().forEach(this::open);
    }
  }

  @Override
  public void onDown(Link lost) {
    forgetSession();
    List.copyOf(shards.values()).forEach(ShardLink::lost);
  }

  private void forgetSession() {
    pass = null;
    path = new PathCheck();
    flows.values().forEach(Flow::close);
    flows.clear();
  }

  private @Nullable Flow flowTo(int lane) {
    // A node's socket is its shard's own, on which replies for another shard would not arrive.
    UdpSocket socket =
        pass == null || network.isStaff() || pass.datagramBytes() <= 2 * Flow.HEADER_BYTES
            ? null
            : network.clientSocket();
    if (pass != null && socket != null && !flows.containsKey(lane)) {
      var flow =
          new Flow(network, socket, pass, versions(), lane, link.peer(), false, new Arrivals(lane));
      flows.put(lane, flow);
      if (flows.size() == 1) {
        flow.probe();
      }
    }
    return flows.get(lane);
  }

  private final class Arrivals implements Flow.Listener {
    private final Integer lane;

    Arrivals(int lane) {
      this.lane = lane;
    }

    @Override
    public void onDatagram(Message message) {
      path.onHeard();
      ShardLink shard = shards.get(lane);
      if (shard != null) {
        shard.deliver(message);
      }
    }

    @Override
    public void onProbe() {
      path.onProof();
    }

    @Override
    public void onGap() {
      path.onLoss();
    }
  }
}
