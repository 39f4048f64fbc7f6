package io.steadytail.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.files.FileDisk;
import io.steadytail.engine.log.HighWater;
import io.steadytail.testkit.UnlimitedPacer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FewDescriptorsTest {
  @AutoClose private final ThreadLoop loop = new ThreadLoop();
  private final AtomicInteger scrubSteps = new AtomicInteger();

  @Test
  void aRunThatIsMergedAwayUnderTheScrubIsNoDiskError(@TempDir Path folder) {
    try (var disk = new FileDisk(loop, folder, false)) {
      disk.keepOpenAtMost(2);
      var pacer = new UnlimitedPacer(loop, this::delayNanos);
      var settings = EngineSettings.tiny();
      var memory = new MemoryBudget(settings, 1);
      LsmStore store =
          loop.await(
              done ->
                  LsmStore.open(
                      loop,
                      disk,
                      pacer,
                      settings,
                      memory,
                      new HighWater(),
                      StoreRig.CLUSTER,
                      done));

      for (int i = 1; scrubSteps.get() < 3; i++) {
        var item =
            new Item(
                StoreRig.bytes("k".repeat(900) + i % 10),
                new Version(i, 1, 0),
                Item.NEVER,
                new byte[2000]);
        boolean _ =
            loop.await(
                done -> {
                  store.put(0, item, Work.FOREGROUND);
                  store.whenDurable(() -> done.succeeded(true));
                });
      }

      EngineStats stats = loop.call(store::stats);
      loop.execute(store::close);
      assertThat(stats.diskErrors()).isZero();
    }
  }

  private long delayNanos(Work work) {
    return work == Work.SCRUB && scrubSteps.incrementAndGet() == 1 ? 1_500_000_000 : 0;
  }
}
