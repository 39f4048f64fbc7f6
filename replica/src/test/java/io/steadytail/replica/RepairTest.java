package io.steadytail.replica;

import static io.steadytail.replica.Rig.item;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.KeyOrder;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.testkit.CraftedKeys;
import io.steadytail.testkit.Weather;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest {
  private static final int PARTITIONS = 128;

  private static final Rig.Parts RESCANNING =
      new Rig.Parts() {
        @Override
        public Duration rescanInterval() {
          return Duration.ofMinutes(2);
        }
      };

  private final Rig rig = new Rig(PARTITIONS);
  private int listings;
  private int listedKeys;

  @Test
  void anIdleShardSkipsMostListings() {
    rig.idle();
    countListings();
    rig.world.runFor(Rig.FAST.repairInterval().multipliedBy(30));

    int withNoneSkipped = 30 * PARTITIONS * 3 * 2;
    assertThat(listings).isBetween(1, withNoneSkipped / 3);
  }

  @Test
  void soDoesABusyOneWhoseWritesReachEveryReplica() {
    rig.idle();
    countListings();
    writeEverywhereFor(30);
    int withNoneSkipped = 30 * PARTITIONS * 3 * 2;
    assertThat(listings).isBetween(withNoneSkipped / 8, withNoneSkipped / 3);
  }

  @Test
  void anOverwriteThatABusyShardMissedIsPulledInTheNextRound() {
    rig.idle();
    for (int i = 1; i <= 10; i++) {
      rig.a.write(item("key", i, "v" + i));
      rig.b.write(item("key", i, "v" + i));
      writeEverywhereFor(2.2);
      assertThat(rig.c.value("key")).isEqualTo("v" + i);
    }
  }

  @Test
  void aFailedWriteIsNotHeldUpByThePartitionsThatWaitForRoutineRepair() {
    Rig wide = new Rig(512);
    wide.idle();
    wide.network.setWeather(Weather.CALM.withDelay(10_000_000, 10_000_000));
    wide.world.runFor(Duration.ofMillis(500));

    for (int i = 0; i < 4; i++) {
      Item failed = Rig.item("failed" + i, 5, "v");
      wide.a.ask(new Request.Reserve(1, failed.key(), failed.version(), 100_000));
      assertThat(reservedOn(wide.a, failed)).isEqualTo(failed.version());
      long startNanos = wide.world.nowNanos();
      while (!reservedOn(wide.a, failed).equals(Version.ABSENT)) {
        // Each write moves the shard's head, so that no partition may skip its round.
        wide.b.write(Rig.item("busy", wide.world.nowNanos(), "v"));
        assertThat(Duration.ofNanos(wide.world.nowNanos() - startNanos))
            .as("a pass over all partitions takes 2.5 s")
            .isLessThan(Duration.ofSeconds(1));
      }
    }
  }

  @Test
  void ofManyWritesOnlyThoseBesideAMissedOneAreListed() {
    Rig single = new Rig();
    single.idle();
    countListedKeys(single);
    for (int i = 0; i < 500; i++) {
      Item item = item("key" + i, 1, "v");
      for (Rig.Host host :
          i == 250 ? List.of(single.a, single.b) : List.of(single.a, single.b, single.c)) {
        host.store.put(0, item, Work.FOREGROUND);
      }
      single.world.runFor(Rig.FAST.repairInterval().dividedBy(10));
    }
    single.idle();

    assertThat(single.c.value("key250")).isEqualTo("v");
    assertThat(listedKeys).as("of 3,000 changes that peers had").isBetween(1, 600);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500})
  void aFullComparisonFindsWhatCursorsHavePassed(int lost) {
    Rig single = new Rig(1, 32, RESCANNING);
    for (int i = 0; i < 500; i++) {
      single.a.write(item("key" + i, 1, "v"));
    }
    single.idle();
    single.c.store.replication().purge(0, Long.MAX_VALUE, lost, _ -> true);
    single.idle();
    assertThat(single.c.store.size(0).values()).isEqualTo(500 - lost);
    countListedKeys(single);

    single.world.runFor(RESCANNING.rescanInterval().multipliedBy(2));

    assertThat(single.c.store.size(0).values()).isEqualTo(500);
    assertThat(listedKeys).isLessThan(100 + 5 * lost);
  }

  /** No sum of the index's hashes can tell these copies apart. */
  @Test
  void keysThatWereCraftedToCollideHideNoMissedWrite() {
    Item one = craftedItem(1);
    Item other = craftedItem(2);
    assertThat(KeyOrder.hash(one.key())).isEqualTo(KeyOrder.hash(other.key()));
    Rig single = new Rig();
    single.idle();
    var apart = new AtomicBoolean(true);
    single.network.addFilter(
        (from, to, message, release) ->
            !(apart.get()
                && message instanceof Exchange call
                && call.body() instanceof Body.ListChanges));
    single.world.runFor(Duration.ofMillis(10));
    single.a.write(one);
    single.b.write(one);
    single.c.write(other);

    apart.set(false);
    single.world.runFor(Duration.ofSeconds(5));

    for (Rig.Host host : List.of(single.a, single.b, single.c)) {
      assertThat(host.store.size(0).values()).as(host.name).isEqualTo(2);
    }
  }

  @Test
  void aWriteThatAnIdleShardMissedIsStillPulledPromptly() {
    for (int i = 1; i <= 10; i++) {
      rig.idle();
      rig.a.write(item("key" + i, 1, "v"));
      rig.b.write(item("key" + i, 1, "v"));

      rig.world.runFor(Rig.FAST.repairInterval().multipliedBy(2).plus(Duration.ofMillis(20)));

      assertThat(rig.c.value("key" + i)).isEqualTo("v");
    }
  }

  private void writeEverywhereFor(double intervals) {
    for (int step = 0; step < 10 * intervals; step++) {
      Item item = item("busy", rig.world.nowNanos(), "v");
      for (Rig.Host host : List.of(rig.a, rig.b, rig.c)) {
        host.store.put(0, item, Work.FOREGROUND);
      }
      rig.world.runFor(Rig.FAST.repairInterval().dividedBy(10));
    }
  }

  private void countListings() {
    rig.network.addFilter(
        (from, to, message, release) -> {
          listings +=
              message instanceof Exchange call && call.body() instanceof Body.ListChanges ? 1 : 0;
          return true;
        });
  }

  private void countListedKeys(Rig of) {
    of.network.addFilter(
        (from, to, message, release) -> {
          if (message instanceof Exchange call && call.body() instanceof Body.Listing listing) {
            listedKeys += listing.entries().size();
          }
          return true;
        });
  }

  private static Version reservedOn(Rig.Host host, Item item) {
    var read = new Request.Read(1, item.key(), Request.Want.TO_WRITE, false, false, 1_000_000);
    return ((Reply.Held) host.ask(read)).reserved();
  }

  private static Item craftedItem(long number) {
    return new Item(CraftedKeys.of(number), new Version(1, 7, 0), Item.NEVER, new byte[1]);
  }
}
