package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.ByteQueue;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ByteQueueTest {
  private long freeBytes;
  private final ByteQueue<Integer> queue = new ByteQueue<>(bytes -> bytes <= freeBytes);

  @Test
  void smallNeedsDoNotPassALargeOne() {
    freeBytes = 10;
    assertThat(queue.admitsAtOnce(5)).isTrue();
    queue.join(100, 100);
    assertThat(queue.admitsAtOnce(5)).isFalse();
    queue.join(5, 5);
    assertThat(admitted()).isEmpty();

    freeBytes = 104;
    assertThat(admitted()).containsExactly(100);
    freeBytes = 5;
    assertThat(admitted()).containsExactly(5);
  }

  @Test
  void aWaiterKeepsItsPlaceUntilItLeaves() {
    List.of(1, 2, 3, 1).forEach(bytes -> queue.join(bytes, bytes));
    queue.joinFirst(4, 4);
    assertThat(queue.leave(2)).isTrue();
    assertThat(queue.leave(2)).isFalse();

    freeBytes = 100;
    assertThat(admitted()).containsExactly(4, 1, 3);
  }

  /** Each waiter is the number of bytes that it wants. */
  private List<Integer> admitted() {
    List<Integer> admitted = new ArrayList<>();
    queue.admit(
        bytes -> {
          freeBytes -= bytes;
          admitted.add(bytes);
        });
    return admitted;
  }
}
