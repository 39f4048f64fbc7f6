package io.steadytail.sim.history;

import static java.util.stream.Collectors.joining;

import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One request for one key, as its client saw it. Times are the world's. */
public final class Operation {
  public static final long NEVER = Long.MAX_VALUE;

  /** What was asked. */
  public enum Kind {
    GET,
    PUT,
    DELETE,
    /** A conditional write. */
    CHANGE
  }

  /** What the client was told. */
  public enum Result {
    PENDING,
    OK,
    REFUSED,
    UNCERTAIN
  }

  /** Names a transaction or a cut, which has one operation for each of its keys. */
  record Group(int number, boolean isCut) {}

  final String client;
  final Kind kind;
  final String key;
  final long startNanos;
  long endNanos = NEVER;
  Result result = Result.PENDING;

  /** What was put or got. No value is put twice, and null means absent. */
  @Nullable String value;

  /** For a put: no sooner than this may its value vanish by itself. */
  long mayExpireAtNanos = NEVER;

  /** What a write does, for the check of a key that has conditional writes. */
  List<Command> commands = List.of();

  /** What a read or a conditional write found, once it has succeeded. */
  @Nullable Content found;

  @Nullable Group group;

  private boolean counted;

  /** The replicas' time in a conditional write's answer, or else zero. */
  long nowMillis;

  private final List<Supplier<String>> remarks = new ArrayList<>();

  Operation(String client, Kind kind, String key, @Nullable String value, long startNanos) {
    this.client = client;
    this.kind = kind;
    this.key = key;
    this.value = value;
    this.startNanos = startNanos;
  }

  public String key() {
    return key;
  }

  public Result result() {
    return result;
  }

  public boolean isWrite() {
    return kind != Kind.GET;
  }

  public boolean hasEnded() {
    return result != Result.PENDING;
  }

  public long startNanos() {
    return startNanos;
  }

  public long endNanos() {
    return endNanos;
  }

  public @Nullable String value() {
    return value;
  }

  /** Whether a plain delete said that the key existed. */
  public boolean wasCounted() {
    return counted;
  }

  public void count(boolean existed) {
    counted = existed;
  }

  public @Nullable Content found() {
    return found;
  }

  public void found(Content content, long replicasMillis) {
    found = content;
    nowMillis = replicasMillis;
  }

  public void does(Command command) {
    commands = List.of(command);
  }

  /**
   * A life that has ended by then may have hidden the key from the commands after it. The answers,
   * one for each command, tell whether it did.
   */
  public void endLivesAsAnswered(List<Answer> answers, long trueMillis) {
    List<Command> ran = new ArrayList<>(commands);
    for (int i = 0; i < ran.size() - 1; i++) {
      if (!answers.get(i).after().exists()) {
        ran.set(i, Commands.asOf(trueMillis, ran.get(i)));
      }
    }
    commands = ran;
  }

  /** By when it has read the replicas' clocks, if it ever does. */
  public long lastClockNanos() {
    return kind == Kind.CHANGE ? lastEffectNanos() : endNanos;
  }

  public void mayExpireAt(long nanos) {
    mayExpireAtNanos = nanos;
  }

  /** Adds a few words to the printed history. */
  public void remark(String words) {
    remark(() -> words);
  }

  /** The same for words that are costly to find. */
  public void remark(Supplier<String> words) {
    remarks.add(words);
  }

  /** Whether it is a write that took effect, or may have. */
  boolean mayHaveWritten() {
    return kind != Kind.GET && result != Result.REFUSED;
  }

  /**
   * Whether it succeeded, and ran a write without an error, whether or not that changed anything.
   */
  boolean settles() {
    if (kind == Kind.GET || result != Result.OK) {
      return false;
    } else if (found == null) {
      return true;
    }
    List<Answer> answers = Commands.apply(commands, found, nowMillis).answers();
    return IntStream.range(0, commands.size())
        .anyMatch(
            i ->
                Commands.isWrite(commands.get(i))
                    && !answers.get(i).hasFailed(commands.get(i))
                    && answers.get(i).status() != Answer.Status.ABORTED);
  }

  /** Whether it is a write that the failed one must not take effect after. */
  boolean overrules(Operation failed) {
    return failed.result == Result.UNCERTAIN && startNanos > failed.endNanos && settles();
  }

  /** The latest time at which it can take effect. */
  long lastEffectNanos() {
    return result == Result.OK ? endNanos : NEVER;
  }

  @Override
  public String toString() {
    String asked = client + " " + kind + " " + key + (kind == Kind.PUT ? " = " + value : "");
    String answer =
        kind == Kind.GET && result == Result.OK
            ? (value == null ? "absent" : value)
            : result.name().toLowerCase(Locale.ROOT);
    String remark = remarks.stream().map(each -> " (" + each.get() + ")").collect(joining());
    return asked + " -> " + answer + (hasEnded() ? " at " + History.time(endNanos) : "") + remark;
  }
}
