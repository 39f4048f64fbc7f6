package io.steadytail.replica.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Version;
import org.junit.jupiter.api.Test;

class ConfirmationsTest {
  private final Confirmations confirmations = new Confirmations();

  @Test
  void aWordCountsPastTheRequestsThatHadArrivedAndPastNoLaterOne() {
    long earlier = confirmations.numberAnArrival();
    confirmations.numberAnArrival();
    Confirmations.Asked asked = confirmations.ask();
    long later = confirmations.numberAnArrival();

    confirmations.onDecided(earlier, new Version(1, 1, 2));
    assertThat(confirmations.counts(asked, earlier)).isTrue();
    assertThat(confirmations.counts(asked, later)).isFalse();

    confirmations.onDecided(later, new Version(1, 1, 4));
    assertThat(confirmations.counts(asked, 0)).isFalse();
  }
}
