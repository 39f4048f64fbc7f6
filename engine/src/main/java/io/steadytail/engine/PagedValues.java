package io.steadytail.engine;

import io.steadytail.core.Invariant;
import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.Patch;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Change;
import io.steadytail.engine.index.Entries;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.index.Root;
import io.steadytail.engine.log.StoredValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The values that a {@link Store} keeps in pages, so that a change logs only those that it touches.
 * The key's own entry holds the value's <i>head</i>. The pages and their {@link Root} lie in a
 * hidden partition that no listing shows, so to peers the value is one item like any other.
 *
 * <p>Invariant: a head comes with all the pages of its version, since each {@link Patch} is one
 * batch, and is taken only on top of its base.
 */
public final class PagedValues {
  /** Which state of a value is meant. */
  public enum View {
    /** The one that {@link Store#get} shows. */
    DURABLE,
    /** That of {@link Store#newestAccepted}. */
    ACCEPTED
  }

  /** A value's entry, and how its pages lie. */
  public record Layout(Entry entry, Root root) {
    public int pageCount() {
      return root.pageCount();
    }

    /** Unlike the entry's, it has no limit. */
    public int length() {
      return root.length();
    }

    public BitSet allPages() {
      var all = new BitSet(pageCount());
      all.set(0, pageCount());
      return all;
    }
  }

  private final Parts parts;
  private final Index index;
  private final Entries entries;
  private final PendingPuts pending;
  private final BiFunction<Integer, byte[], @Nullable Staging> stager;

  /** {@code stager} opens a {@link Staging}, if it can. */
  PagedValues(
      Parts parts, PendingPuts pending, BiFunction<Integer, byte[], @Nullable Staging> stager) {
    this.stager = stager;
    this.parts = parts;
    this.pending = pending;
    index = parts.index;
    entries = index.entries;
  }

  /** Null unless the key holds a value in pages. */
  public @Nullable Layout layout(int partition, byte[] key, View view) {
    Root root = rootOf(partition, key, view);
    Entry head = root == null ? null : headOf(partition, key, view);
    if (root == null || head == null || !head.type().isPaged()) {
      return null;
    }
    int shown = Math.min(root.length(), Limits.MAX_VALUE_BYTES);
    return new Layout(
        new Entry(key, head.version(), head.expiresAtMillis(), shown, head.type()), root);
  }

  /** Null while the key's idle bank is in use, or has yet to be emptied. */
  public @Nullable Staging stage(int partition, byte[] key) {
    return stager.apply(partition, key);
  }

  /** Null if the key is not in pages, or the earlier parts were of another history or bank. */
  public @Nullable NextPart nextPart(int partition, NextPart.Ask ask, int bytes) {
    Layout layout = layout(partition, ask.key(), View.DURABLE);
    boolean goesOn =
        layout != null
            && (ask.after().equals(Position.START)
                || (ask.bank() == layout.root.bank()
                    && parts.catalog.hasReached(ask.after(), parts.memtable.sequence())));
    return layout != null && goesOn
        ? new NextPart(parts, this, partition, layout, ask, bytes)
        : null;
  }

  /**
   * Reads the head and some pages of the value that {@link #layout} shows now, even if it changes
   * meanwhile.
   *
   * @param done gets null as for {@link Store#readValue}. It may run within this call
   */
  public void read(
      int partition,
      Layout layout,
      View view,
      BitSet numbers,
      Work work,
      long deadlineNanos,
      Consumer<@Nullable Patch> done) {
    var reading = new Reading(layout, view, work, deadlineNanos, done);
    byte[] key = layout.entry().key();
    reading.fetch(partition, key, Root.NUMBER);
    numbers.stream()
        .forEach(
            number ->
                reading.fetch(
                    Records.pagesOf(partition), layout.root.keyOfPage(key, number), number));
    reading.tick();
  }

  /** Whether {@link #read} would need no disk for these pages of the durable value. */
  public boolean isCached(int partition, Layout layout, BitSet numbers) {
    byte[] key = layout.entry().key();
    boolean cached = needsNoDisk(index.find(partition, key));
    for (int i = numbers.nextSetBit(0); cached && i >= 0; i = numbers.nextSetBit(i + 1)) {
      cached = needsNoDisk(index.find(Records.pagesOf(partition), layout.root.keyOfPage(key, i)));
    }
    return cached;
  }

  boolean needsNoDisk(int piece) {
    return index.cached.holds(piece) || isKnownEmpty(piece);
  }

  /** A value that has shrunk keeps many empty pages, and the index has their lengths. */
  private boolean isKnownEmpty(int piece) {
    return entries.valueBytes(piece) == 0 && !entries.isDamaged(piece);
  }

