package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.transport.NettyLoop;
import org.jspecify.annotations.Nullable;

/** Tells an application's callback of an outcome at a point where the loop can do without it. */
record Later<T extends @Nullable Object>(NettyLoop loop, Outcome<T> callback)
    implements Outcome<T> {
  @Override
  public void succeeded(T result) {
    tell(() -> callback.succeeded(result));
  }

  @Override
  public void failed(Failure failure, String reason) {
    tell(() -> callback.failed(failure, reason));
  }

  @Override
  public boolean isAwaited() {
    return callback.isAwaited();
  }

  /** A call that is refused at once is still on its caller's thread. */
  private void tell(Runnable telling) {
    if (loop.inLoop()) {
      loop.callBack(telling);
    } else {
      telling.run();
    }
  }
}
