package io.steadytail.cluster.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.steadytail.cluster.plan.Seating;
import io.steadytail.cluster.wire.Control.Recall;
import io.steadytail.cluster.wire.Control.Recalled;
import io.steadytail.cluster.wire.RaftImage;
import io.steadytail.cluster.wire.Seat;
import io.steadytail.cluster.wire.Testimony;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a seat does after every start, before it votes or acknowledges (R6).
 *
 * <p>It asks a majority of the other seats, which meets every quorum that it was part of, twice:
 * first for the highest number that any start of this node took, and then to record a higher one
 * and hand over their term and log. Without the number, a vote or an acknowledgement from before
 * the start could still complete a quorum with a seat that had already answered.
 *
 * <p>A seat that is starting too may be an old copy as well, so it is not counted in that majority.
 * If too many are starting, it takes every seat, of which one outlasts two old copies. With three
 * seats even that is not so, and every node must also testify that the log has forgotten nothing.
 */
final class Recollection {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(300);

  private final Loop loop;
  private final ImageStore store;
  private final SeatHolder.Host host;
  private final Runnable done;
  private final int self;
  private final long nonce;
  private final Set<Integer> answered = new TreeSet<>();

  /** Those of them whose logs are known to be no old copies. */
  private final Set<Integer> vouching = new TreeSet<>();

  private final Set<Integer> callers = new TreeSet<>();

  /** Each node's first complete one, so that a map which goes on changing can't outrun the log. */
  private final Map<Integer, Testimony> testimonies = new TreeMap<>();

  private int start;
  private boolean over;

  Recollection(Loop loop, ImageStore store, SeatHolder.Host host, Runnable done) {
    this.loop = loop;
    this.store = store;
    this.host = host;
    this.done = done;
    self = store.seat().node();
    nonce = loop.random().nextLong();
    loop.execute(this::tick);
  }

  /** A node that sends Raft messages may be a seat that an old log doesn't name. */
  void alsoAsk(int node) {
    callers.add(node);
  }

  void onRecalled(Recalled answer) {
    if (over || answer.nonce() != nonce || answer.start() != start) {
      return;
    }
    if (answer.testimony() != null) {
      hear(answer.node(), answer.testimony());
    }
    RaftImage image = answer.image();
    // A node without a log may have lost the very entry that this seat has forgotten.
    if (image != null) {
      store.absorb(image);
      answered.add(answer.node());
      if (answer.vouches()) {
        vouching.add(answer.node());
      }
    }
    advance();
  }

  void cancel() {
    over = true;
  }

  private void hear(int node, Testimony testimony) {
    if (testimony.ahead() != null) {
      testimonies.putIfAbsent(node, testimony);
    }
  }

  private void tick() {
    advance();
    if (!over) {
      ask();
      loop.schedule(RETRY_NANOS, this::tick);
    }
  }

  private void ask() {
    Set<Integer> nodes = new TreeSet<>(callers);
    RaftImage image = store.image();
    image.configurations().forEach(seats -> seats.forEach(seat -> nodes.add(seat.node())));
    if (image.configurations().stream().anyMatch(this::needsTestimonies)) {
      image.lastMap().present().forEach(member -> nodes.add(member.id()));
      host.testify(own -> hear(self, own));
    }
    nodes.remove(self);
    // Those that have answered are asked again: their lists may since have dropped a dead seat.
    Recall recall = new Recall(store.group(), self, start, nonce);
    nodes.forEach(node -> host.send(node, recall));
  }

  private void advance() {
    if (over || !store.image().configurations().stream().allMatch(this::hasHeardEnoughOf)) {
      return;
    }
    if (start == 0) {
      start = store.startOf(self) + 1;
      answered.clear();
      vouching.clear();
      ask();
    } else {
      over = true;
      store.absorb(store.image());
      store.recordStarts(Map.of(self, start));
      done.run();
    }
  }

  private boolean hasHeardEnoughOf(List<Seat> seats) {
    if (isMajorityOfOthers(vouching, seats)) {
      return true;
    }
    if (!isMajorityOfOthers(answered, seats)) {
      return false;
    }
    ClusterMap last = store.image().lastMap();
    return others(seats).stream().allMatch(node -> answered.contains(node) || last.isRemoved(node))
        && (seats.size() > Seating.FEW_SEATS
            || last.present().stream().allMatch(member -> bearsOut(member, last)));
  }

  private boolean needsTestimonies(List<Seat> seats) {
    return seats.size() <= Seating.FEW_SEATS
        && isMajorityOfOthers(answered, seats)
        && !isMajorityOfOthers(vouching, seats);
  }

  private boolean bearsOut(Member member, ClusterMap last) {
    Testimony testimony = testimonies.get(member.id());
    return testimony != null && testimony.isWithin(last);
  }

  private boolean isMajorityOfOthers(Set<Integer> nodes, List<Seat> seats) {
    List<Integer> others = others(seats);
    return others.isEmpty() || 2 * others.stream().filter(nodes::contains).count() > others.size();
  }

  private List<Integer> others(List<Seat> seats) {
    return seats.stream().map(Seat::node).filter(node -> node != self).toList();
  }
}
