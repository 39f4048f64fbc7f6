package io.steadytail.sim.model.chain;

/**
 * P2 to P4: in some runs every value that an entry makes is kept in pages. An entry then brings
 * only a patch of such a value, and a copy brings all of it.
 */
final class Patches {
  private final Model model;

  Patches(Model model) {
    this.model = model;
  }

  private boolean isPaged(Item item) {
    return model.dice.patches && item.value() != 0 && item.version().step() > 0;
  }

  /** Call it for each item that is stored. */
  void note(Contents contents, int key) {
    if (isPaged(contents.items[key])) {
      contents.pages[key] = contents.items[key].version();
    }
  }

  /** Whether the entry may be stored here. If not, only a pull can pass its position. */
  boolean fit(Entry entry, Contents contents) {
    for (int key : Keys.in(entry.keys)) {
      if (lacksBase(entry, contents, key) && model.flaw != Flaw.PATCH_ANY_BASE) {
        return false;
      }
    }
    return true;
  }

  /** What the key holds once the entry is stored. */
  Item patched(Entry entry, Contents contents, int key) {
    return lacksBase(entry, contents, key) ? garbled(entry.items[key]) : entry.items[key];
  }

  /** What is left of an item that has lost a page. */
  Item damaged(Item item) {
    return isPaged(item) && model.flaw == Flaw.KEEP_INCOMPLETE ? garbled(item) : Item.ABSENT;
  }

  private boolean lacksBase(Entry entry, Contents contents, int key) {
    Item base = entry.bases[key];
    Item held = contents.items[key];
    if (!isPaged(base) || !isPaged(entry.items[key]) || !entry.items[key].exceeds(held)) {
      return false;
    }
    boolean outlivesExpiry =
        held.equals(base.expired())
            && base.version().equals(contents.pages[key])
            && model.flaw != Flaw.EXPIRY_DROPS_PAGES;
    return !held.version().equals(base.version()) && !outlivesExpiry;
  }

  private static Item garbled(Item item) {
    return new Item(item.version(), Keys.mix(item.value()) | 1, item.mortal(), 0);
  }
}
