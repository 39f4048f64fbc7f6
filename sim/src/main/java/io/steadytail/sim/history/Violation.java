package io.steadytail.sim.history;

/** A promise that a run broke. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  /** The key that it concerns, or empty. */
  private final String key;

  public Violation(String message) {
    this("", message);
  }

  public Violation(String key, String message) {
    super(message);
    this.key = key;
  }

  public String key() {
    return key;
  }
}
