package io.steadytail.protocol.collection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GlobTest {
  @ParameterizedTest
  @CsvSource({
    "*, '', true",
    "**, '', false",
    "'', '', true",
    "'', a, false",
    "h?llo, hello, true",
    "h?llo, hllo, false",
    "h*llo, hllllo, true",
    "h*llo, hellox, false",
    "h[ae]llo, hallo, true",
    "h[^e]llo, hello, false",
    "h[c-a]llo, hbllo, true",
    "h\\*, h*, true",
    "h\\*, ha, false",
    "a[bc, ab, true"
  })
  void matchesAsRedisDoes(String pattern, String text, boolean expected) {
    assertThat(matches(pattern, text)).isEqualTo(expected);
  }

  @Test
  void aPatternThatWouldBacktrackForEverEnds() {
    assertThat(matches("a*".repeat(500) + "b", "a".repeat(1024))).isFalse();
    assertThat(matches("a*".repeat(500) + "b", "a".repeat(1023) + "b")).isTrue();
  }

  private static boolean matches(String pattern, String text) {
    return new Glob(pattern.getBytes(UTF_8)).test(text.getBytes(UTF_8));
  }
}
