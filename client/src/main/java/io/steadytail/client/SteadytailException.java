package io.steadytail.client;

import io.steadytail.client.Operations.Failure;

/** An operation failed. The subclass says whether it may have taken effect. */
public abstract sealed class SteadytailException extends RuntimeException
    permits RefusedException, UncertainException, ForbiddenException {
  private static final long serialVersionUID = 1;

  SteadytailException(String reason) {
    super(reason);
  }

  static SteadytailException of(Failure failure, String reason) {
    return switch (failure) {
      case REFUSED -> new RefusedException(reason);
      case UNCERTAIN -> new UncertainException(reason);
      case FORBIDDEN -> new ForbiddenException(reason);
    };
  }
}
