package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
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

  @Test
  void oneThatClosesTheLoopFirstPassesOnEveryCallback() {
    var fatal = new CompletableFuture<Throwable>();
    var loop = new NettyLoop("closing", fatal::complete);
    var blocking = new CompletableFuture<Boolean>();
    var last = new CompletableFuture<Boolean>();
    loop.execute(
        () ->
            loop.callBack(
                () -> {
                  blocking.complete(true);
                  last.join();
                }));
    assertThat(blocking).succeedsWithin(PATIENCE);

    loop.execute(
        () -> {
          loop.callBack(() -> {});
          loop.execute(() -> loop.callBack(() -> last.complete(true)));
          loop.execute(loop::close);
          // Using up the quantum puts those tasks after this turn's callbacks.
          LockSupport.parkNanos(5_000_000);
        });

    assertThat(last).succeedsWithin(PATIENCE);
    assertThat(loop.eventLoop().terminationFuture()).succeedsWithin(PATIENCE);
    assertThat(fatal).isNotDone();
  }
}
