package io.steadytail.sim.cluster;

import io.steadytail.core.Item;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Message;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.Intent;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.replica.peer.SlotMark;
import io.steadytail.replica.slot.SlotLogs;
import io.steadytail.testkit.SimNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Notes who remembers each entry, since no disk shows that one may yet be adopted (S3). */
final class Intents implements SimNetwork.Filter {
  /** In the memory of a node's process, which is named by its count of starts. */
  private record Held(String host, int starts, int partition, ChainEntry entry) {}

  private final SimCluster cluster;
  private final Map<Long, Held> offered = new HashMap<>();
  private final List<Held> held = new ArrayList<>();

  Intents(SimCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public boolean passes(Endpoint from, Endpoint to, Message message, Runnable release) {
    switch (message) {
      case PeerMessage.ToChain(_, int partition, long call, ChainMessage.Offer offer) ->
          offered.put(call, heldAt(from, partition, offer.intent().entry()));
      case PeerMessage.FromChain(long call, ChainMessage answer) when offered.containsKey(call) -> {
        Held atHome = offered.remove(call);
        if (answer instanceof ChainMessage.Seconded) {
          held.addAll(List.of(atHome, heldAt(from, atHome.partition(), atHome.entry())));
        } else if (answer instanceof ChainMessage.Unfinished(Intent open)) {
          held.add(heldAt(to, atHome.partition(), open.entry()));
        }
      }
      case PeerMessage.Exchange exchange
          when exchange.body() instanceof Body.FoundIntent(Intent inherited) ->
          held.add(heldAt(to, exchange.partition(), inherited.entry()));
      default -> {}
    }
    return true;
  }

  private Held heldAt(Endpoint node, int partition, ChainEntry entry) {
    int starts = cluster.named(node.host()).map(SimNode::starts).orElse(0);
    return new Held(node.host(), starts, partition, entry);
  }

  /** The items of those that one of these nodes remembers, and whose position none has saved. */
  List<Item> openItems(int partition, List<SimNode> nodes) {
    Map<Integer, Long> saved = new HashMap<>();
    for (SimNode node : nodes) {
      for (Map.Entry<Integer, SlotMark> mark :
          SlotLogs.savedIn(node.storeOf(partition), partition).entrySet()) {
        saved.merge(mark.getKey(), mark.getValue().position(), Math::max);
      }
    }
    return held.stream()
        .filter(each -> each.partition() == partition)
        .filter(
            each ->
                nodes.stream()
                    .anyMatch(
                        node -> node.name().equals(each.host()) && node.starts() == each.starts()))
        .map(Held::entry)
        .filter(entry -> entry.position() > saved.getOrDefault(entry.slot(), 0L))
        .flatMap(entry -> entry.items().stream())
        .toList();
  }
}
