package io.steadytail.replica.peer;

import io.steadytail.protocol.feed.FeedMessage;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The feed's named consumers, which hold back a partition's purges (R15). No answer rests on this:
 * a consumer whose hold is lost finds out that it was overtaken.
 *
 * @param holds in the order of their names
 * @param endedMillis every hold that was to end by then is gone, so that no peer brings it back
 */
public record Consumers(List<Hold> holds, long endedMillis) {
  public static final Consumers NONE = new Consumers(List.of(), 0);

  /**
   * They must fit in the saved state. Beside the names in use, there is room for a few that were
   * forgotten, which a member that was away would otherwise bring back.
   */
  private static final int MOST_HOLDS = FeedMessage.Hold.MAX_CONSUMERS + 3;

  /**
   * One consumer's progress.
   *
   * @param serial rises with each change
   * @param era it has every delete from before this era, and before {@code asOfMillis}
   * @param keepMillis how long after that time the hold ends
   */
  public record Hold(String name, int serial, int era, long asOfMillis, long keepMillis) {
    /** The era of a consumer that was forgotten. */
    private static final int FORGOTTEN = Integer.MAX_VALUE;

    private static final Comparator<Hold> BY_AGE =
        Comparator.comparingInt(Hold::serial)
            .thenComparingInt(Hold::era)
            .thenComparingLong(Hold::asOfMillis)
            .thenComparingLong(Hold::keepMillis);

    public long endMillis() {
      return asOfMillis + keepMillis;
    }

    public boolean lastsAt(long nowMillis) {
      return !isForgotten() && endMillis() > nowMillis;
    }

    /** Its mark is dated from now, since the oldest marks go first. The end stays the same. */
    public Hold forgottenAt(long nowMillis) {
      long markedMillis = Math.max(asOfMillis, Math.min(nowMillis, endMillis()));
      return new Hold(name, serial + 1, FORGOTTEN, markedMillis, endMillis() - markedMillis);
    }

    /** With the same end and serial, so that it outranks no later report, and no mark. */
    public Hold datedAt(long laterMillis) {
      return new Hold(name, serial, era, laterMillis, endMillis() - laterMillis);
    }

    private boolean isForgotten() {
      return era == FORGOTTEN;
    }
  }

  public static Consumers of(Hold hold) {
    return new Consumers(List.of(hold), 0);
  }

  public @Nullable Hold named(String name) {
    return holds.stream().filter(hold -> hold.name.equals(name)).findAny().orElse(null);
  }

  public Stream<Hold> lastingAt(long nowMillis) {
    return holds.stream().filter(hold -> hold.lastsAt(nowMillis));
  }

  /** Whether a purge in this era could take a tombstone that a consumer has yet to see. */
  public boolean holdBack(int purgeEra, long nowMillis) {
    return lastingAt(nowMillis).anyMatch(hold -> FeedMessage.overtakes(purgeEra, hold.era));
  }

  /** To be inherited: it removes the holds whose time is up. */
  public Consumers endingAt(long nowMillis) {
    return new Consumers(
        List.of(),
        holds.stream().mapToLong(Hold::endMillis).filter(end -> end <= nowMillis).max().orElse(0));
  }

  /**
   * If every place is taken, marks up to this date may have made room. A name that it lacks then
   * counts as forgotten, unless its hold is later.
   */
  public long horizonMillis() {
    return holds.size() < MOST_HOLDS
        ? -1
        : holds.stream().filter(Hold::isForgotten).mapToLong(Hold::asOfMillis).min().orElse(-1);
  }

  /** Once one of the other's holds has ended, a new name may have come in below its horizon. */
  private Stream<Hold> notForgottenBy(Consumers other, long ended) {
    boolean stillFull = other.holds.stream().allMatch(hold -> hold.endMillis() > ended);
    long horizonMillis = stillFull ? other.horizonMillis() : -1;
    return holds.stream()
        .filter(hold -> hold.asOfMillis > horizonMillis || other.named(hold.name) != null);
  }

  Consumers inheriting(Consumers peer) {
    if (peer.equals(NONE) || peer.equals(this)) {
      return this;
    }
    long ended = Math.max(endedMillis, peer.endedMillis);
    Map<String, Hold> newest = new TreeMap<>();
    Stream.concat(notForgottenBy(peer, ended), peer.notForgottenBy(this, ended))
        .forEach(hold -> newest.merge(hold.name, hold, BinaryOperator.maxBy(Hold.BY_AGE)));
    return new Consumers(
        newest.values().stream()
            .filter(hold -> hold.endMillis() > ended)
            .sorted(
                Comparator.comparing(Hold::isForgotten)
                    .thenComparing(Hold::asOfMillis, Comparator.reverseOrder()))
            .limit(MOST_HOLDS)
            .sorted(Comparator.comparing(Hold::name))
            .toList(),
        ended);
  }
}
