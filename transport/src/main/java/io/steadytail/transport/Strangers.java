package io.steadytail.transport;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;

/**
 * The connections that have not signed in, and which of them gives way next: the oldest of the
 * largest crowd. A crowd has one source and has come equally far, so a flood pushes out its own
 * kind, however quickly it reconnects, and not a sign-in that is under way.
 */
final class Strangers {
  /** All of an IPv4 address, and the /48 of an IPv6 one, which a single site may own. */
  private static final int SOURCE_BYTES = 6;

  enum Stage {
    SILENT,
    HEARD,
    ENCRYPTED
  }

  private record Likeness(ByteBuffer source, Stage stage) {}

  private static final class Crowd {
    final Likeness likeness;

    /** Each with its number in the order of arrival. */
    final SequencedMap<Channel, Long> members = new LinkedHashMap<>();

    Crowd(Likeness likeness) {
      this.likeness = likeness;
    }
  }

  private final Map<Likeness, Crowd> crowds = new HashMap<>();
  private final Map<Channel, Crowd> crowdOf = new HashMap<>();

  /** A crowd leaves this while its members change. */
  private final NavigableSet<Crowd> largestFirst =
      new TreeSet<>(
          Comparator.<Crowd>comparingInt(crowd -> -crowd.members.size())
              .thenComparingLong(crowd -> crowd.members.firstEntry().getValue()));

  private long arrivals;

  int size() {
    return crowdOf.size();
  }

  boolean contains(Channel channel) {
    return crowdOf.containsKey(channel);
  }

  void add(Channel channel, Stage stage) {
    Crowd crowd = crowds.computeIfAbsent(new Likeness(sourceOf(channel), stage), Crowd::new);
    if (!crowd.members.isEmpty()) {
      largestFirst.remove(crowd);
    }
    crowd.members.put(channel, arrivals++);
    crowdOf.put(channel, crowd);
    largestFirst.add(crowd);
  }

  /** Does nothing for a connection that is not here, or has come that far already. */
  void advance(Channel channel, Stage stage) {
    Crowd crowd = crowdOf.get(channel);
    if (crowd != null && crowd.likeness.stage().compareTo(stage) < 0) {
      remove(channel);
      add(channel, stage);
    }
  }

  void remove(Channel channel) {
    Crowd crowd = crowdOf.remove(channel);
    if (crowd != null) {
      largestFirst.remove(crowd);
      crowd.members.remove(channel);
      if (crowd.members.isEmpty()) {
        crowds.remove(crowd.likeness);
      } else {
        largestFirst.add(crowd);
      }
    }
  }

  /** There must be one. */
  Channel removeNext() {
    Channel next = largestFirst.first().members.firstEntry().getKey();
    remove(next);
    return next;
  }

  private static ByteBuffer sourceOf(Channel channel) {
    byte[] address =
        channel.remoteAddress() instanceof InetSocketAddress remote
            ? remote.getAddress().getAddress()
            : new byte[0];
    return ByteBuffer.wrap(address, 0, Math.min(address.length, SOURCE_BYTES));
  }
}
