package io.steadytail.replica;

import static io.steadytail.replica.Rig.item;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Loop;
import io.steadytail.core.pace.Work;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.testkit.UnlimitedPacer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class VotesTest {
  private final Rig rig = new Rig();

  @Test
  void readerCanSettleAVersionButNotWrite() {
    Item fare = item("fare", 1, "12");
    rig.a.write(fare);
    rig.network.setRights("probe", Rights.READ);

    var settled =
        (Reply.Held) rig.b.ask(new Request.Settle(1, fare.key(), fare.version(), rig.a.id));
    assertThat(settled.version()).isEqualTo(fare.version());
    assertThat(rig.b.write(item("fare", 2, "0"), 0))
        .isEqualTo(new Reply.Declined(1, Reply.Reason.FORBIDDEN));
  }

  @Test
  void readThatWillNotWaitForTheDiskGetsAVoteAndOnlyACachedValue() {
    Item fare = item("fare", 1, "12");
    rig.a.write(fare);
    rig.a.crash();
    rig.a.start();
    rig.await(() -> rig.a.read("other") instanceof Reply.Held);
    var hasty = new Request.Read(1, fare.key(), Request.Want.VALUE, false, false, 1000, 0);

    var cold = (Reply.Held) rig.a.ask(hasty);
    assertThat(cold.version()).isEqualTo(fare.version());
    assertThat(cold.value()).isNull();
    assertThat(rig.a.value("fare")).isEqualTo("12");
    assertThat(((Reply.Held) rig.a.ask(hasty)).value()).isEqualTo(fare.value());
  }

  @Test
  void backgroundWritesArePacedOnlyWhileOthersAsk() {
    List<Work> paced = new ArrayList<>();
    var watched =
        new Rig(
            1,
            Rig.FAST.pageEntries(),
            new Rig.Parts() {
              @Override
              public UnlimitedPacer pacer(Loop loop) {
                return new UnlimitedPacer(
                    loop,
                    work -> {
                      paced.add(work);
                      return 0;
                    });
              }
            });
    var restoring = new Request.Read(1, new byte[1], Request.Want.TO_WRITE, false, true, 1_000_000);
    watched.world.runFor(Duration.ofSeconds(2));
    assertThat(watched.a.ask(restoring)).isInstanceOf(Reply.Held.class);
    assertThat(paced).doesNotContain(Work.REBALANCE);

    watched.a.read("fare");
    assertThat(watched.a.ask(restoring)).isInstanceOf(Reply.Held.class);
    assertThat(paced).containsOnlyOnce(Work.REBALANCE);
  }

  @Test
  void absurdVersionIsRefused() {
    assertThat(rig.a.write(item("fare", Long.MAX_VALUE, "0"), 0))
        .isEqualTo(new Reply.Declined(1, Reply.Reason.BAD_VERSION));
    assertThat(rig.a.value("fare")).isNull();
  }

  @Test
  void lateWriteIsAcknowledgedButChangesNothing() {
    rig.a.write(item("fare", 2, "new"));
    rig.a.write(item("fare", 1, "old"));

    assertThat(rig.a.value("fare")).isEqualTo("new");
  }
}
