package io.steadytail.redis.pipeline;

/** The memory and the work that a connection shares with the others of its loop. */
public interface Room {
  /** Takes the bytes if nobody has to wait for that. */
  boolean take(long bytes);

  /** Takes the bytes, or else waits in line. The connection is woken when it should ask again. */
  boolean takeOrQueue(long bytes);

  /** Says that so much of the memory that a command took is its {@link Call#asideBytes}. */
  void setAside(int bytes);

  /** That command has ended. It was {@code served} unless it was refused or is uncertain. */
  void endAside(int bytes, boolean served);

  /** Whether a script may keep a value that it has read, without waiting. */
  boolean hasRoomForScript();

  /** The same, or else it waits in line. It asks this before it takes the memory. */
  boolean mayHoldForScript(int bytes);

  /** Counts a script's value in, and out by a negative amount. */
  void holdForScript(int moreBytes);

  /** Whether a script may take memory for a long reply, or else waits in line. */
  boolean mayHoldForLongReply(int bytes);

  /** Counts that memory in, and out by a negative amount. */
  void holdForLongReply(int moreBytes);

  /** Whether more of scripts' messages may be on their way. Nobody is woken when they may. */
  boolean hasRoomForMessage();

  /** Counts such a message in, and out by a negative amount, even after its connection's end. */
  void holdForMessage(int moreBytes);

  /** Whether a command may start, or else waits in line. One that is alone passes the pipelines. */
  boolean mayWork(boolean writing, boolean alone);

  /** Counts a command's work in as it starts, and out, by a negative amount, as it ends. */
  void work(boolean writing, int moreBytes);
}
