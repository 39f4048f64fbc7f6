package io.steadytail.client;

import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Watch;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Quorum operations, as one loop offers them. Calls are made, and outcomes heard, on that loop,
 * unless whoever hands these out says otherwise. Deadlines are on its monotonic clock. Arrays are
 * shared, so nobody changes them.
 */
public interface Operations {
  /** Succeeds with null if the key is absent. */
  void read(byte[] key, boolean withValue, long deadlineNanos, Outcome<@Nullable Found> outcome);

  /**
   * Reads for commands that {@linkplain Commands#areQuery only look}. If the collection is large, a
   * replica runs them, and what is found holds their answers. {@link Commands#lookAt} takes either.
   */
  default void query(
      byte[] key, List<Command> commands, long deadlineNanos, Outcome<@Nullable Found> outcome) {
    read(key, true, deadlineNanos, outcome);
  }

  /** A {@link #read}, with what {@link Command.IfUnchanged} needs to notice any later write. */
  void watch(byte[] key, boolean withValue, long deadlineNanos, Outcome<Watched> outcome);

  /** Reads a value and the time. It is served whenever a plain read is, which a watch is not. */
  void readWithTime(byte[] key, long deadlineNanos, Outcome<Timed> outcome);

  /** Succeeds with whether the key seemed to exist just before, which is not atomic. */
  void put(byte[] key, byte[] value, Expiry expiry, long deadlineNanos, Outcome<Boolean> outcome);

  /**
   * A plain write of a stored value. Replicas take a collection that fits in one message only from
   * a mirror (R16).
   */
  default void copy(
      byte[] key,
      byte[] value,
      ValueType type,
      Expiry expiry,
      long deadlineNanos,
      Outcome<Boolean> outcome) {
    throw new UnsupportedOperationException("only a coordinator copies values");
  }

  /** Succeeds with whether the key seemed to exist just before, which is not atomic. */
  void delete(byte[] key, long deadlineNanos, Outcome<Boolean> outcome);

  /**
   * Runs commands on one key, in order and at one instant, and succeeds with an answer for each. If
   * they begin with {@link Command.Atomically}, they may name further keys of its slot. The
   * commands' and the answers' arrays stay shared after it has ended.
   */
  void change(
      byte[] key, List<Command> commands, long deadlineNanos, Outcome<List<Answer>> outcome);

  /**
   * Lists about {@code count} keys. A whole scan starts and ends at cursor zero.
   *
   * @param toDelete whether to list the keys that a failed write may yet create too
   */
  void scan(
      long cursor, int count, boolean toDelete, long deadlineNanos, Outcome<ScanPage> outcome);

  /** The same, for the keys that exist. */
  default void scan(long cursor, int count, long deadlineNanos, Outcome<ScanPage> outcome) {
    scan(cursor, count, false, deadlineNanos, outcome);
  }

  /** Whether the cluster is known to take requests on several keys. Only a coordinator knows. */
  default boolean hasTransactions() {
    return false;
  }

  /** Whether a node's links are known to be down or dead. False says nothing. */
  default boolean seemsDown(int nodeId) {
    return false;
  }

  /**
   * Asks a node that has not been heard lately, so that {@link #seemsDown} soon knows. Of one that
   * has been, it returns whether that said that it is warm.
   */
  default Optional<Boolean> probe(int nodeId) {
    return Optional.of(true);
  }

  /** Hears how an operation ended. It succeeds or fails once, maybe within the call. */
  interface Outcome<T extends @Nullable Object> {
    /** The reason for failing a write that is not {@link #isAwaited awaited}. */
    String GONE = "its client had closed the connection";

    void succeeded(T result);

    void failed(Failure failure, String reason);

    /** May come just before the end of a slow operation, to say what each replica did. */
    default void waited(String account) {}

    /**
     * Whether reads are likely to wait for this write, as they do where replies leave in order.
     * Replicas then commit it about 2 ms sooner, which costs them CPU and padding.
     */
    default boolean holdsUpReads() {
      return false;
    }

    /**
     * Whether the caller of a write still waits, as of this very moment. One that has gone may have
     * written the key again, so the write asks this once its rank is fixed, and else is refused. It
     * may be asked on any thread.
     */
    default boolean isAwaited() {
      return true;
    }
  }

  /** Why an operation failed. */
  enum Failure {
    /** Not applied, and worth retrying. */
    REFUSED,
    /** A write that may or may not take effect. */
    UNCERTAIN,
    /** Not applied: the caller lacks the right. */
    FORBIDDEN
  }

  /**
   * A key that exists.
   *
   * @param value null unless it was asked for
   * @param expiresAtMillis Unix time, or zero for never
   * @param ttlMillis what is left of its life by the replicas' clocks, or -1 if it never expires.
   *     It is {@link #UNKNOWN_TTL} while those clocks disagree
   */
  record Found(
      byte @Nullable [] value,
      int valueBytes,
      long expiresAtMillis,
      long ttlMillis,
      ValueType type) {
    public static final long UNKNOWN_TTL = Long.MIN_VALUE;

    /** A string. */
    public Found(byte @Nullable [] value, int valueBytes, long expiresAtMillis, long ttlMillis) {
      this(value, valueBytes, expiresAtMillis, ttlMillis, ValueType.STRING);
    }

    public Content content() {
      return new Content(value, valueBytes, expiresAtMillis, type);
    }

    /** As found at a time, which is zero if it is not known. */
    public static Found at(
        long nowMillis, byte @Nullable [] value, int bytes, long expiresAtMillis, ValueType type) {
      long left = nowMillis == 0 ? UNKNOWN_TTL : Math.max(0, expiresAtMillis - nowMillis);
      return new Found(
          value, bytes, expiresAtMillis, expiresAtMillis == Item.NEVER ? -1 : left, type);
    }
  }

  /**
   * A key as it was when a watch began.
   *
   * @param found null if it was absent
   * @param nowMillis the time by the replicas' clocks, or zero while those disagree
   */
  record Watched(Watch watch, @Nullable Found found, long nowMillis) {}

  /** The parts of a {@link Watched} that need no watch. */
  record Timed(@Nullable Found found, long nowMillis) {}

  /** One step of a scan, with each key's type. */
  record ScanPage(List<byte[]> keys, List<ValueType> types, long nextCursor) {
    public List<byte[]> keysOf(ValueType type) {
      return IntStream.range(0, keys.size())
          .filter(i -> types.get(i) == type)
          .mapToObj(keys::get)
          .toList();
    }
  }
}
