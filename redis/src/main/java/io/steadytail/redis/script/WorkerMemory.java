package io.steadytail.redis.script;

/** What the processes that run scripts may take of their server's memory. */
public final class WorkerMemory {
  /** What the kernel lets Lua take in each: a script's 64 MiB, and its garbage. */
  public static final long LUA_BYTES = 96 << 20;

  /** For a script's commands. */
  static final long HEAP_BYTES = 64 << 20;

  private static final long JVM_BYTES = 32 << 20;

  public static final long MOST_BYTES = LUA_BYTES + HEAP_BYTES + JVM_BYTES;

  private WorkerMemory() {}
}
