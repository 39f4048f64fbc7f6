package io.steadytail.client;

import io.steadytail.client.Operations.Failure;

/** An operation failed. The subclass says whether it may have taken effect. */
public abstract sealed class SteadytailException extends RuntimeException
    permits RefusedException, UncertainException, ForbiddenException {
  private static final long serialVersionUID = 1;

  SteadytailException(String reason) {
    super(reason);
  }

  /**
   * Has no stack until {@link #traceHere}. The loop's would say nothing, and filling it in costs
   * more than an operation does, just when the client is refusing because it has no time.
   */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }

  /** Takes the stack of the thread that is about to throw it. */
  SteadytailException traceHere() {
    var unused = super.fillInStackTrace();
    return this;
  }

  static SteadytailException of(Failure failure, String reason) {
    return switch (failure) {
      case REFUSED -> new RefusedException(reason);
      case UNCERTAIN -> new UncertainException(reason);
      case FORBIDDEN -> new ForbiddenException(reason);
    };
  }
}
