package io.steadytail.compat;

import java.io.IOException;
import java.util.List;

/**
 * A stock client, behind the calls that the shared checks make. A call is a Redis command, or:
 *
 * <ul>
 *   <li>{@code scan PATTERN}, a whole scan;
 *   <li>{@code pipeline KEY VALUE...}, which sets and gets each value without waiting;
 *   <li>{@code churn KEY...}, which sets all keys and then deletes them without waiting, and
 *       returns those whose delete succeeded;
 *   <li>{@code reload}, which has ioredis load the topology again;
 *   <li>{@code nodes}, the number of nodes that a cluster client knows.
 * </ul>
 */
interface Driver extends AutoCloseable {
  /** Returns a string, a long, null or a list of those. An error reply is thrown. */
  Object call(String name, List<String> args) throws IOException;

  default Object call(String name, String... args) throws IOException {
    return call(name, List.of(args));
  }

  @Override
  void close() throws IOException;
}
