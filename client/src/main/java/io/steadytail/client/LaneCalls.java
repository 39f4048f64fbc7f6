package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.transport.NettyLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The calls that an application has started on a lane itself. Their callbacks share state with its
 * other code there, so if the loop is abandoned they are told one by one, once it has ended.
 */
final class LaneCalls {
  private final NettyLoop loop;
  private final Set<Call<?>> open = new HashSet<>();

  LaneCalls(NettyLoop loop) {
    this.loop = loop;
  }

  <T extends @Nullable Object> Outcome<T> add(Outcome<T> caller, boolean writes) {
    var call = new Call<T>(caller, writes);
    open.add(call);
    return call;
  }

  /**
   * Call it once the loop has ended. A callback may start another call, so this may be repeated.
   */
  boolean endAll(String reason) {
    for (Call<?> call : List.copyOf(open)) {
      open.remove(call);
      try {
        call.caller.failed(call.writes ? Failure.UNCERTAIN : Failure.REFUSED, reason);
      } catch (Throwable cause) {
        Lanes.log("a callback failed", cause);
      }
    }
    return open.isEmpty();
  }

  private final class Call<T extends @Nullable Object> extends Relay<T> {
    private final boolean writes;

    Call(Outcome<T> caller, boolean writes) {
      super(caller);
      this.writes = writes;
    }

    @Override
    public void succeeded(T result) {
      if (!loop.isAbandoned() && open.remove(this)) {
        caller.succeeded(result);
      }
    }

    @Override
    public void failed(Failure failure, String reason) {
      if (!loop.isAbandoned() && open.remove(this)) {
        caller.failed(failure, reason);
      }
    }
  }
}
