package io.steadytail.client;

import io.steadytail.core.ValueType;

/** A call changed nothing, because it does not suit the key's value or its type. */
public final class WrongValueException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public WrongValueException(String reason) {
    super(reason);
  }

  static WrongValueException holding(ValueType type) {
    return new WrongValueException("the key holds a " + type.redisName());
  }
}
