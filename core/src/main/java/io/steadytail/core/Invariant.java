package io.steadytail.core;

/** Always-on checks. A broken invariant stops the node; bad input never reaches one. */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean holds, String rule) {
    if (!holds) {
      throw new AssertionError("broken invariant: " + rule);
    }
  }
}
