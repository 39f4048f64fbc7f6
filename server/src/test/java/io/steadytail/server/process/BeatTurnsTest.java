package io.steadytail.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import io.steadytail.testkit.SimWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BeatTurnsTest {
  @Test
  void aBeatGoesOnWithoutItsTurnAndAsksForOnlyOneAtATime() {
    var world = new SimWorld(1);
    var pacer = new HoldingPacer();
    var turns = new BeatTurns(world.newLoop(), pacer);

    turns.await();
    turns.await();
    world.await(() -> !pacer.held.isEmpty());
    assertThat(pacer.held).hasSize(1);

    pacer.held.removeFirst().run();
    turns.await();
    world.await(() -> !pacer.held.isEmpty());
    assertThat(pacer.held).hasSize(1);
  }

  private static final class HoldingPacer implements Pacer {
    final List<Runnable> held = new ArrayList<>();

    @Override
    public void submit(Work work, Cost cost, Runnable slice) {
      held.add(slice);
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
    public int lagMicros() {
      return 0;
    }

    @Override
    public void reportClientLatency(int micros) {}
  }
}
