package io.steadytail.cluster.raft;

import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.steadytail.cluster.wire.Seat;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes a group with an even number of seats commit on more than half of them.
 *
 * <p>MicroRaft commits on exactly half. Such a half need not meet a majority of the next list of
 * seats, which an earlier leader may hold uncommitted and be elected by. So acknowledgements are
 * held back until enough are in, which to Raft is only a slow network.
 *
 * <p>A change of seats also waits for most of the old list. A seat that is rolled back to before
 * the change asks only that list, and must hear of the change there.
 */
final class TrueMajority {
  private final Map<Seat, AppendEntriesSuccessResponse> furthest = new LinkedHashMap<>();
  private final Map<Seat, AppendEntriesSuccessResponse> held = new LinkedHashMap<>();

  /** A change of seats, at an index of the log, that is not known to be committed. */
  record Handover(long index, List<Seat> oldSeats, Seat leader) {}

  /** The acknowledgements that the leader may now see. */
  List<AppendEntriesSuccessResponse> admit(
      AppendEntriesSuccessResponse ack, int term, List<Seat> seats, @Nullable Handover handover) {
    Seat sender = (Seat) ack.getSender();
    furthest.merge(sender, ack, TrueMajority::later);
    held.merge(sender, ack, TrueMajority::later);
    for (var acks : List.of(furthest, held)) {
      acks.values().removeIf(each -> each.getTerm() != term || !seats.contains(each.getSender()));
    }
    long byNewSeats = seats.size() % 2 == 1 ? Long.MAX_VALUE : reachedBy(seats.size() / 2);
    long reached =
        handover == null || isKnownToOldSeats(handover)
            ? byNewSeats
            : Math.min(byNewSeats, handover.index() - 1);
    List<AppendEntriesSuccessResponse> due =
        held.values().stream().filter(each -> each.getLastLogIndex() <= reached).toList();
    held.values().removeAll(due);
    return due;
  }

  private boolean isKnownToOldSeats(Handover handover) {
    long knowing =
        handover.oldSeats().stream()
            .filter(
                seat -> {
                  AppendEntriesSuccessResponse ack = furthest.get(seat);
                  return seat.equals(handover.leader())
                      || (ack != null && ack.getLastLogIndex() >= handover.index());
                })
            .count();
    return 2 * knowing > handover.oldSeats().size();
  }

  private long reachedBy(int followers) {
    return furthest.values().stream()
        .map(AppendEntriesSuccessResponse::getLastLogIndex)
        .sorted(Comparator.reverseOrder())
        .skip(followers - 1L)
        .findFirst()
        .orElse(-1L);
  }

  private static AppendEntriesSuccessResponse later(
      AppendEntriesSuccessResponse old, AppendEntriesSuccessResponse next) {
    boolean overtaken =
        old.getTerm() == next.getTerm()
            ? next.getLastLogIndex() >= old.getLastLogIndex()
            : next.getTerm() > old.getTerm();
    return overtaken ? next : old;
  }
}
