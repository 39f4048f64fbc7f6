package io.steadytail.engine;

import io.steadytail.core.Loop;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.ToLongFunction;

/** Makes each slice wait, so that background jobs overlap each other and the calls of a test. */
final class SlowPacer implements Pacer {
  private final Map<Work, Queue<Runnable>> queues = new EnumMap<>(Work.class);
  private final Loop loop;
  private final ToLongFunction<Work> delayNanos;

  SlowPacer(Loop loop, ToLongFunction<Work> delayNanos) {
    this.loop = loop;
    this.delayNanos = delayNanos;
  }

  @Override
  public void submit(Work work, Cost cost, Runnable slice) {
    Queue<Runnable> queue = queues.computeIfAbsent(work, _ -> new ArrayDeque<>());
    queue.add(slice);
    loop.schedule(delayNanos.applyAsLong(work), () -> queue.remove().run());
  }

  @Override
  public void reportDebt(Work work, double urgency) {}

  @Override
  public boolean admitRead(boolean hedge, boolean fromDisk) {
    return true;
  }

  @Override
  public boolean admitWrite() {
    return true;
  }

  @Override
  public void reportFull() {}

  @Override
  public int queueMicros() {
    return 0;
  }

  @Override
  public void reportClientLatency(int micros) {}
}
