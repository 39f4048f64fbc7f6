package io.steadytail.engine;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Work;

/** A {@link Store} with its way in for items, so that an owner can keep that to one class. */
public interface WritableStore extends Store {
  /** Stores an item unless one as new is accepted. An equal version replaces a damaged value. */
  Put put(int partition, Item item, Work work);

  /** The same for a key whose reads go to another replica, so it has less claim to the cache. */
  Put putStandby(int partition, Item item, Work work);

  /**
   * Makes the staged pages the key's value, as {@link #put} would, and closes the staging.
   *
   * @param item the copy's last part. All the pages must be durable
   */
  Put putStaged(Item item, Staging staging, Work work);

  /**
   * Stores a group in one batch, or nothing of it. An item is left out if one as new is accepted.
   *
   * @param admitted whether {@link #roomFor} has accepted its items. They may then use the room
   *     that is kept for copies and for ending what was begun, and never find the store busy
   */
  Put putTogether(Group group, boolean admitted);
}
