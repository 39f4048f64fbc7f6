package io.steadytail.testkit;

import io.steadytail.core.Loop;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;

/** Admits every request, and runs every slice, whatever it costs. */
public final class UnlimitedPacer implements Pacer {
  private final Map<Work, Queue<Runnable>> queues = new EnumMap<>(Work.class);
  private final BiConsumer<Work, Runnable> later;
  private final Map<Work, Double> debts = new EnumMap<>(Work.class);
  private int fullReports;

  /** Runs each slice on the loop's next turn. */
  public UnlimitedPacer(Loop loop) {
    later = (_, turn) -> loop.execute(turn);
  }

  /** Makes each slice wait, so that background jobs overlap each other and the calls of a test. */
  public UnlimitedPacer(Loop loop, ToLongFunction<Work> delayNanos) {
    later = (work, turn) -> loop.schedule(delayNanos.applyAsLong(work), turn);
  }

  @Override
  public void submit(Work work, Cost cost, Runnable slice) {
    Queue<Runnable> queue = queues.computeIfAbsent(work, _ -> new ArrayDeque<>());
    queue.add(slice);
    later.accept(work, () -> queue.remove().run());
  }

  @Override
  public void reportDebt(Work work, double urgency) {
    debts.put(work, urgency);
  }

  public double debt(Work work) {
    return debts.getOrDefault(work, 0.0);
  }

  @Override
  public boolean admitRead(boolean hedge, boolean fromDisk) {
    return true;
  }

  @Override
  public boolean admitWrite() {
    return true;
  }

  @Override
  public void reportFull() {
    fullReports++;
  }

  public int fullReports() {
    return fullReports;
  }

  @Override
  public int lagMicros() {
    return 0;
  }

  @Override
  public void reportClientLatency(int micros) {}
}
