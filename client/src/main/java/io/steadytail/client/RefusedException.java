package io.steadytail.client;

/** The operation was not applied and never will be. Retrying it is safe. */
public final class RefusedException extends SteadytailException {
  private static final long serialVersionUID = 1;

  public RefusedException(String reason) {
    super(reason);
  }
}
