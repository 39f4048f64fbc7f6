package io.steadytail.bench.driver;

/** Chooses a command's connection. Any thread may call it. */
interface RedisRouting {
  /** Whether the keys of one command must share a slot. */
  boolean isBySlot();

  void send(RedisPool.Call<?> call, boolean writes);
}
