package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Keys;
import io.steadytail.protocol.quorum.Reply.Listed;
import io.steadytail.protocol.quorum.Request;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Merges two voters' pages of one partition's keys. */
final class Listing extends Operation<Listing.Page> {
  /**
   * The keys before {@code nextPlace}.
   *
   * @param live those that both voters hold
   * @param disputed those that only one holds, which a read must settle
   */
  record Page(List<byte[]> live, List<byte[]> disputed, long nextPlace) {}

  private final int partition;
  private final long fromPlace;
  private final int limit;

  Listing(
      Context context,
      int partition,
      long fromPlace,
      int limit,
      boolean background,
      long deadlineNanos,
      Outcome<Page> outcome) {
    super(
        context,
        partition * Slots.COUNT / Math.max(1, context.routes.partitions()),
        background,
        deadlineNanos,
        outcome);
    this.partition = partition;
    this.fromPlace = fromPlace;
    this.limit = limit;
  }

  @Override
  void record(Seats seats, Seat seat, Reply reply, long now) {
    if (reply instanceof Keys keys) {
      seat.vote(keys.stamp(), keys);
      int quorum = Votes.quorum(seats);
      if (quorum != 0
          && seats.first(quorum).answer instanceof Keys one
          && seats.last(quorum).answer instanceof Keys other) {
        succeed(merge(one, other));
      }
    }
  }

  @Override
  void plan(Seats seats, long now) {
    gather(seats, now);
  }

  /** A scan sends nothing that proves a replica dead, so it goes by its own wait. */
  @Override
  void hedge(Seats seats, long now) {
    Hedges.askThirdAfter(this, seats, context.patience.deadNanos(), Count.REPLACEMENTS, now);
  }

  @Override
  boolean askToVote(Seat seat, Count why, long now) {
    return send(
        seat,
        new Request.Scan(seat.peer.nextId(), partition, fromPlace, limit),
        Kind.UNTIMED,
        why,
        now);
  }

  private static Page merge(Keys one, Keys other) {
    Page page =
        new Page(
            new ArrayList<>(), new ArrayList<>(), Math.min(one.nextPlace(), other.nextPlace()));
    Map<ByteBuffer, byte[]> unmatched = new LinkedHashMap<>();
    for (Keys keys : List.of(one, other)) {
      for (Listed listed : keys.keys()) {
        if (listed.live() && listed.place() < page.nextPlace()) {
          ByteBuffer key = ByteBuffer.wrap(listed.key());
          if (unmatched.remove(key) == null) {
            unmatched.put(key, listed.key());
          } else {
            page.live().add(listed.key());
          }
        }
      }
    }
    page.disputed().addAll(unmatched.values());
    return page;
  }
}
