package io.steadytail.faults.load;

import io.steadytail.faults.history.Op.Outcome;
import java.util.List;

/**
 * What came of a request: the numbers of the values that it read, a call's replies, or why it
 * failed.
 */
record Answer(Outcome outcome, List<Long> values, List<String> replies, String error) {
  Answer(Outcome outcome, List<Long> values, String error) {
    this(outcome, values, List.of(), error);
  }

  static Answer replied(List<String> replies) {
    return new Answer(Outcome.OK, List.of(), replies, "");
  }

  static Answer ok(List<Long> values) {
    return new Answer(Outcome.OK, values, "");
  }

  static Answer failed(Outcome outcome, Exception cause) {
    return new Answer(outcome, List.of(), cause.toString());
  }
}
