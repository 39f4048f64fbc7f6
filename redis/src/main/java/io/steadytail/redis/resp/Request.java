package io.steadytail.redis.resp;

/** What {@link RequestParser} found. */
public sealed interface Request {
  /** A command's name and then its arguments. */
  record Words(byte[][] words) implements Request {}

  /** Past a limit. The parser skips the rest of it, so the connection stays usable. */
  record TooLarge(String error) implements Request {}

  /** Not the Redis protocol. Nothing after it can be trusted to be a command. */
  record Malformed(String error) implements Request {}
}
