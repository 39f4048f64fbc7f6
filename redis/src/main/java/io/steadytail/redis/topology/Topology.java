package io.steadytail.redis.topology;

import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Slots;
import io.steadytail.redis.resp.Resp;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The slots as one port advertises them. Replies are built once, since clients ask in crowds. */
public final class Topology {
  private final String idPrefix;
  private final long epoch;
  private final Server self;
  private final List<Range> ranges;
  private final Map<Server, List<Range>> byServer = new LinkedHashMap<>();
  private @Nullable Resp slots;
  private @Nullable Resp shards;
  private @Nullable Resp nodes;

  /** The ranges are in order, and cover every slot. */
  Topology(UUID clusterId, long epoch, Server self, List<Range> ranges) {
    idPrefix = clusterId.toString().replace("-", "");
    this.epoch = epoch;
    this.self = self;
    this.ranges = ranges;
    for (Range range : ranges) {
      byServer.computeIfAbsent(range.server(), _ -> new ArrayList<>()).add(range);
    }
  }

  /** A gateway is a cluster of one. */
  static Topology alone(String host, int port) {
    var self = new Server(host, port, Member.NONE);
    return new Topology(new UUID(0, 0), 0, self, List.of(new Range(self, 0, Slots.COUNT)));
  }

  boolean sameAs(Topology other) {
    return ranges.equals(other.ranges) && self.equals(other.self);
  }

  List<Range> ranges() {
    return ranges;
  }

  /** Those that have slots. */
  Set<Server> servers() {
    return byServer.keySet();
  }

  /** Tells this port from every other in the cluster. */
  public int ownNumber() {
    return self.number();
  }

  public Resp myId() {
    return Resp.of(idOf(self));
  }

  public Resp slots() {
    if (slots == null) {
      slots = Resp.encoded(new Resp.Array(ranges.stream().map(this::slotsEntry).toList()));
    }
    return slots;
  }

  Resp slotsAllOn(Server master, List<Server> replicas) {
    List<Resp> entry = new ArrayList<>(List.of(Resp.of(0), Resp.of(Slots.COUNT - 1)));
    entry.add(addressOf(master));
    replicas.forEach(replica -> entry.add(addressOf(replica)));
    return Resp.array(new Resp.Array(entry));
  }

  public Resp shards() {
    if (shards == null) {
      List<Resp> entries = new ArrayList<>();
      byServer.forEach((server, its) -> entries.add(shardsEntry(server, its)));
      shards = new Resp.Array(entries);
    }
    return shards;
  }

  public Resp nodes() {
    if (nodes == null) {
      var text = new StringBuilder();
      byServer.forEach((server, its) -> appendLine(text, server, its));
      if (!byServer.containsKey(self)) {
        appendLine(text, self, List.of());
      }
      nodes = new Resp.Verbatim(text.toString());
    }
    return nodes;
  }

  public Resp info(int failedSlots) {
    return new Resp.Verbatim(
        String.join(
            "\r\n",
            "cluster_state:" + (failedSlots == 0 ? "ok" : "fail"),
            "cluster_slots_assigned:" + Slots.COUNT,
            "cluster_slots_ok:" + (Slots.COUNT - failedSlots),
            "cluster_slots_pfail:0",
            "cluster_slots_fail:" + failedSlots,
            "cluster_known_nodes:" + byServer.size(),
            "cluster_size:" + byServer.size(),
            "cluster_current_epoch:" + epoch,
            "cluster_my_epoch:" + epoch,
            ""));
  }

  private Resp slotsEntry(Range range) {
    return Resp.array(Resp.of(range.from()), Resp.of(range.to() - 1), addressOf(range.server()));
  }

  private Resp addressOf(Server server) {
    return Resp.array(Resp.of(server.host()), Resp.of(server.port()), Resp.of(idOf(server)));
  }

  private Resp shardsEntry(Server server, List<Range> its) {
    List<Resp> bounds = new ArrayList<>();
    for (Range range : its) {
      bounds.add(Resp.of(range.from()));
      bounds.add(Resp.of(range.to() - 1));
    }
    Resp described =
        Resp.map(
            Resp.of("id"), Resp.of(idOf(server)),
            Resp.of("port"), Resp.of(server.port()),
            Resp.of("ip"), Resp.of(server.host()),
            Resp.of("endpoint"), Resp.of(server.host()),
            Resp.of("role"), Resp.of("master"),
            Resp.of("replication-offset"), Resp.of(0),
            Resp.of("health"), Resp.of("online"));
    return Resp.map(
        Resp.of("slots"), new Resp.Array(bounds), Resp.of("nodes"), Resp.array(described));
  }

  private void appendLine(StringBuilder text, Server server, List<Range> its) {
    String flags = server.equals(self) ? "myself,master" : "master";
    text.append(
        "%s %s:%d@%d %s - 0 0 %d connected"
            .formatted(idOf(server), server.host(), server.port(), server.port(), flags, epoch));
    for (Range range : its) {
      text.append(' ').append(range.from()).append('-').append(range.to() - 1);
    }
    text.append('\n');
  }

  private String idOf(Server server) {
    return idPrefix + HexFormat.of().toHexDigits(server.number());
  }
}
