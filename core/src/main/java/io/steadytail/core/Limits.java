package io.steadytail.core;

/** The sizes that every interface accepts. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 1024;
  public static final int MAX_VALUE_BYTES = 4 << 20;

  private Limits() {}
}
