package io.steadytail.protocol.feed;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.net.LongHaul;
import io.steadytail.protocol.quorum.Reply.Listed.State;
import io.steadytail.protocol.quorum.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Between a consumer and one shard, about many of its partitions. A reply repeats the id. */
public sealed interface FeedMessage extends LongHaul {
  /** A loss is known by its name, or else by its mark. Every mark is below this. */
  long LEAST_NAME_OF_A_LOSS = 1L << 50;

  long id();

  /**
   * Whether a purge may take a tombstone that a consumer has not seen (R15). If two replicas lacked
   * one in the consumer's era, it is purged no sooner than two eras later (R7).
   */
  static boolean overtakes(int purgeEra, int consumersEra) {
    return !Stamp.admits(purgeEra, consumersEra);
  }

  /**
   * Answered by {@link Answers}.
   *
   * @param prefix only keys that start with it are listed
   * @param bytes about how much may be listed in all
   */
  record Ask(long id, byte[] prefix, boolean withValues, int bytes, List<Question> questions)
      implements FeedMessage {
    public static final int MAX_BYTES = 4 << 20;
  }

  /**
   * What is asked about one partition.
   *
   * @param after where its log is to be listed from, if at all
   * @param upTo the last sequence number to list
   * @param checks another replica's entries, to be compared with this one's
   */
  record Question(int partition, @Nullable Place after, long upTo, List<Check> checks) {
    public static final int MAX_CHECKS = 1024;
  }

  /** An entry of another replica. */
  record Check(byte[] key, Version version, boolean deleted) {}

  /** A partition that the shard can't vouch for has no answer. */
  record Answers(long id, List<Answer> answers) implements FeedMessage {}

  /**
   * One whole replica at one instant.
   *
   * @param purged the era of the last purge that it knows of
   * @param loss the name or mark of the partition's last accepted loss, or zero
   * @param nowMillis the earliest that the time may be, or zero if it can't tell
   * @param verdicts one for each check
   */
  record Answer(
      int partition,
      Stamp stamp,
      int purged,
      long loss,
      long nowMillis,
      List<Verdict> verdicts,
      @Nullable Page page) {}

  /** How a replica's entry compares with a {@link Check}. */
  enum Verdict {
    OLDER,
    /** A read would find the same here. */
    SAME,
    /** It has that version or a newer one, but only a read can say what the key holds. */
    REACHED
  }

  /**
   * A stretch of a partition's log.
   *
   * @param restarted whether the log never passed the place asked for, so that this is its start
   * @param pulled on a page that ends at the head: how far this log holds all of each peer's
   */
  record Page(
      List<Listed> entries, Place next, End end, boolean restarted, Map<Integer, Place> pulled) {}

  /** Why a page ends where it does. */
  enum End {
    HEAD,
    AS_ASKED,
    NO_ROOM
  }

  /** A live entry has its value if that was asked for, and could be read with the others. */
  record Listed(Item item, State state) {
    public Check asCheck() {
      return new Check(item.key(), item.version(), state == State.GONE);
    }
  }

  /**
   * A named consumer says how far it has got. Answered by {@link Held}, once that is saved.
   *
   * @param keepMillis how far behind it may fall and still hold back purging. Zero forgets it
   */
  record Hold(long id, String name, long keepMillis, List<Reached> partitions)
      implements FeedMessage {
    public static final int MAX_CONSUMERS = 8;
    public static final Duration MAX_KEEP = Duration.ofDays(30);
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,24}");

    public static String nameOfMirror(UUID standby) {
      return "standby-" + standby.toString().substring(0, 8);
    }

    public static String checkName(String name) {
      if (!NAME.matcher(name).matches()) {
        throw new IllegalArgumentException(
            "a consumer's name has 1 to 24 letters, digits, dots, dashes or underscores");
      }
      return name;
    }
  }

  /** A consumer has all of a partition's deletes from before this era and time. */
  record Reached(int partition, int era, long asOfMillis) {
    /** The era of a consumer that has nothing yet. */
    public static final int NOTHING = -1;
  }

  /** The partitions that took a {@link Hold}. */
  record Held(long id, List<Integer> partitions) implements FeedMessage {}

  /**
   * Raises the partitions' gates to this one, which takes an admin's rights unless it is the first.
   * Answered by {@link GateStates}, once that is saved.
   */
  record RaiseGates(long id, WriteGate gate, List<Integer> partitions) implements FeedMessage {}

  /** A partition that the shard can't vouch for has no state. */
  record GateStates(long id, List<GateState> states) implements FeedMessage {}

  /**
   * One voter at one instant.
   *
   * @param loss the name or mark of the partition's last accepted loss, or zero
   * @param nowMillis as an {@link Answer}'s
   * @param quiet whether it is closed and whole, and knows of no unfinished write
   * @param sealed whether it has a part in every write
   */
  record GateState(
      int partition,
      Stamp stamp,
      WriteGate gate,
      long loss,
      long nowMillis,
      boolean quiet,
      boolean sealed) {}

  /** Nothing was done, or not all. */
  record Refused(long id, Reason reason) implements FeedMessage {}

  /** Why a shard refused. */
  enum Reason {
    BUSY,
    NOT_UPGRADED,
    FORBIDDEN,
    TOO_MANY_CONSUMERS
  }
}
