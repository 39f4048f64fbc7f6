package io.steadytail.replica.paged;

import io.steadytail.core.Item;
import io.steadytail.core.Patch;
import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.collection.Order;
import io.steadytail.protocol.collection.PagedRows;
import io.steadytail.protocol.collection.Paging;
import io.steadytail.replica.partition.Partition;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's cache of {@link Order}s, for the collections whose ranges were asked for lately. A
 * change only leaves its moves here, and the next command that needs the order makes them.
 *
 * <p>An order belongs to one version of its key, so a stale one is never used. It is not found.
 */
public final class Orders {
  /** Some two million members. */
  private static final long MOST_BYTES = 48 << 20;

  private static final int STATE_BYTES = 128;

  /** A copy that starts over may meet a version again with another value, after a loss. */
  private record Key(Partition partition, int attempt, ByteBuffer bytes) {
    Key(Partition partition, byte[] key) {
      this(partition, partition.attempt(), ByteBuffer.wrap(key));
    }
  }

  private final LinkedHashMap<Key, History> histories = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;

  /** Hears of each patch that an entry brings, before it is durable. */
  public void onPatch(Partition partition, Item item) {
    History history = histories.isEmpty() ? null : histories.get(new Key(partition, item.key()));
    if (history != null) {
      history.add(item);
    }
  }

  /** For a version that the store has or had just now. */
  PagedRows.Source sourceOf(Partition partition, byte[] key, Version version) {
    History history = histories.isEmpty() ? null : histories.get(new Key(partition, key));
    return history == null ? new State(null, version) : history.stateOf(version);
  }

  /** Makes a key's order, once for all who ask meanwhile. See {@link OrderScan}. */
  void make(Partition partition, byte[] key, Consumer<Boolean> done) {
    History history = histories.computeIfAbsent(new Key(partition, key), History::new);
    history.waiters.add(done);
    if (history.waiters.size() == 1) {
      Consumer<Boolean> tell =
          readable -> {
            List<Consumer<Boolean>> all = List.copyOf(history.waiters);
            history.waiters.clear();
            all.forEach(each -> partition.shard.loop().execute(() -> each.accept(readable)));
          };
      new OrderScan(partition, key, history, tell).readNext();
    }
  }

  /** The versions of one key that commands may still ask for, oldest first. */
  final class History {
    private final List<Consumer<Boolean>> waiters = new ArrayList<>(0);
    private final Key key;
    private final ArrayDeque<State> states = new ArrayDeque<>(4);
    private long orderBytes;
    private long unusedBytes;
    private long countedBytes;

    private History(Key key) {
      this.key = key;
    }

    State stateOf(Version version) {
      for (State state : states) {
        if (state.version.equals(version)) {
          return state;
        }
      }
      var state = new State(this, version);
      if (states.isEmpty() || version.isAtLeast(states.getLast().version)) {
        states.addLast(state);
      } else {
        states.addFirst(state);
      }
      dropTheOld();
      recount();
      return state;
    }

    void add(Item item) {
      byte[] patch = Objects.requireNonNull(item.value());
      State last = states.peekLast();
      if (last != null && last.version.isAtLeast(item.version())) {
        return;
      }
      var state = new State(this, item.version());
      byte[] moves = Paging.movesIn(patch);
      if (last != null && moves != null && last.version.equals(Patch.baseOf(patch))) {
        state.before = last;
        state.moves = moves;
      }
      states.addLast(state);
      unusedBytes += STATE_BYTES + state.moves.length;
      dropTheOld();
      recount();
    }

    @SuppressWarnings("ByteBufferBackingArray")
    private void dropTheOld() {
      Entry durable = key.partition.shard.store().get(key.partition.id, key.bytes.array());
      while (durable != null
          && states.size() > 1
          && !states.getFirst().version.isAtLeast(durable.version())) {
        states.removeFirst();
      }
    }

    void onUsed(Order order) {
      orderBytes = order.bytes();
      unusedBytes = 0;
      recount();
    }

    /** Moves that outweigh the order cost more to follow than it does to make it anew. */
    @SuppressWarnings("ReferenceEquality")
    private void recount() {
      if (histories.get(key) != this) {
        return;
      }
      long now = STATE_BYTES + key.bytes.capacity() + orderBytes + unusedBytes;
      bytes += now - countedBytes;
      countedBytes = now;
      if (unusedBytes > 4 * orderBytes && waiters.isEmpty()) {
        evict();
      }
      // One that is being made would never be done if it lost its moves.
      for (var oldest = histories.values().iterator(); bytes > MOST_BYTES && oldest.hasNext(); ) {
        History other = oldest.next();
        if (other != this && other.waiters.isEmpty()) {
          oldest.remove();
          bytes -= other.countedBytes;
        }
      }
    }

    private void evict() {
      histories.remove(key);
      bytes -= countedBytes;
    }
  }

  /** One version's order, or the moves that lead to it from the version before. */
  static final class State implements PagedRows.Source {
    private final @Nullable History history;
    private final Version version;
    private @Nullable Order order;
    private @Nullable State before;
    private byte[] moves = Patch.NO_NOTES;

    private State(@Nullable History history, Version version) {
      this.history = history;
      this.version = version;
    }

    @Override
    public @Nullable Order order() {
      List<byte[]> since = new ArrayList<>();
      State from = this;
      for (; from.order == null && from.before != null; from = from.before) {
        since.add(from.moves);
      }
      if (from.order != null && !since.isEmpty()) {
        keep(from.order.after(since.reversed()));
      }
      return order;
    }

    /** Null unless each change since that state has told its moves. */
    @SuppressWarnings("ReferenceEquality")
    @Nullable List<byte[]> movesSince(State earlier) {
      List<byte[]> since = new ArrayList<>();
      State from = this;
      for (; from != earlier && from.before != null; from = from.before) {
        since.add(from.moves);
      }
      return from == earlier ? since.reversed() : null;
    }

    @Override
    public void keep(Order made) {
      order = made;
      before = null;
      if (history != null) {
        history.onUsed(made);
      }
    }
  }
}
