package io.steadytail.redis.topology;

import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Slots;
import io.steadytail.redis.resp.Resp;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The slots, dealt out to nodes in equal contiguous ranges.
 *
 * <p>Any node coordinates any key, so a range only spreads clients, and need not follow the
 * placement of replicas. The replies are built once, since clients ask in crowds.
 */
public final class Topology {
  /** A node, and the slots from {@code from} up to but not including {@code to}. */
  record Range(Member node, int from, int to) {
    boolean holds(int slot) {
      return slot >= from && slot < to;
    }
  }

  private final UUID clusterId;
  private final long epoch;
  private final Member self;
  private final List<Range> ranges;
  private final Range own;
  private @Nullable Resp slots;
  private @Nullable Resp nodes;

  private Topology(UUID clusterId, long epoch, Member self, List<Range> ranges) {
    this.clusterId = clusterId;
    this.epoch = epoch;
    this.self = self;
    this.ranges = ranges;
    this.own =
        ranges.stream()
            .filter(range -> range.node.id() == self.id())
            .findFirst()
            .orElse(new Range(self, 0, 0));
  }

  /** A gateway is a cluster of one. */
  static Topology alone(String host, int port) {
    var self = new Member(Member.NONE, "gateway", "", host, port, 1, Member.Status.ACTIVE);
    return new Topology(new UUID(0, 0), 0, self, List.of(new Range(self, 0, Slots.COUNT)));
  }

  /** A node that is down leaves its range to a neighbour, so that no other range shifts. */
  static Topology deal(
      UUID clusterId, long epoch, Member self, List<Member> active, IntPredicate down) {
    List<Range> ranges = new ArrayList<>();
    int from = 0;
    for (int i = 0; i < active.size(); i++) {
      if (!down.test(active.get(i).id())) {
        int to = (i + 1) * Slots.COUNT / active.size();
        ranges.add(new Range(active.get(i), from, to));
        from = to;
      }
    }
    Range last = ranges.isEmpty() ? new Range(self, 0, 0) : ranges.removeLast();
    ranges.add(new Range(last.node, last.from, Slots.COUNT));
    return new Topology(clusterId, epoch, self, ranges);
  }

  boolean sameAs(Topology other) {
    return ranges.equals(other.ranges) && self.equals(other.self);
  }

  Range own() {
    return own;
  }

  Resp moved(int slot) {
    Member owner = ranges.stream().filter(range -> range.holds(slot)).findAny().orElseThrow().node;
    return Resp.error("MOVED " + slot + " " + owner.host() + ":" + owner.port());
  }

  public Resp myId() {
    return Resp.of(idOf(self));
  }

  public Resp slots() {
    if (slots == null) {
      slots = new Resp.Array(ranges.stream().map(this::slotsEntry).toList());
    }
    return slots;
  }

  public Resp shards() {
    return new Resp.Array(ranges.stream().map(this::shardsEntry).toList());
  }

  public Resp nodes() {
    if (nodes == null) {
      var text = new StringBuilder();
      for (Range range : ranges) {
        text.append(nodeLine(range.node) + " " + range.from + "-" + (range.to - 1) + "\n");
      }
      if (own.from == own.to) {
        text.append(nodeLine(self)).append('\n');
      }
      nodes = new Resp.Verbatim(text.toString());
    }
    return nodes;
  }

  public Resp info() {
    return new Resp.Verbatim(
        String.join(
            "\r\n",
            "cluster_state:ok",
            "cluster_slots_assigned:" + Slots.COUNT,
            "cluster_slots_ok:" + Slots.COUNT,
            "cluster_slots_pfail:0",
            "cluster_slots_fail:0",
            "cluster_known_nodes:" + ranges.size(),
            "cluster_size:" + ranges.size(),
            "cluster_current_epoch:" + epoch,
            "cluster_my_epoch:" + epoch,
            ""));
  }

  private Resp slotsEntry(Range range) {
    Member node = range.node;
    return Resp.array(
        Resp.of(range.from),
        Resp.of(range.to - 1),
        Resp.array(Resp.of(node.host()), Resp.of(node.port()), Resp.of(idOf(node))));
  }

  private Resp shardsEntry(Range range) {
    Member node = range.node;
    Resp described =
        Resp.map(
            Resp.of("id"), Resp.of(idOf(node)),
            Resp.of("port"), Resp.of(node.port()),
            Resp.of("ip"), Resp.of(node.host()),
            Resp.of("endpoint"), Resp.of(node.host()),
            Resp.of("role"), Resp.of("master"),
            Resp.of("replication-offset"), Resp.of(0),
            Resp.of("health"), Resp.of("online"));
    return Resp.map(
        Resp.of("slots"), Resp.array(Resp.of(range.from), Resp.of(range.to - 1)),
        Resp.of("nodes"), Resp.array(described));
  }

  private String nodeLine(Member node) {
    String flags = node.id() == self.id() ? "myself,master" : "master";
    return "%s %s:%d@%d %s - 0 0 %d connected"
        .formatted(idOf(node), node.host(), node.port(), node.port(), flags, epoch);
  }

  private String idOf(Member node) {
    return clusterId.toString().replace("-", "") + "%08x".formatted(node.id());
  }
}
