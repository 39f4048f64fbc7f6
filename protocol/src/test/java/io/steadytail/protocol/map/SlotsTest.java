package io.steadytail.protocol.map;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class SlotsTest {
  @Test
  void theCheckValueOfCrc16XmodemHoldsWithAndWithoutATag() {
    assertThat(Slots.of("123456789".getBytes(UTF_8))).isEqualTo(0x31c3);
    assertThat(Slots.of("ride:{123456789}:fare".getBytes(UTF_8))).isEqualTo(0x31c3);
  }

  @Test
  void keysOfEveryLengthAgreeWithTheDefinitionBitByBit() {
    var random = new Random(1);
    for (int round = 0; round < 10_000; round++) {
      byte[] key = new byte[round % 40];
      int crc = 0;
      for (int i = 0; i < key.length; i++) {
        key[i] = (byte) ('{' + 1 + random.nextInt(255));
        crc ^= (key[i] & 0xff) << 8;
        for (int bit = 0; bit < 8; bit++) {
          crc = (crc & 0x8000) != 0 ? (crc << 1) ^ 0x1021 : crc << 1;
        }
      }
      assertThat(Slots.of(key)).isEqualTo(crc & (Slots.COUNT - 1));
    }
  }
}
