package io.steadytail.redis.script;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** It needs root. See journal/bugs/read-only-proc-stops-scripts.md. */
class WorkerTest {
  private static final int CANNOT_MOUNT = 77;

  /** The mount ends with its namespace. */
  private static final String SCRIPT =
      """
      unshare -m true || exit 77
      exec unshare -m sh -c 'mount -o remount,bind,ro /proc || exit 77; exec "$@"' sh "$@"
      """;

  @Test
  void itGetsReadyWhereProcIsReadOnly() {
    var result =
        Shell.run(
            "sh",
            "-c",
            SCRIPT,
            "sh",
            ProcessHandle.current().info().command().orElseThrow(),
            "-Djava.library.path=" + System.getProperty("java.library.path"),
            "-cp",
            System.getProperty("java.class.path"),
            WorkerTest.class.getName());
    assumeTrue(result.status() != CANNOT_MOUNT, result::toString);
    result.succeeded();
  }

  /** Runs in the namespace, and fails unless the worker gets ready. */
  public static void main(String[] args) throws IOException {
    new Worker().close();
  }
}
