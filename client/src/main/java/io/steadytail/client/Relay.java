package io.steadytail.client;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import org.jspecify.annotations.Nullable;

/** Passes everything on to a caller. */
class Relay<T extends @Nullable Object> implements Outcome<T> {
  final Outcome<T> caller;

  Relay(Outcome<T> caller) {
    this.caller = caller;
  }

  @Override
  public void succeeded(T result) {
    caller.succeeded(result);
  }

  @Override
  public void failed(Failure failure, String reason) {
    caller.failed(failure, reason);
  }

  @Override
  public void waited(String account) {
    caller.waited(account);
  }

  @Override
  public boolean holdsUpReads() {
    return caller.holdsUpReads();
  }

  @Override
  public boolean isAwaited() {
    return caller.isAwaited();
  }
}
