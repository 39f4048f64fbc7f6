package io.steadytail.cluster.wire;

import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Asks other nodes which of their ports a Redis client is connected to. It belongs to one loop. */
public final class ClientSearch {
  /** The client waits meanwhile, for a second at its defaults. */
  private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(350);

  /** Clients ask in crowds, maybe while the link is still being made. */
  private static final int MOST_WAITING = 1024;

  private final Loop loop;
  private final Network network;
  private final Map<Endpoint, Asked> nodes = new HashMap<>();

  public ClientSearch(Loop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /** A node that does not tell in time has none. */
  public CompletableFuture<List<Integer>> ask(Endpoint node, String client) {
    return nodes.computeIfAbsent(node, Asked::new).ask(client);
  }

  private final class Asked implements Receiver {
    private final Endpoint endpoint;
    private final Links links = new Links(loop, network, this, MOST_WAITING);
    private final Map<String, CompletableFuture<List<Integer>>> open = new HashMap<>();

    Asked(Endpoint endpoint) {
      this.endpoint = endpoint;
    }

    CompletableFuture<List<Integer>> ask(String client) {
      var answer = new CompletableFuture<List<Integer>>();
      CompletableFuture<List<Integer>> earlier = open.putIfAbsent(client, answer);
      if (earlier != null) {
        return earlier;
      }
      links.send(endpoint, new Control.AskLife(client));
      loop.schedule(
          PATIENCE_NANOS,
          () -> {
            open.remove(client, answer);
            answer.complete(List.of());
          });
      return answer;
    }

    @Override
    public void onMessage(Link link, Message message) {
      Control.ClientPorts told = message instanceof Control.Life life ? life.client() : null;
      if (told == null) {
        onDown(link);
        return;
      }
      CompletableFuture<List<Integer>> answer = open.remove(told.client());
      if (answer != null) {
        answer.complete(told.ports());
      }
    }

    @Override
    public void onDown(Link link) {
      var unanswered = List.copyOf(open.values());
      open.clear();
      unanswered.forEach(answer -> answer.complete(List.of()));
    }
  }
}
