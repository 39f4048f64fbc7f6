package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.tail.Call;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.client.tally.Votes;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Keys;
import io.steadytail.protocol.quorum.Reply.Listed;
import io.steadytail.protocol.quorum.Reply.Listed.State;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.ScanMark;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Merges two voters' pages of one partition's keys. */
final class Listing extends Operation<Listing.Page> {
  /**
   * The keys before {@code next}.
   *
   * @param live those that both voters hold alive, at one version
   * @param disputed those on which they differ or are unsure, which a read must settle
   */
  record Page(List<Key> live, List<byte[]> disputed, ScanMark next) {}

  record Key(byte[] bytes, ValueType type) {}

  private final int partition;
  private final ScanMark from;
  private final int limit;
  private final boolean toDelete;
  private final Votes<Keys> pages = new Votes<>();

  Listing(
      Context context,
      int partition,
      ScanMark from,
      int limit,
      boolean toDelete,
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
    this.from = from;
    this.limit = limit;
    this.toDelete = toDelete;
  }

  @Override
  Votes<?> votes() {
    return pages;
  }

  @Override
  void forgetVotes() {
    pages.clear();
  }

  @Override
  void record(Seats seats, Seat seat, Reply reply, long now) {
    if (reply instanceof Keys keys) {
      pages.put(seat.index, keys);
      if (pages.quorum() != 0) {
        succeed(merge(pages.one(), pages.other()));
      }
    }
  }

  @Override
  void plan(Seats seats, long now) {
    gather(seats, now);
  }

  @Override
  Request voteRequest(long id, boolean hedge, long now) {
    return new Request.Scan(id, partition, from, limit, toDelete);
  }

  @Override
  Kind voteKind() {
    return Kind.UNTIMED;
  }

  /** A scan sends nothing that proves a replica dead, so it goes by its own wait. */
  @Override
  boolean mayHedge(Call call) {
    return !background;
  }

  @Override
  boolean hedge(Seats seats, Seat seat, int diskMicros, long now) {
    return askToVote(seats, seat, Count.REPLACEMENTS, now);
  }

  private static Page merge(Keys one, Keys other) {
    Page page =
        new Page(
            new ArrayList<>(),
            new ArrayList<>(),
            one.next().isBefore(other.next()) ? one.next() : other.next());
    Map<ByteBuffer, Listed> unmatched = new LinkedHashMap<>();
    for (Keys keys : List.of(one, other)) {
      for (Listed listed : keys.keys()) {
        if (listed.mark().isBefore(page.next())) {
          ByteBuffer key = ByteBuffer.wrap(listed.key());
          Listed match = unmatched.remove(key);
          if (match == null) {
            unmatched.put(key, listed);
          } else if (!agree(match, listed)) {
            page.disputed().add(listed.key());
          } else if (listed.state() == State.LIVE) {
            page.live().add(new Key(listed.key(), listed.type()));
          }
        }
      }
    }
    unmatched.values().forEach(listed -> page.disputed().add(listed.key()));
    return page;
  }

  /** If the versions differ, the third replica may hold one in between that says otherwise (R3). */
  private static boolean agree(Listed one, Listed other) {
    return one.version().equals(other.version())
        && one.state() == other.state()
        && one.state() != State.UNSURE;
  }
}
