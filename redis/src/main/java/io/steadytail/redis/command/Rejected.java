package io.steadytail.redis.command;

import io.steadytail.redis.resp.Resp;

/** A command that gets an error reply without running. It has no stack trace, to be cheap. */
final class Rejected extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String error;
  private final boolean asInRedis;

  Rejected(String error) {
    this(error, true);
  }

  private Rejected(String error, boolean asInRedis) {
    super(error, null, false, false);
    this.error = error;
    this.asInRedis = asInRedis;
  }

  /** For a command that Redis would run. */
  static Rejected unlikeRedis(String error) {
    return new Rejected(error, false);
  }

  static Rejected syntax() {
    return new Rejected("ERR syntax error");
  }

  static Rejected wrongCount(String command) {
    return new Rejected("ERR wrong number of arguments for '" + command + "' command");
  }

  boolean isAsInRedis() {
    return asInRedis;
  }

  Resp reply() {
    return Resp.error(error);
  }
}
