package io.steadytail.testkit;

/**
 * Marks a test of an open bug as expected to fail. The README's known issues describe each one.
 *
 * <p>The test passes only while its body fails for the bug's own reason, so a cure turns it red.
 */
public final class KnownBug {
  /** Asserts what the product promises. */
  public interface Body {
    void run() throws Exception;
  }

  private KnownBug() {}

  /** Runs the body, which must fail an assertion whose message contains {@code reason}. */
  public static void expectFailure(String reason, Body body) throws Exception {
    try {
      body.run();
    } catch (AssertionError failure) {
      if (String.valueOf(failure.getMessage()).contains(reason)) {
        return;
      }
      throw failure;
    }
    throw new AssertionError(
        "\"" + reason + "\" no longer shows: make this a plain test, and end its known issue");
  }
}
