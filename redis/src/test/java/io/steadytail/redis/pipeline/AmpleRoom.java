package io.steadytail.redis.pipeline;

import io.steadytail.client.Operations;
import io.steadytail.core.Loop;

/** The room of a pipeline that has its loop to itself, and no socket. */
public final class AmpleRoom implements Room {
  /** If not, it is granted only to those who would wait in line for it. */
  public boolean memoryIsFree = true;

  public Pipeline newPipeline(Loop loop, Operations operations, Runnable onProgress) {
    var guard = new WriteGuard(new Pulse(() -> 0), () -> false, 128 << 10);
    return new Pipeline(
        loop, operations, this, () -> false, guard, onProgress, new Traffic(), _ -> {});
  }

  @Override
  public boolean take(long bytes) {
    return memoryIsFree;
  }

  @Override
  public boolean takeOrQueue(long bytes) {
    return true;
  }

  @Override
  public boolean mayWork(boolean writing, boolean alone) {
    return true;
  }

  @Override
  public boolean hasRoomForScript() {
    return true;
  }

  @Override
  public boolean mayHoldForScript(int bytes) {
    return true;
  }

  @Override
  public void holdForScript(int moreBytes) {}

  @Override
  public boolean mayHoldForLongReply(int bytes) {
    return true;
  }

  @Override
  public void holdForLongReply(int moreBytes) {}

  @Override
  public boolean hasRoomForMessage() {
    return true;
  }

  @Override
  public void holdForMessage(int moreBytes) {}

  @Override
  public void setAside(int bytes) {}

  @Override
  public void endAside(int bytes, boolean served) {}

  @Override
  public void work(boolean writing, int moreBytes) {}
}
