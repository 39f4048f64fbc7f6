package io.steadytail.faults.history;

import static java.util.stream.Collectors.joining;

import io.steadytail.faults.history.Op.Outcome;
import java.util.List;
import java.util.stream.Stream;

/**
 * One client's command, or transaction, on a key that takes conditional writes.
 *
 * @param id shared by the parts of a transaction or a cut, which has one call for each key
 * @param follows the id of the successful call before it in a pipeline, or 0
 * @param replies one for each step, if it succeeded
 */
public record Call(
    long id,
    long follows,
    String key,
    List<Step> steps,
    Outcome outcome,
    List<String> replies,
    long start,
    long end,
    String via) {
  /** The {@code via} of reads that may be from different moments, but hold whole transactions. */
  public static final String CUT = "cut";

  static final String TAG = "CALL ";

  public boolean ok() {
    return outcome == Outcome.OK;
  }

  public boolean writes() {
    return steps.stream().anyMatch(step -> step.verb() != Step.Verb.GET);
  }

  public boolean isPlain() {
    return steps.size() == 1 && steps.getFirst().verb().isPlain();
  }

  /** The call's line in a record. */
  @Override
  public String toString() {
    return TAG
        + id
        + " "
        + follows
        + " "
        + key
        + " "
        + steps.stream().map(Step::toString).collect(joining("+"))
        + " "
        + outcome
        + " "
        + String.join("+", replies)
        + " "
        + start
        + " "
        + end
        + " "
        + via;
  }

  static Call parse(String line) {
    String[] fields = line.split(" ", -1);
    if (fields.length != 10) {
      throw new IllegalArgumentException("not a call: " + line);
    }
    return new Call(
        Long.parseLong(fields[1]),
        Long.parseLong(fields[2]),
        fields[3].intern(),
        Stream.of(fields[4].split("\\+")).map(Step::parse).toList(),
        Outcome.valueOf(fields[5]),
        fields[6].isEmpty() ? List.of() : List.of(fields[6].split("\\+", -1)),
        Long.parseLong(fields[7]),
        Long.parseLong(fields[8]),
        fields[9].intern());
  }
}
