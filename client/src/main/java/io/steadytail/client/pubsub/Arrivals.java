package io.steadytail.client.pubsub;

import io.steadytail.protocol.proto.PubSubProto.Publication;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Keeps each route's messages in order, though its new broker's may overtake its old one's.
 *
 * <p>After a move, the new ones wait until the old broker's are all here. After a fault that could
 * take for ever, so the late ones are dropped.
 */
final class Arrivals {
  private static final int MOST_TURNS_KEPT = 100_000;
  private static final long MAX_HELD_BYTES = 16 << 20;
  private static final int MESSAGE_BYTES = 256;

  private final Collection<BrokerLink> links;
  private final Consumer<Publication> deliver;
  private final Consumer<Publication> onNoRoom;

  /** The latest turn of each route that has had more than one. The longest unheard is first. */
  private final SequencedMap<Long, Long> turns = new LinkedHashMap<>();

  private final Map<Long, Hold> holds = new HashMap<>();
  private long heldBytes;

  /** A route's messages of new turns. */
  private static final class Hold {
    final List<Publication> messages = new ArrayList<>();
    long latestTurn;
    int awaited;
  }

  /** {@code links} is a view of all the process's. */
  Arrivals(
      Collection<BrokerLink> links, Consumer<Publication> deliver, Consumer<Publication> onNoRoom) {
    this.links = links;
    this.deliver = deliver;
    this.onNoRoom = onNoRoom;
  }

  void add(Publication message) {
    if (message.getFormerBrokersCount() > 0
        && message.getTurn() > turns.getOrDefault(message.getRoute(), 0L)) {
      hold(message);
    } else {
      pass(message);
    }
  }

  private void hold(Publication message) {
    if (heldBytes + bytesOf(message) > MAX_HELD_BYTES) {
      onNoRoom.accept(message);
      return;
    }
    heldBytes += bytesOf(message);
    long route = message.getRoute();
    Hold hold = holds.computeIfAbsent(route, key -> new Hold());
    hold.messages.add(message);
    if (message.getTurn() > hold.latestTurn) {
      hold.latestTurn = message.getTurn();
      List<BrokerLink> former =
          links.stream()
              .filter(it -> message.getFormerBrokersList().contains(it.nameHash()))
              .toList();
      hold.awaited += former.size() + 1;
      former.forEach(link -> link.whenDrained(() -> countOne(route, hold)));
      countOne(route, hold);
    }
  }

  private void countOne(long route, Hold hold) {
    if (--hold.awaited == 0) {
      holds.remove(route);
      hold.messages.sort(Comparator.comparingLong(Publication::getTurn));
      for (Publication message : hold.messages) {
        heldBytes -= bytesOf(message);
        pass(message);
      }
    }
  }

  private void pass(Publication message) {
    if (message.getTurn() < turns.getOrDefault(message.getRoute(), 0L)) {
      return;
    } else if (message.getTurn() > 0) {
      turns.putLast(message.getRoute(), message.getTurn());
      if (turns.size() > MOST_TURNS_KEPT) {
        turns.pollFirstEntry();
      }
    }
    deliver.accept(message);
  }

  private static int bytesOf(Publication message) {
    return MESSAGE_BYTES + message.getSerializedSize();
  }
}
