package io.steadytail.redis.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.redis.resp.Resp;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackedRepliesTest {
  @Test
  void whateverIsPackedComesOutAsItWouldHaveBeenWritten() {
    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      var packed = new PackedReplies();
      ByteBuf expected = Unpooled.buffer();
      ByteBuf actual = Unpooled.buffer();
      for (int step = 0; step < 60; step++) {
        Resp reply = anyReply(random);
        boolean resp3 = random.nextBoolean();
        for (int left = random.nextInt(8) == 0 ? 600 : 1; left > 0; left--) {
          packed.add(reply, resp3);
          reply.write(expected, resp3);
        }
        if (random.nextInt(4) == 0) {
          move(packed, actual, random.nextInt(2000));
        }
      }
      move(packed, actual, packed.maxBytes());
      assertThat(packed.count()).isZero();
      assertThat(packed.maxBytes()).isZero();
      assertThat(actual).isEqualTo(expected);
    }
  }

  private static Resp anyReply(Random random) {
    return switch (random.nextInt(5)) {
      case 0 -> Resp.OK;
      case 1 -> Resp.NIL;
      case 2 -> Resp.of("v".repeat(random.nextInt(300)));
      case 3 -> Resp.error("e".repeat(random.nextInt(300)));
      default -> Resp.error("ERR " + random.nextInt(20));
    };
  }

  private static void move(PackedReplies packed, ByteBuf all, int bytes) {
    ByteBuf slice = Unpooled.buffer(bytes, bytes);
    packed.moveTo(slice);
    all.writeBytes(slice);
  }
}
