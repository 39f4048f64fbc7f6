package io.steadytail.redis.route;

import io.steadytail.client.Expiry;
import io.steadytail.client.Operations;
import io.steadytail.core.Loop;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One loop's operations, each coordinated on the loop that its key's shard is dealt to.
 *
 * <p>A loop then talks to one shard of each node instead of all of them, in batches that are so
 * many times larger, and in a node its own replica needs no socket. Any loop can coordinate any
 * key, so this choice affects only cost. A loop that has too much on its way keeps an operation.
 */
public final class KeyRouter implements Operations {
  private static final int MAX_AWAY = 8192;

  /** For values on their way back, which no connection has found room for yet. */
  private static final int MAX_RETURNING_BYTES = 8 << 20;

  /** {@link #MAX_AWAY} bounds these, which spares the loops a counter that they all write. */
  private static final int MAX_UNCOUNTED_BYTES = 2 << 10;

  private final Lane home;
  private final ToIntFunction<byte[]> laneOf;
  private final List<@Nullable Neighbour> byIndex = new ArrayList<>();
  private final AtomicLong returningBytes = new AtomicLong();
  private int away;

  /** A loop, with the coordinator that belongs to it. */
  public record Lane(Loop loop, Operations coordinator) {}

  private record Neighbour(Operations coordinator, Mailbox there, Mailbox back) {}

  /** A node's router for the shard at {@code index}, which follows {@code maps}. */
  public static KeyRouter ofShard(List<Lane> shards, int index, MapSource maps) {
    return new KeyRouter(
        shards,
        index,
        key -> {
          ClusterMap map = maps.current();
          return map == null ? index : map.partitionOf(key) % shards.size();
        });
  }

  /** The operations of the lane at {@code index}. */
  public KeyRouter(List<Lane> lanes, int index, ToIntFunction<byte[]> laneOf) {
    this.laneOf = laneOf;
    home = lanes.get(index);
    for (Lane lane : lanes) {
      byIndex.add(
          byIndex.size() == index
              ? null
              : new Neighbour(
                  lane.coordinator,
                  new Mailbox(home.loop, lane.loop),
                  new Mailbox(lane.loop, home.loop)));
    }
  }

  @Override
  public void read(
      byte[] key, boolean withValue, long deadlineNanos, Outcome<@Nullable Found> outcome) {
    Neighbour owner = ownerOf(key);
    if (owner == null) {
      home.coordinator.read(key, withValue, deadlineNanos, outcome);
    } else {
      new ReadTrip<@Nullable Found>(owner, withValue, outcome) {
        @Override
        void ask(Operations coordinator, Outcome<@Nullable Found> heard) {
          coordinator.read(key, withValue, deadlineNanos, heard);
        }

        @Override
        @Nullable Found foundIn(@Nullable Found found) {
          return found;
        }
      }.leave();
    }
  }

  @Override
  public void query(
      byte[] key, List<Command> commands, long deadlineNanos, Outcome<@Nullable Found> outcome) {
    Neighbour owner = ownerOf(key);
    if (owner == null) {
      home.coordinator.query(key, commands, deadlineNanos, outcome);
    } else {
      new ReadTrip<@Nullable Found>(owner, true, outcome) {
        @Override
        void ask(Operations coordinator, Outcome<@Nullable Found> heard) {
          coordinator.query(key, commands, deadlineNanos, heard);
        }

        @Override
        @Nullable Found foundIn(@Nullable Found found) {
          return found;
        }
      }.leave();
    }
  }

  @Override
  public void watch(byte[] key, boolean withValue, long deadlineNanos, Outcome<Watched> outcome) {
    Neighbour owner = ownerOf(key);
    if (owner == null) {
      home.coordinator.watch(key, withValue, deadlineNanos, outcome);
    } else {
      new ReadTrip<>(owner, withValue, outcome) {
        @Override
        void ask(Operations coordinator, Outcome<Watched> heard) {
          coordinator.watch(key, withValue, deadlineNanos, heard);
        }

        @Override
        @Nullable Found foundIn(Watched watched) {
          return watched.found();
        }
      }.leave();
    }
  }

  @Override
  public void readWithTime(byte[] key, long deadlineNanos, Outcome<Timed> outcome) {
    Neighbour owner = ownerOf(key);
    if (owner == null) {
      home.coordinator.readWithTime(key, deadlineNanos, outcome);
    } else {
      new ReadTrip<>(owner, true, outcome) {
        @Override
        void ask(Operations coordinator, Outcome<Timed> heard) {
          coordinator.readWithTime(key, deadlineNanos, heard);
        }

        @Override
        @Nullable Found foundIn(Timed timed) {
          return timed.found();
        }
      }.leave();
    }
  }

  @Override
  public void put(
      byte[] key, byte[] value, Expiry expiry, long deadlineNanos, Outcome<Boolean> outcome) {
    Neighbour owner = ownerOf(key);
    if (owner == null) {
      home.coordinator.put(key, value, expiry, deadlineNanos, outcome);
    } else {
      new Trip<>(owner, outcome) {
        @Override
        void start() {
          owner.coordinator.put(key, value, expiry, deadlineNanos, this);
        }
      }.leave();
    }
  }

