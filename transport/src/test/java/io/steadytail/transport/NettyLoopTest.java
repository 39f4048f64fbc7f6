package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyLoopTest {
  private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();

  @Test
  void flushesFollowTasksAndACancelledTimerNeverRuns() throws Exception {
    try (var loop = new NettyLoop("test", fatal::complete)) {
      var order = new ArrayList<String>();
      var done = new CompletableFuture<List<String>>();
      loop.execute(
          () -> {
            loop.atEndOfTurn(() -> order.add("flush"));
            loop.schedule(0, () -> order.add("cancelled")).cancel();
            loop.schedule(1_000_000, () -> done.complete(order));
            order.add("task");
          });
      assertThat(done.get()).containsExactly("task", "flush");
    }
  }

  @Test
  void aTaskThatDefersItselfForEverLetsTimersRun() throws Exception {
    try (var loop = new NettyLoop("test", fatal::complete)) {
      var fired = new CompletableFuture<Boolean>();
      loop.execute(
          new Runnable() {
            @Override
            public void run() {
              if (!fired.isDone()) {
                loop.execute(this);
              }
            }
          });
      loop.schedule(5_000_000, () -> fired.complete(true));
      assertThat(fired.get()).isTrue();
    }
  }

  @Test
  void whatATimerThrowsIsFatal() throws Exception {
    try (var loop = new NettyLoop("test", fatal::complete)) {
      loop.schedule(
          0,
          () -> {
            throw new AssertionError("broken");
          });
      assertThat(fatal.get()).hasMessage("broken");
    }
  }
}
