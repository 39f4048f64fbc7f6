package io.steadytail.client;

/** The operation was not applied, because the client's user lacks the right. */
public final class ForbiddenException extends SteadytailException {
  private static final long serialVersionUID = 1;

  public ForbiddenException(String reason) {
    super(reason);
  }
}
