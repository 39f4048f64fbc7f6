package io.steadytail.client.quorum;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.tail.Route;
import io.steadytail.core.Item;
import io.steadytail.core.Patch;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.collection.PagedRows;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads a collection that no message can hold, from one replica and in parts (P7).
 *
 * <p>The version that it gets is no older than one quorum read before it, and no newer than another
 * after it. So a read could have returned it (R3).
 */
final class Download implements Outcome<Watched> {
  private static final long CONFIRM_PAUSE_NANOS = 2_000_000;

  private final Context context;
  private final byte[] key;
  private final boolean background;
  private final long deadlineNanos;
  private final Outcome<Watched> outcome;
  private final SortedMap<Integer, byte[]> pages = new TreeMap<>();
  private Version least = Version.ABSENT;
  private @Nullable Item whole;
  private int voter;
  private int tried;

  /** It is given the first quorum read's outcome, and passes any but a large collection's on. */
  Download(
      Context context,
      byte[] key,
      boolean background,
      long deadlineNanos,
      Outcome<Watched> outcome) {
    this.context = context;
    this.key = key;
    this.background = background;
    this.deadlineNanos = deadlineNanos;
    this.outcome = outcome;
  }

  @Override
  public void succeeded(Watched read) {
    if (whole != null) {
      confirm(whole, read);
    } else if (read.found() == null || !read.found().type().isPaged()) {
      outcome.succeeded(read);
    } else {
      least = read.watch().version();
      voter = context.loop.random().nextInt(3);
      ask(Request.ReadPart.FIRST);
    }
  }

  @Override
  public void failed(Failure failure, String reason) {
    outcome.failed(failure, reason);
  }

  private void ask(byte[] cursor) {
    Route route = context.routes.ofSlot(Slots.of(key), context.loop.nowNanos());
    if (route == null || tried == route.size()) {
      failed(Failure.REFUSED, "no replica gave all parts of a large collection in time");
      return;
    }
    new PartCall(
            context,
            route.voter((voter + tried) % route.size()),
            id -> new Request.ReadPart(id, key, cursor, background),
            deadlineNanos,
            this::take)
        .send();
  }

  private void take(@Nullable Reply reply) {
    if (!(reply instanceof Reply.Part part)
        || (part.isLast() && !part.item().version().isAtLeast(least))) {
      pages.clear();
      tried++;
      ask(Request.ReadPart.FIRST);
      return;
    }
    Item item = part.item();
    Patch patch = Patch.decode(Objects.requireNonNull(item.value()));
    pages.putAll(patch.pages());
    if (part.isLast()) {
      var rows =
          PagedRows.of(item.type(), item.version(), patch.withAll(pages), PagedRows.Source.NONE);
      whole = new Item(key, item.version(), item.expiresAtMillis(), rows.packed(), rows.type());
      pages.clear();
      readAgain();
    } else {
      ask(part.next());
    }
  }

  private void readAgain() {
    WatchedRead.start(context, key, false, background, deadlineNanos, this);
  }

  private void confirm(Item item, Watched after) {
    Watch seen = after.watch();
    if (seen.version().equals(Version.ABSENT)) {
      outcome.succeeded(after); // It has been deleted, and even purged.
    } else if (seen.version().isAtLeast(item.version())) {
      byte[] value = Objects.requireNonNull(item.value());
      outcome.succeeded(
          new Watched(
              new Watch(item.version(), true, seen.era(), seen.losses()),
              Found.at(after.nowMillis(), value, value.length, item.expiresAtMillis(), item.type()),
              after.nowMillis()));
    } else {
      context.loop.schedule(CONFIRM_PAUSE_NANOS, this::readAgain);
    }
  }
}
