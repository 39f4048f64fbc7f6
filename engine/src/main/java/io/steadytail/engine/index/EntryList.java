package io.steadytail.engine.index;

import io.steadytail.engine.format.Change.Indexed;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * One partition's entries in sequence order, which is the order of catch-up and of runs.
 *
 * <p>An overwrite appends an entry and leaves a hole. Two neighbouring chunks are packed into one
 * as soon as they fit, so holes cost a bounded share of memory and no step takes long.
 */
final class EntryList {
  private final List<Chunk> order = new ArrayList<>();
  private final Pages pages;
  private final Chunks chunks;
  private final Entries entries;
  private final TagTree tree;
  private long dueMillis = Long.MAX_VALUE;

  EntryList(Pages pages, Chunks chunks, Entries entries, TagTree tree) {
    this.pages = pages;
    this.chunks = chunks;
    this.entries = entries;
    this.tree = tree;
  }

  int append(Indexed entry) {
    int size = Entries.sizeOf(entry);
    Chunk last = lastWithRoom(size, entry.sequence());
    int ref = last.endRef();
    entries.write(ref, entry);
    last.usedBytes += size;
    last.liveBytes += size;
    last.tombstones += entries.isTombstone(ref) ? 1 : 0;
    last.dueMillis = Math.min(last.dueMillis, entries.dueMillis(ref));
    dueMillis = Math.min(dueMillis, last.dueMillis);
    return ref;
  }

  /** The tree must no longer point to the entry. */
  void remove(int ref) {
    Chunk chunk = chunks.holding(ref);
    chunk.liveBytes -= entries.size(ref);
    chunk.tombstones -= entries.isTombstone(ref) ? 1 : 0;
    entries.markDead(ref);
    Chunk previous = chunk.previous;
    Chunk next = chunk.next;
    if (next == null || chunk.liveBytes > Pages.BYTES * 2 / 3) {
      return;
    }
    if (chunk.liveBytes == 0) {
      unlink(chunk);
    } else if (previous != null && previous.liveBytes + chunk.liveBytes <= Pages.BYTES) {
      pack(previous, chunk);
    } else if (next.next != null && chunk.liveBytes + next.liveBytes <= Pages.BYTES) {
      pack(chunk, next);
    }
  }

  /** Visits the entries past a sequence number. False if the visitor stopped it. */
  boolean walk(long afterSequence, IntPredicate visitor) {
    return walkChunks(
        indexOf(afterSequence + 1),
        chunk -> visit(chunk, ref -> entries.sequence(ref) <= afterSequence || visitor.test(ref)));
  }

  void walkTombstones(long upToSequence, IntPredicate visitor) {
    IntPredicate filter =
        ref ->
            entries.sequence(ref) <= upToSequence
                && (!entries.isTombstone(ref) || visitor.test(ref));
    walkChunks(
        0,
        chunk ->
            chunk.firstSequence <= upToSequence && (chunk.tombstones == 0 || visit(chunk, filter)));
  }

  void walkExpired(long nowMillis, IntPredicate visitor) {
    if (dueMillis > nowMillis) {
      return;
    }
    IntPredicate filter = ref -> entries.dueMillis(ref) > nowMillis || visitor.test(ref);
    long soonest = Long.MAX_VALUE;
    for (Chunk chunk : order) {
      if (chunk.dueMillis <= nowMillis) {
        if (!visit(chunk, filter)) {
          return;
        }
        chunk.dueMillis = Long.MAX_VALUE;
        visit(chunk, ref -> lowerDue(chunk, ref));
      }
      soonest = Math.min(soonest, chunk.dueMillis);
    }
    dueMillis = soonest;
  }

  /** Visits and frees up to some number of chunks, and says whether that was all of them. */
  boolean dismantle(int maxChunks, IntPredicate visitor) {
    for (int i = 0; i < maxChunks && !order.isEmpty(); i++) {
      Chunk chunk = order.removeLast();
      visit(chunk, visitor);
      chunks.free(chunk);
    }
    return order.isEmpty();
  }

  private boolean lowerDue(Chunk chunk, int ref) {
    chunk.dueMillis = Math.min(chunk.dueMillis, entries.dueMillis(ref));
    return true;
  }

  private boolean walkChunks(int from, Predicate<Chunk> visitor) {
    for (int i = from; i < order.size(); i++) {
      if (!visitor.test(order.get(i))) {
        return false;
      }
    }
    return true;
  }

  private boolean visit(Chunk chunk, IntPredicate visitor) {
    for (int ref = chunk.page; ref < chunk.endRef(); ref += entries.size(ref) / Integer.BYTES) {
      if (!entries.isDead(ref) && !visitor.test(ref)) {
        return false;
      }
    }
    return true;
  }

  private Chunk lastWithRoom(int size, long sequence) {
    Chunk last = order.isEmpty() ? null : order.getLast();
    if (last != null && last.usedBytes + size <= Pages.BYTES) {
      return last;
    }
    if (last != null && last.liveBytes + size <= Pages.BYTES / 2) {
      pour(last, last);
      return last;
    }
    Chunk fresh = chunks.allocate(sequence);
    fresh.previous = last;
    if (last != null) {
      last.next = fresh;
    }
    order.add(fresh);
    return fresh;
  }

  private void pack(Chunk left, Chunk right) {
    pour(left, left);
    pour(right, left);
    left.liveBytes += right.liveBytes;
    left.tombstones += right.tombstones;
    left.dueMillis = Math.min(left.dueMillis, right.dueMillis);
    unlink(right);
  }

  /** Appends one chunk's live entries to another, or closes its holes if they are the same. */
  private void pour(Chunk from, Chunk into) {
    int end = from.endRef();
    from.usedBytes = 0;
    for (int ref = from.page; ref < end; ) {
      int size = entries.size(ref);
      if (!entries.isDead(ref)) {
        if (ref != into.endRef()) {
          tree.replace(entries.tag(ref), ref, into.endRef());
          pages.copy(ref, into.endRef(), size);
        }
        into.usedBytes += size;
      }
      ref += size / Integer.BYTES;
    }
  }

  private void unlink(Chunk chunk) {
    if (chunk.previous != null) {
      chunk.previous.next = chunk.next;
    }
    if (chunk.next != null) {
      chunk.next.previous = chunk.previous;
    }
    order.remove(indexOf(chunk.firstSequence));
    chunks.free(chunk);
  }

  /** The last chunk that starts at or before a sequence number, or else the first. */
  private int indexOf(long sequence) {
    int low = 0;
    for (int high = order.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (order.get(middle).firstSequence <= sequence) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
