package io.steadytail.bench.rig;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Starts processes that cannot outlive this one. The kernel signals a child when the thread that
 * started it ends, so they are all started by one thread that lasts.
 */
final class Children implements AutoCloseable {
  private final ExecutorService parent =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("children").daemon().factory());
  private final List<Process> started = new CopyOnWriteArrayList<>();

  synchronized Process start(ProcessBuilder builder) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("setpriv", "--pdeathsig", "KILL"));
    command.addAll(builder.command());
    try {
      Process process = parent.submit(builder.command(command)::start).get();
      started.add(process);
      return process;
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    }
  }

  @Override
  public synchronized void close() {
    started.forEach(Process::destroyForcibly);
    started.forEach(process -> process.onExit().join());
    parent.shutdown();
  }
}
