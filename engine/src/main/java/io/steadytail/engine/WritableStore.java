package io.steadytail.engine;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Work;

/** A {@link Store} with its way in for items, so that an owner can keep that to one class. */
public interface WritableStore extends Store {
  /** Stores an item unless one as new is accepted. An equal version replaces a damaged value. */
  Put put(int partition, Item item, Work work);

  /** The same for a key whose reads go to another replica, so it has less claim to the cache. */
  Put putStandby(int partition, Item item, Work work);
}
