package io.steadytail.redis.pipeline;

/** The memory that a connection shares with the others of its loop. */
public interface Room {
  /** Takes the bytes if nobody has to wait for that. */
  boolean take(long bytes);

  /** Takes the bytes, or else waits in line. The connection is woken when it should ask again. */
  boolean takeOrQueue(long bytes);
}
