package io.steadytail.transport;

import io.steadytail.core.VersionRange;
import io.steadytail.linux.PacketVector;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.net.Rights;
import org.jspecify.annotations.Nullable;

/**
 * A client's link to one shard, which sends each message in the cheapest way that can carry it: on
 * a stream of its own while its traffic earns one, else in a datagram, else on the node's {@link
 * Trunk}.
 */
final class ShardLink implements Link {
  private static final int TICKS_BETWEEN_WISHES = 3;

  /**
   * A stream stays open so long for late replies, and one that failed is not dialled for so long.
   */
  private static final int STREAM_REST_TICKS = 50;

  private final NettyNetwork network;
  private final Trunk trunk;
  private final Endpoint to;
  private final Receiver receiver;
  private final StreamNeed need = new StreamNeed();
  private @Nullable Flow flow;
  private @Nullable Link stream;
  private boolean streaming;
  private boolean up;
  private boolean closed;
  private long ticks;
  private long closeStreamAtTick;
  private long dialAtTick;

  ShardLink(NettyNetwork network, Trunk trunk, Endpoint to, Receiver receiver) {
    this.network = network;
    this.trunk = trunk;
    this.to = to;
    this.receiver = receiver;
  }

  @Override
  public boolean send(Message message) {
    if (!up) {
      return false;
    }
    need.onSent(network.loop().turn());
    noteIfTooLarge(message);
    if (streaming && stream != null) {
      return stream.send(message);
    }
    if (flow != null && trunk.path().works() && network.mayAskByDatagram() && flow.offer(message)) {
      trunk.onDatagramSent();
      return true;
    }
    return trunk.send(to.lane(), message);
  }

  @Override
  public void hurry() {
    if (streaming && stream != null) {
      stream.hurry();
    } else if (flow == null || !trunk.path().works()) {
      trunk.hurry();
    } else if (network.longGapNanos() > 0) {
      network.loop().datagrams().hurry(flow);
    }
  }

  @Override
  public boolean isUp() {
    return up;
  }

  @Override
  public boolean isSending() {
    return trunk.isSending() || (stream != null && stream.isSending());
  }

  @Override
  public boolean isReceiving() {
    return trunk.isReceiving() || (stream != null && stream.isReceiving());
  }

  /** Only nodes accept links. */
  @Override
  public Rights rights() {
    return Rights.NODE;
  }

  @Override
  public VersionRange versions() {
    return streaming && stream != null ? stream.versions() : trunk.versions();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      up = false;
      closeStream();
      trunk.detach(to.lane());
    }
  }

  boolean hasStream() {
    return stream != null;
  }

  void opened(@Nullable Flow given) {
    flow = given;
    if (!up) {
      up = true;
      receiver.onUp(this);
    }
  }

  /** The link stays down until the shard answers a new wish, on this trunk or its next life. */
  void lost() {
    if (!closed) {
      up = false;
      closeStream();
      receiver.onDown(this);
    }
  }

  void deliver(Message message) {
    if (up) {
      receiver.onMessage(this, message);
    }
  }

  void onStreamed(Message message) {
    if (!noteIfTooLarge(message) && !trunk.path().works()) {
      need.onMisfit(0);
    }
    deliver(message);
  }

  void tick() {
    ticks++;
    boolean wanted = need.tick();
    if (!up) {
      if (ticks % TICKS_BETWEEN_WISHES == 0) {
        trunk.open(to.lane());
      }
    } else if (wanted) {
      closeStreamAtTick = ticks + STREAM_REST_TICKS;
      if (stream == null && ticks >= dialAtTick) {
        network.loop().execute(this::dial);
      }
    } else if (stream != null && (stream.isReceiving() || stream.isSending())) {
      closeStreamAtTick = ticks + STREAM_REST_TICKS;
    } else if (ticks >= closeStreamAtTick) {
      closeStream();
    }
    streaming = wanted && stream != null && stream.isUp();
  }

  private boolean noteIfTooLarge(Message message) {
    int bytes = Flow.valueBytes(message);
    boolean tooLarge = bytes >= (flow == null ? PacketVector.PACKET_BYTES : flow.roomBytes() - 128);
    if (tooLarge) {
      need.onMisfit(bytes);
    }
    return tooLarge;
  }

  private void dial() {
    if (up && stream == null && trunk.allowsAnotherStream()) {
      stream = network.stream(to, new OwnStream());
    }
  }

  private void closeStream() {
    streaming = false;
    if (stream != null) {
      stream.close();
      stream = null;
    }
  }

  private final class OwnStream implements Receiver {
    @Override
    public void onMessage(Link from, Message message) {
      onStreamed(message);
    }

    @Override
    public void onUp(Link link) {
      streaming = true;
    }

    @Override
    public void onDown(Link link) {
      dialAtTick = ticks + STREAM_REST_TICKS;
      if (streaming) {
        lost();
        trunk.open(to.lane());
      } else {
        closeStream();
      }
    }
  }
}
