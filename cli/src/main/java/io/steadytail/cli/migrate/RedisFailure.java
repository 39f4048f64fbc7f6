package io.steadytail.cli.migrate;

import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.exceptions.JedisAccessControlException;
import redis.clients.jedis.exceptions.JedisException;

/** Redis can't be used, or is no longer what it was. A follower waits, and copies again. */
final class RedisFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  RedisFailure(String message) {
    super(message);
  }

  RedisFailure(HostAndPort address, JedisException failure) {
    super(
        "can't use Redis at %s: %s%s"
            .formatted(
                address,
                failure.getMessage(),
                failure.getCause() == null ? "" : " (" + failure.getCause().getMessage() + ")"),
        failure);
  }

  /** Why it happened, unless only an operator can mend it. */
  String reasonIfTemporary() {
    if (getCause() instanceof JedisAccessControlException) {
      throw this;
    }
    return reason();
  }

  String reason() {
    return String.valueOf(getMessage());
  }
}
