package io.steadytail.redis.pipeline;

import io.netty.util.collection.IntObjectHashMap;
import io.steadytail.protocol.map.Slots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a command wait for earlier ones in the same hash slot, if either of them writes.
 *
 * <p>The slot, not the key, is the unit because that is the order which Redis Cluster's users can
 * count on: keys that share a {@code {tag}} change in the order in which they were sent.
 */
final class SlotOrder {
  /** A table never shrinks, and an idle connection's memory is not counted. */
  private static final int MOST_SLOTS_KEPT = 128;

  private IntObjectHashMap<Unfinished> bySlot = new IntObjectHashMap<>();
  private boolean outgrown;

  /** Reads since the last moment with a write unfinished. Most connections never list them. */
  private final ArrayDeque<Call> unlisted = new ArrayDeque<>();

  private int writers;

  /** A slot's last writer, and the readers since. Earlier commands all precede that writer. */
  private static final class Unfinished {
    @Nullable Call writer;

    /** The write that has taken along every call since. */
    @Nullable Call leader;

    final List<Call> readers = new ArrayList<>(1);
  }

  boolean hasWriters() {
    return writers > 0;
  }

  /** Returns whether the call may start now. */
  boolean enter(Call call) {
    if (call.writes) {
      writers++;
      for (Call read = unlisted.poll(); read != null; read = unlisted.poll()) {
        if (read.reply == null) {
          list(read);
        }
      }
    }
    if (writers == 0) {
      unlisted.add(call);
    } else {
      list(call);
    }
    return call.blockers == 0;
  }

  private void list(Call call) {
    call.slots = new int[call.keys.length];
    for (int i = 0; i < call.keys.length; i++) {
      int slot = Slots.of(call.keys[i]);
      call.slots[i] = slot;
      Unfinished earlier = bySlot.get(slot);
      if (earlier == null) {
        earlier = new Unfinished();
        bySlot.put(slot, earlier);
        outgrown |= bySlot.size() > MOST_SLOTS_KEPT;
      }
      Call leader = earlier.leader;
      if (leader == null || leader.hadTurn || !leader.takeAlong(call)) {
        earlier.leader = call.writes ? call : null;
      }
      follow(earlier.writer, call);
      if (call.writes) {
        earlier.readers.forEach(reader -> follow(reader, call));
        earlier.readers.clear();
        earlier.writer = call;
      } else if (earlier.readers.isEmpty() || earlier.readers.getLast() != call) {
        earlier.readers.add(call);
      }
    }
  }

  /** The call has its reply. */
  void leave(Call call, Consumer<Call> unblocked) {
    writers -= call.writes ? 1 : 0;
    while (!unlisted.isEmpty() && unlisted.element().reply != null) {
      unlisted.remove();
    }
    for (int slot : call.slots) {
      Unfinished others = bySlot.get(slot);
      if (others != null) {
        if (others.writer == call) {
          others.writer = null;
        }
        others.readers.remove(call);
        if (others.writer == null && others.readers.isEmpty()) {
          bySlot.remove(slot);
        }
      }
    }
    if (outgrown && bySlot.isEmpty()) {
      bySlot = new IntObjectHashMap<>();
      outgrown = false;
    }
    if (call.followers != null) {
      for (Call follower : call.followers) {
        if (--follower.blockers == 0) {
          unblocked.accept(follower);
        }
      }
    }
  }

  private static void follow(@Nullable Call earlier, Call call) {
    if (earlier == null || earlier == call) {
      return;
    }
    if (earlier.followers == null) {
      earlier.followers = new ArrayList<>(2);
    } else if (earlier.followers.getLast() == call) {
      return;
    }
    earlier.followers.add(call);
    call.blockers++;
  }
}