  @Override
  public void delete(byte[] key, long deadlineNanos, Outcome<Boolean> outcome) {
    Neighbour owner = ownerOf(key);
    if (owner == null) {
      home.coordinator.delete(key, deadlineNanos, outcome);
    } else {
      new Trip<>(owner, outcome) {
        @Override
        void start() {
          owner.coordinator.delete(key, deadlineNanos, this);
        }
      }.leave();
    }
  }

  @Override
  public void change(
      byte[] key, List<Command> commands, long deadlineNanos, Outcome<List<Answer>> outcome) {
    Neighbour owner = ownerOf(key);
    if (owner == null) {
      home.coordinator.change(key, commands, deadlineNanos, outcome);
    } else {
      new Trip<>(owner, outcome) {
        @Override
        void start() {
          owner.coordinator.change(key, commands, deadlineNanos, this);
        }
      }.leave();
    }
  }

  @Override
  public void scan(
      long cursor, int count, boolean toDelete, long deadlineNanos, Outcome<ScanPage> outcome) {
    home.coordinator.scan(cursor, count, toDelete, deadlineNanos, outcome);
  }

  @Override
  public boolean seemsDown(int nodeId) {
    return home.coordinator.seemsDown(nodeId);
  }

  @Override
  public Optional<Boolean> probe(int nodeId) {
    return home.coordinator.probe(nodeId);
  }

  /** Null if the operation stays here. */
  private @Nullable Neighbour ownerOf(byte[] key) {
    return away >= MAX_AWAY ? null : byIndex.get(laneOf.applyAsInt(key));
  }

  /**
   * An operation that runs twice: on the owner's loop to start, and at home to tell its outcome. It
   * is one object, since capturing lambdas are slow under the JVM's steady-code flags.
   */
  private abstract class Trip<T extends @Nullable Object> implements Runnable, Outcome<T> {
    final Neighbour owner;
    private final Outcome<T> caller;
    private final boolean holdsUpReads;
    private boolean ended;
    private @Nullable T result;
    private @Nullable Failure failure;
    private String reason = "";
    private @Nullable String account;

    Trip(Neighbour owner, Outcome<T> caller) {
      this.owner = owner;
      this.caller = caller;
      holdsUpReads = caller.holdsUpReads(); // The caller belongs to this loop.
    }

    abstract void start();

    final void leave() {
      away++;
      owner.there.post(this);
    }

    @Override
    @SuppressWarnings("NullAway") // The result is null only where T allows it.
    public final void run() {
      if (!ended) {
        start();
        return;
      }
      away--;
      if (account != null) {
        caller.waited(account);
      }
      if (failure == null) {
        deliver(result);
      } else {
        caller.failed(failure, reason);
      }
    }

    void deliver(T outcome) {
      caller.succeeded(outcome);
    }

    @Override
    public void succeeded(T outcome) {
      result = outcome;
      comeBack();
    }

    @Override
    public final void failed(Failure how, String why) {
      failure = how;
      reason = why;
      comeBack();
    }

    @Override
    public final void waited(String what) {
      account = what;
    }

    @Override
    public final boolean holdsUpReads() {
      return holdsUpReads;
    }

    @Override
    public final boolean isAwaited() {
      return caller.isAwaited();
    }

    final void comeBack() {
      ended = true;
      owner.back.post(this);
    }
  }

  /** One that may bring a value back. */
  private abstract class ReadTrip<T extends @Nullable Object> extends Trip<T> {
    private final boolean withValue;
    private final Outcome<T> reader;
    private int bytes;
    private boolean dropped;

    ReadTrip(Neighbour owner, boolean withValue, Outcome<T> outcome) {
      super(owner, outcome);
      this.withValue = withValue;
      reader = outcome;
    }

    abstract void ask(Operations coordinator, Outcome<T> outcome);

    abstract @Nullable Found foundIn(T result);

    @Override
    final void start() {
      ask(owner.coordinator, this);
    }

    @Override
    public final void succeeded(T result) {
      Found found = foundIn(result);
      int valueBytes = withValue && found != null ? found.valueBytes() : 0;
      if (valueBytes > MAX_UNCOUNTED_BYTES) {
        dropped = returningBytes.getAndAdd(valueBytes) >= MAX_RETURNING_BYTES;
        if (dropped) {
          returningBytes.addAndGet(-valueBytes);
          comeBack();
          return;
        }
        bytes = valueBytes;
      }
      super.succeeded(result);
    }

    @Override
    final void deliver(T result) {
      if (bytes > 0) {
        returningBytes.addAndGet(-bytes);
      }
      if (dropped) {
        // Read again at home, where a socket hands over values no faster than they are taken.
        ask(home.coordinator, reader);
      } else {
        reader.succeeded(result);
      }
    }
  }
}
