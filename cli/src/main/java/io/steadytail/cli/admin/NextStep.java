package io.steadytail.cli.admin;

/** What several commands tell an operator to do next. */
final class NextStep {
  static final String OPEN =
      "If it should be the primary, and no other cluster is, run: steadytail standby open";

  private NextStep() {}
}
