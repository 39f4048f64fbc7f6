package io.steadytail.server.node;

import io.steadytail.core.Loop;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.quorum.Reply;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A shard's network, on which a link to the shard itself is a queue and not a socket.
 *
 * <p>Replies are delivered before further requests, so few values ever wait.
 */
final class OwnShardNetwork implements Network {
  private static final int MAX_WAITING_REQUESTS = 16_384;

  /** After so much, the loop's other work has its turn. */
  private static final int VALUE_BYTES_AT_ONCE = 1 << 20;

  private final Loop loop;
  private final Network others;
  private final Endpoint self;
  private @Nullable Receiver listener;

  OwnShardNetwork(Loop loop, Network others, Endpoint self) {
    this.loop = loop;
    this.others = others;
    this.self = self;
  }

  @Override
  public Link connect(Endpoint to, Receiver receiver) {
    return to.equals(self) ? new Pair(receiver).dialled : others.connect(to, receiver);
  }

  @Override
  public void listen(Receiver receiver) {
    listener = receiver;
    others.listen(receiver);
  }

  /**
   * The way out for the shard's coordinator. Its keys live on the shards that have its number. It
   * needs the others only for scans, transactions and overflow, and a socket from every shard to
   * every shard of the cluster would use up the nodes' files.
   */
  Network forCoordinator() {
    return new Network() {
      @Override
      public Link connect(Endpoint to, Receiver receiver) {
        return to.lane() == self.lane()
            ? OwnShardNetwork.this.connect(to, receiver)
            : others.connectSparingly(to, receiver);
      }

      @Override
      public void listen(Receiver receiver) {
        throw new UnsupportedOperationException("a coordinator only dials");
      }
    };
  }

  /** Both ends of a link. It is up from when the shard listens until either end closes it. */
  private final class Pair {
    private final End dialled = new End(MAX_WAITING_REQUESTS);
    private final End accepted = new End(Integer.MAX_VALUE); // Each reply answers a request.
    private final Runnable deliver = this::deliver;
    private final Receiver caller;
    private boolean deliveryDue;
    private boolean closed;

    Pair(Receiver caller) {
      this.caller = caller;
    }

    private void deliverSoon() {
      if (!deliveryDue) {
        deliveryDue = true;
        loop.execute(deliver);
      }
    }

    private void deliver() {
      int bytes = 0;
      for (int left = dialled.sent.size(); bytes < VALUE_BYTES_AT_ONCE; left--) {
        for (Message reply = accepted.sent.poll(); reply != null; reply = accepted.sent.poll()) {
          bytes += reply instanceof Reply.Held held && held.value() != null ? held.valueBytes() : 0;
          caller.onMessage(dialled, reply);
        }
        if (left == 0 || closed || listener == null) {
          break;
        }
        listener.onMessage(accepted, dialled.sent.remove());
      }
      deliveryDue = false;
      if (!dialled.sent.isEmpty() || !accepted.sent.isEmpty()) {
        deliverSoon();
      }
    }

    private final class End implements Link {
      private final Queue<Message> sent = new ArrayDeque<>();
      private final int capacity;

      End(int capacity) {
        this.capacity = capacity;
      }

      @Override
      public boolean send(Message message) {
        if (!isUp() || sent.size() >= capacity) {
          return false;
        }
        sent.add(message);
        deliverSoon();
        return true;
      }

      @Override
      public boolean isUp() {
        return listener != null && !closed;
      }

      @Override
      public boolean isLocal() {
        return true;
      }

      @Override
      public Rights rights() {
        return Rights.NODE;
      }

      @Override
      public VersionRange versions() {
        return others.versions();
      }

      @Override
      public void close() {
        closed = true;
        dialled.sent.clear();
        accepted.sent.clear();
      }
    }
  }
}
