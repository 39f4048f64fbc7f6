package io.steadytail.cluster.lead;

import static java.util.Objects.requireNonNull;

import io.steadytail.cluster.plan.Seating;
import io.steadytail.cluster.raft.MapLog;
import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.Control.Description;
import io.steadytail.cluster.wire.Seat;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the Raft group at its size, on running nodes in different zones, one seat at a time. */
final class SeatKeeper {
  /** Long enough for a restart. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private final Loop loop;
  private final MapLog log;
  private final Attendance attendance;
  private final BiConsumer<Integer, Control> send;
  private final Map<Integer, Description> described = new HashMap<>();
  private @Nullable Seat invited;
  private @Nullable Long changeDueSinceNanos;

  SeatKeeper(Loop loop, MapLog log, Attendance attendance, BiConsumer<Integer, Control> send) {
    this.loop = loop;
    this.log = log;
    this.attendance = attendance;
    this.send = send;
  }

  void onDescription(Description description) {
    described.put(description.self().id(), description);
  }

  /**
   * Between two changes, one zone may have half of the seats. If it were lost then, no leader could
   * undo a swap. So swaps and changes of seats take turns, unless one of them is stuck.
   */
  boolean holdsSwapsBack() {
    return changeDueSinceNanos != null
        && loop.nowNanos() - changeDueSinceNanos < PATIENCE.toNanos();
  }

  /** Proposes at most one change. */
  void tend() {
    List<Seat> seats = log.seats();
    List<Member> seated = seats.stream().map(this::member).toList();
    List<Member> active =
        log.map().present().stream().filter(m -> m.status() == Member.Status.ACTIVE).toList();
    int wanted = Seating.seatsFor(active);
    Optional<Member> candidate =
        Seating.next(active.stream().filter(m -> attendance.isUp(m.id())).toList(), seated);
    Runnable change = nextChange(seats, seated, wanted, candidate);
    if (change == null || !Seating.canSpareAZone(active)) {
      changeDueSinceNanos = null;
    } else if (changeDueSinceNanos == null) {
      changeDueSinceNanos = loop.nowNanos();
    }
    if (change != null && !(holdsSwapsBack() && isAnySwapped())) {
      change.run();
    }
    seats.forEach(this::offerIfUntaken);
    described.clear();
    Stream.concat(seated.stream(), candidate.filter(_ -> log.seats().size() < wanted).stream())
        .filter(member -> member.id() != log.seat().node())
        .forEach(member -> send.accept(member.id(), new Control.Describe()));
  }

  private @Nullable Runnable nextChange(
      List<Seat> seats, List<Member> seated, int wanted, Optional<Member> candidate) {
    boolean replaceable = candidate.isPresent() || seats.size() > wanted;
    Optional<Seat> dead =
        seats.stream()
            .filter(s -> isVacant(s) || (replaceable && attendance.isSilentFor(s.node(), PATIENCE)))
            .findFirst();
    if (dead.isPresent()) {
      return () -> remove(dead.get());
    } else if (seats.size() < wanted && candidate.isPresent()) {
      return () -> invite(candidate.get().id());
    }
    Seat worst =
        seats.stream().max(Comparator.comparingInt(s -> unfitness(s, seated))).orElseThrow();
    List<Member> rest = seated.stream().filter(m -> m.id() != worst.node()).toList();
    int best = candidate.map(m -> Seating.crowding(m, rest)).orElse(Integer.MAX_VALUE);
    boolean mustGo =
        seats.size() > wanted
            || member(worst).status() != Member.Status.ACTIVE
            || unfitness(worst, seated) - best >= Seating.SAME_ZONE;
    return mustGo ? () -> remove(worst) : null;
  }

  private boolean isAnySwapped() {
    return log.map().placements().stream().anyMatch(p -> p.phase() == Placement.Phase.SWAPPED);
  }

  /** Whether its node is gone, or has lost or given up the seat, which then can't come back. */
  private boolean isVacant(Seat seat) {
    Description node = described.get(seat.node());
    return log.map().isRemoved(seat.node())
        || (node != null && !seat.equals(node.seat()) && node.token() != seat.token());
  }

  /** A first seat of a rebuilt map may have missed its charter. */
  private void offerIfUntaken(Seat seat) {
    Description node = described.get(seat.node());
    if (node != null && node.token() == seat.token()) {
      log.shareImage(image -> send.accept(seat.node(), new Control.Invite(seat, image)));
    }
  }

  private int unfitness(Seat seat, List<Member> seated) {
    Member member = member(seat);
    return member.status() == Member.Status.ACTIVE ? Seating.crowding(member, seated) : 1000;
  }

  private void remove(Seat seat) {
    List<Seat> sound =
        log.seats().stream()
            .filter(
                other -> !other.equals(seat) && attendance.isUp(other.node()) && !isVacant(other))
            .toList();
    if (2 * sound.size() > log.seats().size() - 1) {
      log.removeSeat(seat, sound.getFirst());
    }
  }

  /** The node starts from our log before it is added, so the new quorum is there at once. */
  private void invite(int node) {
    Description description = described.get(node);
    if (description == null) {
      return;
    }
    Seat held = description.seat();
    if (held != null && held.equals(invited)) {
      invited = null;
      log.addSeat(held);
    } else {
      Seat seat = new Seat(node, description.token());
      invited = seat;
      log.shareImage(image -> send.accept(node, new Control.Invite(seat, image)));
    }
  }

  private Member member(Seat seat) {
    return requireNonNull(log.map().member(seat.node()));
  }
}
