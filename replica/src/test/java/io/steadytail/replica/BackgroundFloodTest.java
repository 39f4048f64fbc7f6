package io.steadytail.replica;

import static io.steadytail.replica.Rig.item;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Loop;
import io.steadytail.core.pace.Work;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.testkit.UnlimitedPacer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Background reads that wait for the scheduler are no queue of clients' requests. */
class BackgroundFloodTest implements Rig.Parts {
  private static final int BUDGET_MICROS = 1_000_000;

  private final List<UnlimitedPacer> pacers = new ArrayList<>();
  private final Rig rig = new Rig(1, Rig.FAST.pageEntries(), this);

  /** Holds background reads back, as a node does whose clients suffer. */
  @Override
  public UnlimitedPacer pacer(Loop loop) {
    long heldNanos = Duration.ofMinutes(1).toNanos();
    pacers.add(new UnlimitedPacer(loop, work -> work == Work.REBALANCE ? heldNanos : 0));
    return pacers.getLast();
  }

  @Test
  void noWriteIsRefusedForBackgroundReadsThatWait() {
    rig.a.write(item("fare", 1, "12"));
    int era = rig.a.held("fare").stamp().era();

    readInBackground(33_000);
    Reply reply = rig.a.write(item("fare", 2, "13"), era);

    assertThat(reply).as("%s", reply).isInstanceOf(Reply.Stored.class);
  }

  @Test
  void backgroundReadsThatNobodyAwaitsAnyMoreShedNothing() {
    UnlimitedPacer pacer = pacers.getFirst();
    readInBackground(600);
    rig.idle();
    assertThat(pacer.fullReports()).isZero();

    rig.a.write(item("fare", 1, "12"));

    assertThat(pacer.fullReports()).as("reports of a full queue").isZero();
  }

  private void readInBackground(int reads) {
    Link link =
        rig.network
            .attach(rig.world.newLoop(), "exporter")
            .connect(new Endpoint(rig.a.name, 1, 0), (_, _) -> {});
    rig.await(link::isUp);
    for (int id = 0; id < reads; id++) {
      var read = new Request.Read(id, new byte[1], Request.Want.VALUE, false, true, BUDGET_MICROS);
      assertThat(link.send(read)).isTrue();
      if (id % 1000 == 0) {
        rig.world.runFor(Duration.ofMillis(1));
      }
    }
    rig.world.runFor(Duration.ofMillis(10));
  }
}
