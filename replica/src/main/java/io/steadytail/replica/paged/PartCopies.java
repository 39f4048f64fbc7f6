package io.steadytail.replica.paged;

import io.steadytail.core.Item;
import io.steadytail.core.Patch;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.NextPart;
import io.steadytail.engine.PagedValues;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches items from a peer. For a large collection the peer sends only a <i>stub</i>, which is a
 * patch without pages. This makes a {@link PartCopy} of each, so that its caller need not know.
 */
public final class PartCopies {
  /** The way to one peer. */
  public interface Source {
    void call(Body body, Consumer<@Nullable Exchange> answered);
  }

  /**
   * @param mayTake is asked of the version that a copy has reached, which may be past the stub's
   */
  record Errand(Source source, Work work, Predicate<Item> mayTake) {}

  private final Partition partition;

  /** By key, those who wait for the copy that is under way. */
  private final Map<ByteBuffer, List<Runnable>> underWay = new HashMap<>(0);

  public PartCopies(Partition partition) {
    this.partition = partition;
  }

  /**
   * @param answered finds the stubs of the versions that are now stored, which change nothing when
   *     they are put. The others are left out, as values that the peer could not read are
   */
  public void fetch(
      Source source,
      Body.Fetch fetch,
      Predicate<Item> mayTake,
      Consumer<@Nullable Exchange> answered) {
    var errand = new Errand(source, fetch.work(), mayTake);
    source.call(
        fetch,
        answer -> {
          if (answer != null && answer.body() instanceof Body.Items found) {
            List<Item> stubs = found.items().stream().filter(PartCopies::isStub).toList();
            copyFrom(0, stubs, errand, () -> answered.accept(withoutFailures(answer, found)));
          } else {
            answered.accept(answer);
          }
        });
  }

  /** What {@link #readPart} would cost now. */
  public static Cost costOfPart(ShardContext shard, int partition, NextPart.Ask ask) {
    NextPart next = nextPart(shard, partition, ask);
    return next == null ? Cost.CPU_ONLY : next.cost();
  }

  /** For whoever copies from this replica. */
  public static void readPart(
      ShardContext shard,
      int partition,
      NextPart.Ask ask,
      Work work,
      Consumer<NextPart.@Nullable Part> done) {
    NextPart next = nextPart(shard, partition, ask);
    if (next == null) {
      done.accept(null);
    } else {
      next.read(work, shard.now() + 10 * shard.settings().retryInterval().toNanos(), done);
    }
  }

  private static @Nullable NextPart nextPart(ShardContext shard, int partition, NextPart.Ask ask) {
    return shard.store().paged().nextPart(partition, ask, shard.settings().paging().partBytes());
  }

  private void copyFrom(int next, List<Item> stubs, Errand errand, Runnable done) {
    if (next == stubs.size()) {
      done.run();
      return;
    }
    Item stub = stubs.get(next);
    ByteBuffer key = ByteBuffer.wrap(stub.key());
    List<Runnable> waiters = underWay.get(key);
    if (isStored(stub)) {
      copyFrom(next + 1, stubs, errand, done);
    } else if (waiters != null) {
      waiters.add(() -> copyFrom(next, stubs, errand, done));
    } else {
      underWay.put(key, new ArrayList<>(List.of(() -> copyFrom(next + 1, stubs, errand, done))));
      Runnable ended =
          () ->
              Objects.requireNonNull(underWay.remove(key)).forEach(partition.shard.loop()::execute);
      new PartCopy(partition, errand, stub, ended).start();
    }
  }

  private Exchange withoutFailures(Exchange answer, Body.Items found) {
    List<Item> items =
        found.items().stream().filter(item -> !isStub(item) || isStored(item)).toList();
    var body = new Body.Items(items, found.complete() && items.size() == found.items().size());
    return new Exchange(answer.from(), answer.partition(), answer.call(), answer.standing(), body);
  }

  private static boolean isStub(Item item) {
    return item.type().isPaged()
        && !Patch.baseOf(Objects.requireNonNull(item.value())).equals(Version.ABSENT);
  }

  private boolean isStored(Item stub) {
    Version own = partition.shard.store().newestAccepted(partition.id, stub.key());
    PagedValues values = partition.shard.store().paged();
    return own.isAtLeast(stub.version())
        && !(own.equals(stub.version()) && values.isDamaged(partition.id, stub.key()));
  }
}
