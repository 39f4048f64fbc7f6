package io.steadytail.client;

/** A call changed nothing, because it does not suit the key's value or its type. */
public final class WrongValueException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public WrongValueException(String reason) {
    super(reason);
  }
}
