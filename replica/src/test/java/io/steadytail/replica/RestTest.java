package io.steadytail.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.engine.WritableStore;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class RestTest implements Rig.Parts {
  private static final int PARTITIONS = 16;
  private static final int PINGS = 100;

  private int looksForExpiredKeys;

  @Override
  public WritableStore store(WritableStore real) {
    return (WritableStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {WritableStore.class},
            (_, method, arguments) -> {
              looksForExpiredKeys += method.getName().equals("expired") ? 1 : 0;
              return method.invoke(real, arguments);
            });
  }

  @Test
  void idleReplicasSkipMostTicks() {
    Rig rig = new Rig(PARTITIONS, 4, this);
    rig.idle();
    looksForExpiredKeys = 0;

    rig.world.runFor(Rig.FAST.pingInterval().multipliedBy(PINGS));

    int atEveryTick = 3 * PARTITIONS * PINGS;
    assertThat(looksForExpiredKeys).isBetween(atEveryTick / 6, atEveryTick / 3);
  }
}
