package io.steadytail.testkit;

import io.steadytail.core.Loop;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;

/** Admits every request, and runs every slice on the loop's next turn. */
public final class UnlimitedPacer implements Pacer {
  private final Loop loop;

  public UnlimitedPacer(Loop loop) {
    this.loop = loop;
  }

  @Override
  public void submit(Work work, Cost cost, Runnable slice) {
    loop.execute(slice);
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
