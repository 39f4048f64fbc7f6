package io.steadytail.replica;

import static io.steadytail.replica.Rig.item;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LargeRepliesTest {
  private static final Item LARGE = item("map", 1, "v".repeat(Bulky.LARGE_BYTES));
  private static final Item SMALL = item("fare", 1, "12");

  private final Rig rig = new Rig();
  private final Reader reader = new Reader();

  @BeforeEach
  void store() {
    rig.a.write(LARGE);
    rig.a.write(SMALL);
  }

  @Test
  void aLargeReadWaitsForRoomAndHoldsUpNoOther() {
    var other = new Reader();
    other.hasRoom = true;
    reader.ask(1, LARGE);
    reader.ask(2, SMALL);
    other.ask(3, LARGE);
    rig.world.runFor(Duration.ofMillis(500));
    assertThat(reader.replies).map(Reply::id).containsExactly(2L);
    assertThat(other.values()).containsExactly(LARGE.value());

    reader.hasRoom = true;
    rig.await(() -> reader.replies.size() == 2);
    assertThat(reader.values()).containsExactly(SMALL.value(), LARGE.value());
  }

  @Test
  void aReadThatFindsNoRoomInTimeIsDeclined() {
    reader.ask(1, LARGE);
    rig.await(() -> !reader.replies.isEmpty());
    assertThat(reader.replies).containsExactly(new Reply.Declined(1, Reply.Reason.BUSY));
  }

  @Test
  void aValueFromTheDiskWaitsIfItsRoomHasGoneMeanwhile() {
    rig.a.crash();
    rig.a.start();
    rig.await(() -> rig.a.read("other") instanceof Reply.Held);
    reader.hasRoom = true;
    reader.ask(1, LARGE);
    reader.hasRoom = false;
    rig.world.runFor(Duration.ofMillis(500));
    assertThat(reader.replies).isEmpty();

    reader.hasRoom = true;
    rig.await(() -> !reader.replies.isEmpty());
    assertThat(reader.values()).containsExactly(LARGE.value());
  }

  private final class Reader implements Link {
    final List<Reply> replies = new ArrayList<>();
    boolean hasRoom;

    void ask(long id, Item item) {
      var read = new Request.Read(id, item.key(), Request.Want.VALUE, false, false, 1_000_000);
      rig.a.shard.onMessage(this, read);
    }

    List<byte[]> values() {
      return replies.stream().map(reply -> ((Reply.Held) reply).value()).toList();
    }

    @Override
    public boolean send(Message message) {
      return replies.add((Reply) message);
    }

    @Override
    public boolean hasRoomFor(long valueBytes) {
      return hasRoom;
    }

    @Override
    public boolean isUp() {
      return true;
    }

    @Override
    public Rights rights() {
      return Rights.READ;
    }

    @Override
    public void close() {}
  }
}
