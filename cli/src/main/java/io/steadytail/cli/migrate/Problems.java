package io.steadytail.cli.migrate;

import io.steadytail.cli.CommandFailure;
import java.util.List;

/** Reports all that is wrong at once, so that one problem never hides another. */
final class Problems {
  private Problems() {}

  static String describe(List<String> problems) {
    return String.join(". Also, ", problems);
  }

  static void failIfAny(List<String> problems) {
    if (!problems.isEmpty()) {
      throw new CommandFailure(describe(problems));
    }
  }
}
