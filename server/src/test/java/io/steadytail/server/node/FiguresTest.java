package io.steadytail.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FiguresTest {
  @Test
  void aKeyCannotEndTheQuotesThatItIsShownIn() {
    assertThat(Figures.printable("a\" \\\n".getBytes(UTF_8))).isEqualTo("a\\x22 \\x5c\\x0a");
  }
}
