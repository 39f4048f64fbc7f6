package io.steadytail.engine;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.PagedValues.View;
import io.steadytail.engine.index.Root;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes a copy of a value in pages that is too large for one batch. Its pages go into the key's
 * idle <i>bank</i>, where nothing sees them, until one small batch makes that bank the value (P6).
 *
 * <p>An entry among the pages says which bank is idle and how far it may be filled, so that the
 * {@link PageSweep} can empty it, whatever ends the copy.
 */
public final class Staging implements AutoCloseable {
  final int partition;
  final byte[] key;

  private final Writes writes;
  private final BitSet staged = new BitSet();

  /** Each page's share of the root's sum. */
  private final Map<Integer, Long> terms = new HashMap<>();

  private int bank;
  private int bound = -1;
  private boolean isOpen = true;

  Staging(Writes writes, int partition, byte[] key) {
    this.writes = writes;
    this.partition = partition;
    this.key = key;
  }

  /** False once it is closed, or its partition has been dropped. */
  public boolean isOpen() {
    return isOpen;
  }

  /** What {@link #put} would answer. */
  public Store.Put room(Map<Integer, byte[]> pages, Work work) {
    int bytes = pages.values().stream().mapToInt(page -> page.length).sum();
    return isOpen ? writes.roomToStage(bytes, work) : Store.Put.BUSY;
  }

  /**
   * Takes all of these pages or none. A page may come again.
   *
   * @param version one that they belong to
   */
  public Store.Put put(Map<Integer, byte[]> pages, Version version, int pageCount, Work work) {
    Store.Put room = room(pages, work);
    if (room != Store.Put.ACCEPTED) {
      return room;
    }
    if (bound < 0) {
      // Until the entry below marks a bank as idle, a new value may take either.
      Root root = writes.paged.rootOf(partition, key, View.ACCEPTED);
      bank = root == null ? 0 : root.otherBank();
    }
    if (pageCount > bound) {
      bound = pageCount;
      writes.appendPiece(partition, Root.idle(key, bank, bound), false, work);
    }
    pages.forEach(
        (number, page) -> {
          Item piece = Root.page(key, bank, number, version, page);
          writes.appendPiece(partition, piece, false, work);
          terms.put(number, piece.version().writer());
          staged.set(number);
        });
    return room;
  }

  public boolean hasPages(int pageCount) {
    return isOpen && bound >= 0 && staged.nextClearBit(0) >= pageCount;
  }

  /** The entries that swap the banks. The pages must be durable. */
  List<Item> swap(Version version, int pageCount, int length) {
    long sum = 0;
    for (int number = 0; number < pageCount; number++) {
      sum += terms.getOrDefault(number, 0L);
    }
    // The sweep of a bank in use expects no gaps.
    List<Integer> beyond =
        new ArrayList<>(staged.stream().filter(n -> n >= pageCount).boxed().toList());
    beyond.forEach(number -> writes.pageSweep.remove(partition, key, bank | number));
    Root old = writes.paged.rootOf(partition, key, View.ACCEPTED);
    var root = new Root(Root.hashOf(version), bank, pageCount, length, sum);
    int oldPages =
        old == null
            ? 0
            : Math.max(old.pageCount(), writes.pageSweep.endOfPages(partition, key, old));
    return List.of(Root.idle(key, root.otherBank(), oldPages), root.toItem(key));
  }

  @Override
  public void close() {
    if (isOpen) {
      isOpen = false;
      writes.pageSweep.onClosed(this);
    }
  }
}
