package io.steadytail.client.tail;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** See journal/bugs/zone-restart-refuses-writes.md. */
class ReplyTimeTest {
  private static final long MILLI = 1_000_000;

  private final ReplyTime replies = new ReplyTime(0);

  @Test
  void oneStallIsNoLastingDelayHoweverManyRepliesItHoldsUp() {
    replies.record(MILLI, MILLI);
    replies.record(700 * MILLI, 701 * MILLI);
    replies.record(600 * MILLI, 702 * MILLI);

    assertThat(replies.lastingNanos(702 * MILLI)).isEqualTo(MILLI);
  }

  @Test
  void aDelayLastsOnceALaterRequestHasMetItToo() {
    replies.record(MILLI, MILLI);
    replies.record(700 * MILLI, 701 * MILLI);
    replies.record(600 * MILLI, 1301 * MILLI);

    assertThat(replies.lastingNanos(1301 * MILLI)).isEqualTo(600 * MILLI);
  }
}
