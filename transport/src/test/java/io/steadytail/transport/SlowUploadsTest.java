package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimWorld;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** See journal/bugs/frozen-uploader-blocks-large-writes.md. */
class SlowUploadsTest {
  private static final int LARGEST = 4 << 20;

  private final BufferBudget budget = new BufferBudget(64 << 20);
  private final ValueRoom room = new ValueRoom(new SimWorld(1).newLoop(), budget);

  @BeforeEach
  void fillTheRoomAndItsLine() {
    assertThat(IntStream.range(0, 16).filter(_ -> begins(LARGEST)).count()).isEqualTo(12);
  }

  @Test
  void modestValuesPassThemOneAtATime() {
    assertThat(begins(600_000)).isTrue();
    assertThat(room.fitsBesideUploads()).as("it can go on to a replica").isTrue();
    assertThat(begins(600_000)).isFalse();
  }

  /** An open bug. */
  @Test
  void soDoesOneOfTheLargest() throws Exception {
    boolean began = begins(LARGEST);
    KnownBug.expectFailure("has room", () -> assertThat(began).as("it has room").isTrue());
  }

  private boolean begins(int bytes) {
    var taker =
        new ValueRoom.Taker() {
          @Override
          public void begin(int valueBytes) {
            budget.open(this::close).hold(valueBytes);
          }

          @Override
          public void readOn() {}

          @Override
          public void onKeptWaiting() {}

          @Override
          public void close() {
            throw new AssertionError("a connection was closed");
          }
        };
    return room.open(taker, false).enter(bytes);
  }
}
