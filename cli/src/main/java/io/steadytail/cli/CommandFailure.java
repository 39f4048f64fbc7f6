package io.steadytail.cli;

/** Ends a command with a one-line message and exit status 1. */
public final class CommandFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CommandFailure(String message) {
    super(message);
  }
}
