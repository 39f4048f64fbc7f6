package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Makes a node's system calls fail, with strace. */
record Tracer(Server node, Process process) {
  /** Only calls on {@code files} fail, or with none given, on any. */
  static Tracer attach(Server node, String failure, List<Path> files) throws IOException {
    Files.write(node.file("failed"), new byte[0]);
    var command =
        new ArrayList<>(
            List.of(
                "strace",
                "-qf",
                "-s0",
                "--trace=" + failure.split(":", 2)[0],
                "--inject=" + failure,
                "--output=" + node.file("failed"),
                "--attach=" + node.pid()));
    files.forEach(file -> command.add("--trace-path=" + file));
    return new Tracer(node, new ProcessBuilder(command).inheritIO().start());
  }

  static long failedCalls(List<Tracer> tracers) throws IOException {
    long failed = 0;
    for (Tracer tracer : tracers) {
      try (Stream<String> calls = Files.lines(tracer.node.file("failed"))) {
        failed += calls.filter(call -> call.contains("INJECTED")).count();
      }
    }
    return failed;
  }

  static void detach(List<Tracer> tracers, Recorder recorder)
      throws IOException, InterruptedException {
    for (Tracer tracer : tracers) {
      tracer.process.destroy();
      // It can wait for ever to let go of a node that has just ended.
      if (!tracer.process.waitFor(Duration.ofSeconds(10))) {
        tracer.process.destroyForcibly().waitFor();
      }
    }
    long failed = failedCalls(tracers);
    if (failed == 0) {
      throw new IOException("strace failed no call of " + tracers);
    }
    recorder.note(Note.Kind.INFO, failed + " system calls failed");
  }
}
