package io.steadytail.cli;

/** Ends a command with a one-line message and exit status 1, unless it names another. */
public final class CommandFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  final int status;

  public CommandFailure(String message) {
    this(message, 1);
  }

  CommandFailure(String message, int status) {
    super(message);
    this.status = status;
  }
}
