package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.quorum.Reply.Keys;
import io.steadytail.protocol.quorum.ScanMark;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a scan. Its cursor is a partition and a place in it, which mean the same on every
 * replica, so a scan survives restarts and moves, and any coordinator can continue it.
 */
public final class Scan implements Outcome<Listing.Page> {
  private static final int MOST_KEYS = 1000;

  /** Bounds the time that a page takes when partitions are nearly empty. */
  private static final int MOST_LISTINGS = 64;

  private final Context context;
  private final int wanted;
  private final boolean toDelete;
  private final boolean background;
  private final long deadlineNanos;
  private final Outcome<ScanPage> outcome;
  private final List<Listing.Key> keys = new ArrayList<>();

  /**
   * The keys past {@link #position}, where so many share a hash that a listing ended among them.
   */
  private final List<Listing.Key> unfinished = new ArrayList<>();

  private long position;
  private int listings;
  private int mostListings = MOST_LISTINGS;

  private Scan(
      Context context,
      long cursor,
      int count,
      boolean toDelete,
      boolean background,
      long deadlineNanos,
      Outcome<ScanPage> outcome) {
    this.context = context;
    this.position = ScanCursor.positionOf(cursor);
    this.wanted = Math.clamp(count, 1, MOST_KEYS);
    this.toDelete = toDelete;
    this.background = background;
    this.deadlineNanos = deadlineNanos;
    this.outcome = outcome;
  }

  public static void start(
      Context context,
      long cursor,
      int count,
      boolean toDelete,
      boolean background,
      long deadlineNanos,
      Outcome<ScanPage> outcome) {
    context.counters.add(Count.SCANS);
    new Scan(context, cursor, count, toDelete, background, deadlineNanos, outcome).next();
  }

  /** A page of as many keys as can be had at once, all from the cursor's partition. */
  public static void startWithinPartition(
      Context context,
      long cursor,
      boolean toDelete,
      boolean background,
      long deadlineNanos,
      Outcome<ScanPage> outcome) {
    context.counters.add(Count.SCANS);
    var scan = new Scan(context, cursor, MOST_KEYS, toDelete, background, deadlineNanos, outcome);
    scan.mostListings = 1;
    scan.next();
  }

  private void next() {
    long partition = Long.divideUnsigned(position, Keys.END);
    int partitions = context.routes.partitions();
    if (partitions == 0 && position != 0) {
      outcome.failed(Failure.REFUSED, "there is no cluster map yet");
    } else if (partitions > 0 && partition >= partitions) {
      outcome.succeeded(pageUpTo(0));
    } else if (position != 0 && (keys.size() >= wanted || listings >= mostListings)) {
      outcome.succeeded(pageUpTo(ScanCursor.at(position)));
    } else {
      list(ScanMark.startOf(position % Keys.END));
    }
  }

  private ScanPage pageUpTo(long cursor) {
    return new ScanPage(
        keys.stream().map(Listing.Key::bytes).toList(),
        keys.stream().map(Listing.Key::type).toList(),
        cursor);
  }

  private void list(ScanMark from) {
    int partition = (int) Long.divideUnsigned(position, Keys.END);
    new Listing(
            context,
            partition,
            from,
            wanted - keys.size(),
            toDelete,
            background,
            deadlineNanos,
            this)
        .start(context.loop.nowNanos());
  }

  private void moveOn(Listing.Page page) {
    unfinished.addAll(page.live());
    if (ScanCursor.canName(page.next())) {
      keys.addAll(unfinished);
      unfinished.clear();
      position += page.next().place() - position % Keys.END;
      listings++;
      next();
    } else {
      list(page.next());
    }
  }

  @Override
  public void succeeded(Listing.Page page) {
    if (toDelete) {
      // A read could find a key absent and leave a failed write to create it later.
      page.disputed().forEach(key -> page.live().add(new Listing.Key(key, ValueType.STRING)));
      moveOn(page);
    } else {
      new Dispute(page).settle();
    }
  }

  /** What earlier listings found is still a page. */
  @Override
  public void failed(Failure failure, String reason) {
    if (listings > 0 && position != 0) {
      outcome.succeeded(pageUpTo(ScanCursor.at(position)));
    } else {
      outcome.failed(failure, reason);
    }
  }

  /** Reads the keys on which a listing's voters differ, and then moves the scan on. */
  private final class Dispute {
    private final Listing.Page page;
    private int unsettled;
    private boolean failed;

    Dispute(Listing.Page page) {
      this.page = page;
      unsettled = page.disputed().size() + 1;
    }

    void settle() {
      for (byte[] key : page.disputed()) {
        Read.start(
            context,
            key,
            false,
            List.of(),
            1,
            background,
            deadlineNanos,
            new Outcome<@Nullable Found>() {
              @Override
              public void succeeded(@Nullable Found found) {
                if (found != null) {
                  page.live().add(new Listing.Key(key, found.type()));
                }
                settled();
              }

              @Override
              public void failed(Failure failure, String reason) {
                if (!failed) {
                  failed = true;
                  Scan.this.failed(failure, reason);
                }
              }
            });
      }
      settled();
    }

    private void settled() {
      if (--unsettled == 0) {
        moveOn(page);
      }
    }
  }
}