  void readWhole(
      int partition, byte[] key, Work work, long deadlineNanos, Consumer<byte @Nullable []> done) {
    Layout layout = Objects.requireNonNull(layout(partition, key, View.DURABLE));
    Consumer<@Nullable Patch> encode = whole -> done.accept(whole == null ? null : whole.encode());
    read(partition, layout, View.DURABLE, layout.allPages(), work, deadlineNanos, encode);
  }

  /** Whether the item is a patch of a version that is not here, so that only a copy can help. */
  public boolean lacksBaseOf(int partition, Item item) {
    if (!item.type().isPaged()) {
      return false;
    }
    byte[] patch = Objects.requireNonNull(item.value());
    Version base = Patch.baseOf(patch);
    Entry head = headOf(partition, item.key(), View.ACCEPTED);
    if (base.equals(Version.ABSENT) || (head != null && head.version().isAtLeast(item.version()))) {
      return false;
    }
    Root root = rootOf(partition, item.key(), View.ACCEPTED);
    if (head == null || root == null || !root.isOf(base)) {
      return true;
    } else if (root.sum() != Patch.baseSumOf(patch)) {
      return true; // After a loss, a version may have been given to two values.
    }
    // While patches kept coming, each peer's copy would be too old to heal a damaged page.
    return head.version().equals(base)
        ? !head.type().isPaged() || isDamaged(partition, item.key())
        : !head.version().equals(base.expired()) || !addsUp(partition, item.key(), root);
  }

  /** Whether the index needs new entries for it, beside its key's own. */
  boolean addsPages(int partition, Item item) {
    if (!item.type().isPaged()) {
      return false;
    }
    Root root = rootOf(partition, item.key(), View.ACCEPTED);
    return root == null
        || root.pageCount() < Patch.pageCountOf(Objects.requireNonNull(item.value()));
  }

  /** Whether a patch would turn the accepted pages into ones with this sum. */
  public boolean leadsTo(long sum, int partition, Item item, Patch patch) {
    Root root = rootOf(partition, item.key(), View.ACCEPTED);
    return root != null
        && bringsEachNewPage(patch, root.pageCount())
        && Root.decode(piecesOf(partition, item, patch).getLast().version()).sum() == sum;
  }

  private static boolean bringsEachNewPage(Patch patch, int oldCount) {
    return patch.pages().tailMap(oldCount).size() == Math.max(0, patch.pageCount() - oldCount);
  }

  /** The entries that a patch makes in the hidden partition, with the root last. */
  List<Item> piecesOf(int partition, Item item, Patch patch) {
    byte[] key = item.key();
    Root present = rootOf(partition, key, View.ACCEPTED);
    Root idle = present == null ? idleOf(partition, key, View.ACCEPTED) : null;
    int bank = present != null ? present.bank() : idle == null ? 0 : idle.otherBank();
    Root old = patch.isWhole() ? null : present;
    int oldCount = old == null ? 0 : old.pageCount();
    Invariant.check(bringsEachNewPage(patch, oldCount), "a patch brings each page that is new");
    long sum = old == null ? 0 : old.sum();
    for (int number = patch.pageCount(); number < oldCount; number++) {
      sum -= termOf(partition, key, bank, number);
    }
    List<Item> pieces = new ArrayList<>(patch.pages().size() + 1);
    for (var page : patch.pages().entrySet()) {
      int number = page.getKey();
      sum -= number < oldCount ? termOf(partition, key, bank, number) : 0;
      pieces.add(Root.page(key, bank, number, item.version(), page.getValue()));
      sum += pieces.getLast().version().writer();
    }
    var root = new Root(Root.hashOf(item.version()), bank, patch.pageCount(), patch.length(), sum);
    pieces.add(root.toItem(key));
    return pieces;
  }

  /** Whether the durable head needs the pages, or its tombstone may (P3). */
  boolean isUsed(int partition, byte[] key, Root root) {
    int ref = index.find(partition, key);
    Entry head = ref == Index.NONE ? null : entries.storedEntry(ref, key);
    return head != null
        && root.isOf(head.version())
        && (head.type().isPaged() || head.version().isExpiry());
  }

  /** Whether each page that the root counts is the one that it was written with. */
  boolean addsUp(int partition, byte[] key, Root root) {
    long sum = 0;
    for (int number = 0; number < root.pageCount(); number++) {
      sum += termOf(partition, key, root.bank(), number);
    }
    return sum == root.sum();
  }

  /** Whether the durable entry of the head or of a page passes a test. */
  boolean anyPiece(int partition, byte[] key, IntPredicate test) {
    int head = index.find(partition, key);
    Root root = rootOf(partition, key, View.DURABLE);
    boolean found = head != Index.NONE && test.test(head);
    for (int number = 0; !found && root != null && number < root.pageCount(); number++) {
      int ref = index.find(Records.pagesOf(partition), root.keyOfPage(key, number));
      found = ref != Index.NONE && test.test(ref);
    }
    return found;
  }

