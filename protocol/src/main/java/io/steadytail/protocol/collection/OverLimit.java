package io.steadytail.protocol.collection;

/**
 * Ends a command that Redis would have run, and we can't. Unlike an {@link Objection}, it is no
 * error that the author of a script has planned for.
 */
public final class OverLimit extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String error;

  public OverLimit(String error) {
    super(error, null, false, false);
    this.error = error;
  }

  public Result.Problem problem() {
    return new Result.Problem(error);
  }
}
