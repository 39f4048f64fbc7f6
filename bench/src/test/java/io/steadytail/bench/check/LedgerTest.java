package io.steadytail.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.bench.check.Ledger.Change;
import io.steadytail.bench.check.Ledger.Write;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private static final int KEY = 7;
  private long micros = 1_000_000_000_000L;
  private long ttlMillis = 60_000;
  private final Ledger ledger = ledger(true, true);

  private Ledger ledger(boolean writes, boolean erasing) {
    return new Ledger(
        new Ledger.Terms(10, _ -> writes, true, () -> erasing, () -> ttlMillis, true),
        () -> micros);
  }

  private byte[] saved(Change change) {
    Write write = ledger.begin(KEY, change);
    ledger.acknowledged(write);
    return ledger.value(write, 100);
  }

  private static String read(Ledger reader, byte[] answer) {
    return reader.fault(reader.beginRead(KEY), answer);
  }

  @Test
  void aReplacedValueIsWrongOnlyForReadsThatBeganAfterTheAcknowledgement() {
    byte[] old = saved(Change.PUT);
    Ledger.Read earlier = ledger.beginRead(KEY);
    byte[] current = saved(Change.PUT);
    assertThat(ledger.fault(earlier, old)).isNull();
    assertThat(read(ledger, old)).contains("replaced");
    assertThat(read(ledger, current)).isNull();
  }

  @Test
  void overlappingWritesMayLandInEitherOrder() {
    Write first = ledger.begin(KEY, Change.PUT);
    saved(Change.PUT);
    ledger.acknowledged(first);
    assertThat(read(ledger, ledger.value(first, 100))).isNull();
  }

  @Test
  void anUncertainWriteMayLandLateButARefusedOneMayNot() {
    Write uncertain = ledger.begin(KEY, Change.PUT);
    ledger.failed(uncertain, true);
    Write refused = ledger.begin(KEY, Change.PUT);
    ledger.failed(refused, false);
    saved(Change.PUT);
    assertThat(read(ledger, ledger.value(uncertain, 100))).isNull();
    assertThat(read(ledger, ledger.value(refused, 100))).isNotNull();
  }

  @Test
  void damagedTruncatedAndMisplacedValuesWereNeverWritten() {
    byte[] value = saved(Change.PUT);
    assertThat(ledger.fault(ledger.beginRead(KEY + 1), value)).contains("never written");
    assertThat(read(ledger, Arrays.copyOf(value, 99))).contains("never written");
    for (int i = 0; i < value.length; i++) {
      byte[] damaged = value.clone();
      damaged[i] ^= 1;
      assertThat(read(ledger, damaged)).contains("never written");
    }
  }

  @Test
  void aValueTornBetweenTwoWritesOrShiftedWasNeverWritten() {
    byte[] older = saved(Change.PUT);
    byte[] newer = saved(Change.PUT);
    for (int from = Values.MIN_BYTES; from <= newer.length - 8; from++) {
      byte[] torn = newer.clone();
      System.arraycopy(older, from, torn, from, torn.length - from);
      assertThat(read(ledger, torn)).contains("never written");
      byte[] shifted = newer.clone();
      System.arraycopy(newer, from - 8, shifted, from, shifted.length - from);
      assertThat(read(ledger, shifted)).contains("never written");
    }
  }

  @Test
  void absenceNeedsADeleteAndADeletedValueStaysGone() {
    byte[] value = saved(Change.PUT);
    assertThat(read(ledger, null)).contains("absent");
    saved(Change.DELETE);
    assertThat(read(ledger, null)).isNull();
    assertThat(read(ledger, value)).contains("replaced");
    assertThat(read(ledger(true, false), null)).contains("absent");
  }

  @Test
  void expiryIsNeitherEarlyNorLate() {
    byte[] value = saved(Change.PUT_EXPIRING);
    assertThat(read(ledger, null)).contains("absent");
    micros += 70_000_000;
    assertThat(read(ledger, null)).isNull();
    assertThat(read(ledger, value)).contains("expired");
  }

  @Test
  void aLostKeyIsNoticedThoughThisLoadNeverWroteIt() {
    assertThat(read(ledger, null)).contains("absent");
  }

  @Test
  void onlyAnUncertainWriteThatErasesExcusesAbsence() {
    ledger.failed(ledger.begin(KEY, Change.PUT), true);
    saved(Change.PUT);
    assertThat(read(ledger, null)).contains("absent");

    ledger.failed(ledger.begin(KEY, Change.DELETE), true);
    saved(Change.PUT);
    assertThat(read(ledger, null)).isNull();
  }

  @Test
  void eachValueIsHeldToTheLifeThatItWasGiven() {
    byte[] longLived = saved(Change.PUT_EXPIRING);
    micros += 1_000_000;
    ttlMillis = 10_000;
    Write shortLived = ledger.begin(KEY + 1, Change.PUT_EXPIRING);
    ledger.acknowledged(shortLived);

    micros += 20_000_000;

    assertThat(read(ledger, longLived)).isNull();
    assertThat(read(ledger, null)).contains("absent");
    assertThat(ledger.fault(ledger.beginRead(KEY + 1), null)).isNull();
    assertThat(ledger.fault(ledger.beginRead(KEY + 1), ledger.value(shortLived, 100)))
        .contains("expired");
  }

  @Test
  void aStarvedGeneratorDoesNotTakeItsOwnDelaysForALateExpiry() {
    Write slow = ledger.begin(KEY, Change.PUT_EXPIRING);
    byte[] value = ledger.value(slow, 100);
    micros += 70_000_000;
    assertThat(read(ledger, value)).isNull();

    ledger.acknowledged(slow);
    Ledger.Read slowRead = ledger.beginRead(KEY);
    micros += 70_000_000;

    assertThat(ledger.fault(slowRead, value)).isNull();
    assertThat(read(ledger, value)).contains("expired");
  }

  @Test
  void aLaterLoadMayBeTheFirstToErase() {
    Ledger plain = ledger(true, false);

    plain.acknowledged(plain.begin(KEY, Change.DELETE));

    assertThat(read(plain, null)).isNull();
  }

  @Test
  void anotherGeneratorNoticesAReadThatGoesBack() {
    Ledger other = ledger(false, false);
    byte[] old = saved(Change.PUT);
    byte[] current = saved(Change.PUT);
    assertThat(read(other, old)).isNull();
    assertThat(read(other, current)).isNull();
    assertThat(read(other, old)).contains("replaced");
  }
}
