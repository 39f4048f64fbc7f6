package io.steadytail.engine.files;

/** Lets a loop wait for a file descriptor along with its sockets. */
public interface Readiness {
  /**
   * Runs a task on the loop whenever the descriptor is readable. Call it on the loop.
   *
   * @return ends the watch
   */
  Runnable watch(int descriptor, Runnable whenReadable);
}
