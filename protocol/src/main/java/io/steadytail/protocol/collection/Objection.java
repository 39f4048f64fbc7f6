package io.steadytail.protocol.collection;

/** Ends a command with an error reply. It has no stack trace, to be cheap. */
final class Objection extends RuntimeException {
  private static final long serialVersionUID = 1;

  final String error;

  Objection(String error) {
    super(error, null, false, false);
    this.error = error;
  }

  static Objection syntax() {
    return new Objection("ERR syntax error");
  }
}
