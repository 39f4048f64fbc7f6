package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.Epoll;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoanTest {
  private final List<Throwable> thrown = new CopyOnWriteArrayList<>();
  private final NettyLoop loop = NettyLoop.forCallers("test", thrown::add);
  private int unguarded;

  @BeforeEach
  void needEpoll() {
    assumeTrue(Epoll.isAvailable());
  }

  @AfterEach
  void close() {
    loop.close();
    assertThat(thrown).isEmpty();
  }

  @Test
  void aBorrowersTimersRunOnTheLoopUnlessCancelled() {
    List<String> ran = new CopyOnWriteArrayList<>();
    var first = new CompletableFuture<String>();
    var second = new CompletableFuture<String>();
    borrow(
        () -> {
          assertThat(loop.inLoop()).isTrue();
          loop.schedule(0, () -> ran.add("cancelled")).cancel();
          loop.schedule(5_000_000, () -> first.complete(Thread.currentThread().getName()));
          loop.schedule(0, () -> second.complete(Thread.currentThread().getName()));
        });

    assertThat(List.of(first.join(), second.join())).allMatch(name -> name.startsWith("test"));
    assertThat(ran).isEmpty();
    assertThat(loop.inLoop()).isFalse();
  }

  @Test
  void nothingIsLentIfTheHeapWasFullAsTheTimerWasRegistered() throws Exception {
    InvocationHandler fullHeap =
        (_, _, _) -> {
          throw new OutOfMemoryError("injected");
        };
    Class<?>[] type = {IoEventLoop.class};
    var failing = (IoEventLoop) Proxy.newProxyInstance(getClass().getClassLoader(), type, fullHeap);
    var loan = new Loan();
    assertThatThrownBy(() -> loan.start(failing)).hasMessage("injected");
    loan.offer();

    assertThat(loan.tryBorrow()).isFalse();
    loan.close();
  }

  @Test
  void aLoopThatIsAwakeIsNotLent() {
    var entered = new CompletableFuture<Boolean>();
    var release = new CompletableFuture<Boolean>();
    loop.execute(
        () -> {
          entered.complete(loop.tryRunHere(() -> {}));
          release.join();
        });

    assertThat(entered.join()).isFalse();
    assertThat(loop.tryRunHere(() -> {})).isFalse();
    release.complete(true);
  }

  @Test
  void borrowersTimersAndFlushesNeverRunAtOnceAndNoneIsLost() throws InterruptedException {
    int callers = 4;
    int each = 500;
    var done = new CountDownLatch(3 * callers * each);
    Runnable count =
        () -> {
          int before = unguarded;
          LockSupport.parkNanos(1000);
          unguarded = before + 1;
          done.countDown();
        };
    Runnable call =
        () -> {
          count.run();
          loop.schedule(1000, count);
          loop.atEndOfTurn(count);
        };
    for (int i = 0; i < callers; i++) {
      Thread.Builder builder = i % 2 == 0 ? Thread.ofPlatform() : Thread.ofVirtual();
      builder.start(
          () -> {
            for (int n = 0; n < each; n++) {
              borrow(call);
            }
          });
    }
    done.await();

    borrow(() -> assertThat(unguarded).isEqualTo(3 * callers * each));
  }

  private void borrow(Runnable call) {
    while (!loop.tryRunHere(call)) {
      LockSupport.parkNanos(1000);
    }
  }
}
