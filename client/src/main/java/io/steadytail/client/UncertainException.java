package io.steadytail.client;

/** The write may have taken effect, may do so later, or may never. */
public final class UncertainException extends SteadytailException {
  private static final long serialVersionUID = 1;

  public UncertainException(String reason) {
    super(reason);
  }
}
