package io.steadytail.faults.load;

import java.util.List;

/** One client's way into the cluster. It never sends a request twice. */
interface Route extends AutoCloseable {
  String name();

  /** Whether it takes pipelines, and writes of several keys. */
  default boolean speaksRedis() {
    return true;
  }

  /** Sends requests that must take effect in this order, and answers each. */
  List<Answer> send(List<Request> requests);

  @Override
  default void close() {}
}
