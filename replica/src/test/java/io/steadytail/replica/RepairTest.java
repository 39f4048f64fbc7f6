package io.steadytail.replica;

import static io.steadytail.replica.Rig.item;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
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

class RepairTest {
  private static final int PARTITIONS = 128;

  private final Rig rig = new Rig(PARTITIONS);
  private int listings;

  @Test
  void anIdleShardSkipsMostListings() {
    rig.idle();
    rig.network.addFilter(
        (from, to, message, release) -> {
          listings +=
              message instanceof Exchange call && call.body() instanceof Body.ListChanges ? 1 : 0;
          return true;
        });

    rig.world.runFor(Rig.FAST.repairInterval().multipliedBy(30));

    int withNoneSkipped = 30 * PARTITIONS * 3 * 2;
    assertThat(listings).isBetween(1, withNoneSkipped / 3);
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

  /** No sum of hashes can tell these copies apart. */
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

  private static Version reservedOn(Rig.Host host, Item item) {
    var read = new Request.Read(1, item.key(), Request.Want.TO_WRITE, false, false, 1_000_000);
    return ((Reply.Held) host.ask(read)).reserved();
  }

  private static Item craftedItem(long number) {
    return new Item(CraftedKeys.of(number), new Version(1, 7, 0), Item.NEVER, new byte[1]);
  }
}