  /** A value is as damaged as its worst page, and a new head must not hide that. */
  void markIfDamaged(int partition, byte[] key) {
    int head =
        index.damagedValues(Records.pagesOf(partition)) == 0
            ? Index.NONE
            : index.find(partition, key);
    if (head != Index.NONE
        && entries.type(head).isPaged()
        && anyPiece(partition, key, entries::isDamaged)) {
      index.markDamaged(partition, head);
    }
  }

  @Nullable Root rootOf(int partition, byte[] key, View view) {
    Entry entry = headOf(Records.pagesOf(partition), Root.keyOf(key, Root.NUMBER), view);
    return entry == null ? null : Root.decode(entry.version());
  }

  /** The bounds of the key's idle bank, if that may hold any pages. */
  @Nullable Root idleOf(int partition, byte[] key, View view) {
    Entry entry = headOf(Records.pagesOf(partition), Root.keyOf(key, Root.IDLE), view);
    return entry == null ? null : Root.decode(entry.version());
  }

  /** Whether the value is known to be damaged, and no new head is on its way. */
  public boolean isDamaged(int partition, byte[] key) {
    int ref = index.damagedValues(partition) == 0 ? Index.NONE : index.find(partition, key);
    return ref != Index.NONE
        && entries.isDamaged(ref)
        && pending.get(partition, KeyOrder.hash(key), key) == null;
  }

  private long termOf(int partition, byte[] key, int bank, int number) {
    int place = Records.pagesOf(partition);
    byte[] pageKey = Root.keyOf(key, bank | number);
    long hash = KeyOrder.hash(pageKey);
    Change.Put put = pending.get(place, hash, pageKey);
    if (put != null) {
      return put.item().version().writer();
    }
    int ref = index.find(place, pageKey, hash);
    return ref == Index.NONE ? 0 : entries.version(ref).writer();
  }

  private @Nullable Entry headOf(int place, byte[] key, View view) {
    long hash = KeyOrder.hash(key);
    Change.Put put = view == View.ACCEPTED ? pending.get(place, hash, key) : null;
    if (put != null) {
      Item item = put.item();
      int bytes = item.value() == null ? Entry.TOMBSTONE : item.value().length;
      return new Entry(key, item.version(), item.expiresAtMillis(), bytes, item.type());
    }
    int ref = index.find(place, key, hash);
    return ref == Index.NONE ? null : entries.storedEntry(ref, key);
  }

  /** Every piece is looked up before any wait, so they are all of one version. */
  private final class Reading {
    private final Layout layout;
    private final View view;
    private final Work work;
    private final long deadlineNanos;
    private final Consumer<@Nullable Patch> done;
    private final SortedMap<Integer, byte[]> pieces = new TreeMap<>();
    private int awaited = 1;
    private boolean failed;

    Reading(
        Layout layout, View view, Work work, long deadlineNanos, Consumer<@Nullable Patch> done) {
      this.layout = layout;
      this.view = view;
      this.work = work;
      this.deadlineNanos = deadlineNanos;
      this.done = done;
    }

    void fetch(int place, byte[] key, int number) {
      awaited++;
      long hash = KeyOrder.hash(key);
      Change.Put put = view == View.ACCEPTED ? pending.get(place, hash, key) : null;
      if (put != null) {
        take(number, put.item().value());
        return;
      }
      int ref = index.find(place, key, hash);
      Invariant.check(ref != Index.NONE, "a head comes with all its pages");
      byte[] cached = index.cached.get(ref, work == Work.FOREGROUND);
      if (cached != null) {
        parts.device.counters.cacheHits++;
        take(number, cached);
      } else if (isKnownEmpty(ref)) {
        take(number, new byte[0]);
      } else {
        StoredValue stored = StoredValue.of(place, entries, ref);
        parts.reads.read(stored, work, deadlineNanos, value -> take(number, value));
      }
    }

    private void take(int number, byte @Nullable [] value) {
      if (value == null) {
        failed = true;
      } else {
        pieces.put(number, value);
      }
      tick();
    }

    void tick() {
      if (--awaited == 0) {
        done.accept(failed ? null : patch());
      }
    }

    private Patch patch() {
      byte[] head = Objects.requireNonNull(pieces.remove(Root.NUMBER));
      Entry entry = layout.entry();
      Version base = pieces.size() == layout.pageCount() ? Version.ABSENT : entry.version();
      return new Patch(
          base,
          layout.root.sum(),
          layout.pageCount(),
          layout.length(),
          head,
          pieces,
          Patch.NO_NOTES);
    }
  }
}
