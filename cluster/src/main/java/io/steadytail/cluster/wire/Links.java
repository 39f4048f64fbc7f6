package io.steadytail.cluster.wire;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends to any endpoint, keeping a link only while it is in use. */
public final class Links {
  private static final long IDLE_NANOS = SECONDS.toNanos(6);
  private static final int MAX_WAITING = 4;

  private final Loop loop;
  private final Network network;
  private final Receiver receiver;
  private final int mostWaiting;
  private final Map<Endpoint, Peer> peers = new LinkedHashMap<>();

  public Links(Loop loop, Network network, Receiver receiver) {
    this(loop, network, receiver, MAX_WAITING);
  }

  Links(Loop loop, Network network, Receiver receiver, int mostWaiting) {
    this.mostWaiting = mostWaiting;
    this.loop = loop;
    this.network = network;
    this.receiver = receiver;
  }

  /** A few messages wait for a connection that is being made. Like any, they may be lost. */
  public void send(Endpoint to, Message message) {
    Peer peer = peers.computeIfAbsent(to, Peer::new);
    peer.usedAtNanos = loop.nowNanos();
    if (!peer.link.send(message) && peer.waiting.size() < mostWaiting) {
      peer.waiting.add(message);
    }
  }

  /** The next message to it goes on a new link. */
  public void close(Endpoint to) {
    Peer peer = peers.get(to);
    if (peer != null) {
      peer.close();
    }
  }

  public void closeAll() {
    List.copyOf(peers.values()).forEach(Peer::close);
  }

  private final class Peer implements Receiver {
    final Endpoint endpoint;
    final Link link;
    final List<Message> waiting = new ArrayList<>();
    long usedAtNanos;

    Peer(Endpoint endpoint) {
      this.endpoint = endpoint;
      link = network.connect(endpoint, this);
      loop.schedule(IDLE_NANOS, this::closeIfIdle);
    }

    @Override
    public void onMessage(Link from, Message message) {
      receiver.onMessage(from, message);
    }

    @Override
    public void onUp(Link up) {
      waiting.forEach(up::send);
      waiting.clear();
    }

    @Override
    public void onDown(Link down) {
      waiting.clear();
      receiver.onDown(down);
    }

    void closeIfIdle() {
      if (loop.nowNanos() - usedAtNanos >= IDLE_NANOS) {
        close();
      } else {
        loop.schedule(IDLE_NANOS, this::closeIfIdle);
      }
    }

    void close() {
      if (peers.remove(endpoint, this)) {
        link.close();
        receiver.onDown(link);
      }
    }
  }
}
