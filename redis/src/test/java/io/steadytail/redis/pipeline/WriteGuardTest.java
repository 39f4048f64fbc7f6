package io.steadytail.redis.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteGuardTest {
  private static final long MILLI = 1_000_000;

  /** The clock overflows in each test. */
  private long nowNanos = Long.MAX_VALUE - 100 * MILLI;

  private boolean closed;
  private int timesAsked;
  private final Pulse pulse = new Pulse(() -> nowNanos);
  private final WriteGuard guard =
      new WriteGuard(pulse, () -> ++timesAsked > 0 && closed, 128 << 10);

  @ParameterizedTest
  @CsvSource({
    "250,true,true",
    "251,true,false",
    "251,false,true",
    "2000,false,true",
    "2001,false,false"
  })
  void theBoundsHoldWhetherOrNotTheLoopHasNoticed(long millis, boolean hasClosed, boolean allowed) {
    closed = hasClosed;
    nowNanos += millis * MILLI;
    assertThat(new WriteGuard(pulse, () -> closed, 128 << 10).allowsWrites()).isEqualTo(allowed);

    beat();
    assertThat(guard.allowsWrites()).isEqualTo(allowed);
  }

  @Test
  void noWaitIsTooLongWhileTheLoopRunsAndNoneCostsASystemCall() {
    closed = true;
    run(60_000);

    assertThat(guard.allowsWrites()).isTrue();
    assertThat(timesAsked).isZero();
  }

  @Test
  void aStandstillCountsAgainstTheTwoSecondsUntilThereIsProgress() {
    standStill(1500);
    run(500);
    assertThat(guard.allowsWrites()).isTrue();

    run(1);
    assertThat(guard.allowsWrites()).isFalse();
  }

  @Test
  void standstillsWithNoProgressBetweenThemAddUp() {
    standStill(1500);
    standStill(501);

    assertThat(guard.allowsWrites()).isFalse();
  }

  @Test
  void progressInTimeMakesUpForAStandstill() {
    for (int i = 0; i < 3; i++) {
      standStill(1900);
      guard.onProgress();
    }
    closed = true;
    run(60_000);

    assertThat(guard.allowsWrites()).isTrue();
  }

  @Test
  void progressThatComesTooLateDoesNot() {
    standStill(1900);
    run(101);
    guard.onProgress();
    run(1000);

    assertThat(guard.allowsWrites()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"16384,true", "16385,false"})
  void aCancellationEndsOnlyIfTheSocketCannotHaveBeenFull(int bytes, boolean allowed) {
    guard.onInput(1 << 20);
    standStill(2001);
    guard.onInput(bytes);
    guard.onCaughtUp();

    assertThat(guard.allowsWrites()).isEqualTo(allowed);
  }

  @ParameterizedTest
  @CsvSource({"100,101,false", "100,99,true", "1500,1501,false", "1500,1499,true"})
  void aNewcomerHasMetEveryStandstillThatEndedWhileItWaited(
      long sinceMillis, long waitedMillis, boolean allowed) {
    standStill(3000);
    run(sinceMillis);

    assertThat(newcomer(waitedMillis).allowsWrites()).isEqualTo(allowed);
  }

  @Test
  void howeverLongItsLoopHasRunSince() {
    closed = true;
    standStill(251);
    run(1500);

    assertThat(newcomer(1501).allowsWrites()).isFalse();
    assertThat(newcomer(1499).allowsWrites()).isTrue();
  }

  @Test
  void itsTwoSecondsCountFromTheFirstThatItMet() {
    for (int i = 0; i < 100; i++) {
      standStill(1100);
      run(10);
    }

    assertThat(newcomer(1119).allowsWrites()).isTrue();
    assertThat(newcomer(1121).allowsWrites()).isFalse();
  }

  @Test
  void aLongWaitToBeAcceptedCountsEvenIfItsLoopRan() {
    run(5000);

    assertThat(newcomer(2000).allowsWrites()).isTrue();
    assertThat(newcomer(2001).allowsWrites()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2000, true", "2001, false"})
  void aStandstillCountsOnlySinceItsPortOpened(long millisSince, boolean allowed) {
    nowNanos += 3000 * MILLI;
    pulse.beforePortOpens();
    standStill(millisSince);

    assertThat(newcomer(200).allowsWrites()).isEqualTo(allowed);
  }

  private WriteGuard newcomer(long waitedMillis) {
    var newcomer = new WriteGuard(pulse, () -> closed, 128 << 10);
    newcomer.onArrival(() -> waitedMillis * MILLI);
    return newcomer;
  }

  private void standStill(long millis) {
    nowNanos += millis * MILLI;
    beat();
  }

  private void run(long millis) {
    for (long i = 0; i < millis; i++) {
      standStill(1);
    }
  }

  private void beat() {
    pulse.beat(nanos -> guard.onStandstill(nanos, 0));
  }
}
