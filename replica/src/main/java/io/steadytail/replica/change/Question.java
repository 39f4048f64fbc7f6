package io.steadytail.replica.change;

import org.jspecify.annotations.Nullable;

/**
 * What the coordinator of the request at a place in a batch is asked.
 *
 * @param answers those that it would get, if its receipt will have only a digest (C6)
 */
public record Question(int place, byte @Nullable [] answers) {
  public int shownBytes() {
    return answers == null ? 0 : answers.length;
  }
}
