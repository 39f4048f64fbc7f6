package io.steadytail.client;

/** A conditional write was not applied, because it does not suit the key's value. */
public final class WrongValueException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public WrongValueException(String reason) {
    super(reason);
  }
}
