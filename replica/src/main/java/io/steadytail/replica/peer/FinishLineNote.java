package io.steadytail.replica.peer;

/**
 * What a page that falls short of the head says of its pull's finish line.
 *
 * @param ticket for the next call to show. It works once
 */
public record FinishLineNote(Stage stage, long ticket) {
  /** Where the pull stands. */
  public enum Stage {
    NONE,
    /** The finish line is the sender's head as it read this page. Any earlier one is void. */
    SET,
    AHEAD,
    /** With this page, the caller has been told of all that the sender held when it was set. */
    REACHED
  }

  /** In a call, it asks for no finish line. */
  public static final long NO_TICKET = 0;

  /** In a call, it asks for a new finish line. */
  public static final long FIRST_TICKET = 1;

  public static final FinishLineNote NONE = new FinishLineNote(Stage.NONE, NO_TICKET);
  public static final FinishLineNote REACHED = new FinishLineNote(Stage.REACHED, NO_TICKET);
}
