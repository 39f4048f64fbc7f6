package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StandInTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  @Test
  void oneThatMeetsAnErrorReportsItAndGivesTheLoopBack() throws InterruptedException {
    var error = new OutOfMemoryError("of a test");
    var turned = new CompletableFuture<Boolean>();
    var reported = new CompletableFuture<Throwable>();
    var callbacks =
        new Callbacks(
            new Callbacks.Turning() {
              @Override
              public boolean turn() {
                turned.complete(true);
                throw error;
              }

              @Override
              public void wake() {}

              @Override
              public void guarded(Runnable task) {
                try {
                  task.run();
                } catch (OutOfMemoryError cause) {
                  reported.complete(cause);
                }
              }
            });
    callbacks.add(turned::join);
    Thread own = Thread.ofPlatform().daemon().start(callbacks::runDue);

    assertThat(own.join(PATIENCE)).isTrue();
    assertThat(reported).succeedsWithin(PATIENCE).isSameAs(error);
    callbacks.end();
  }
}
