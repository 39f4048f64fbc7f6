package io.steadytail.redis.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.core.Loop;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.change.Interpreter.Job;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a server's scripts in child processes, since only the kernel can stop all that Lua may do.
 * One starts with the server, and a few more if jobs queue. Any loop may use it.
 */
public final class Workers implements Interpreter, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Workers.class);

  /** Within the time of a Redis command, so that its client hears why it was refused. */
  private static final Duration PATIENCE = Duration.ofMillis(1200);

  private static final Duration LONG_WAIT = Duration.ofMillis(20);
  private static final Duration RETRY = Duration.ofSeconds(10);
  private static final long MOST_QUEUED_BYTES = 64 << 20;
  private static final int JOB_BYTES = 1024;

  private static final byte[] STOPPED =
      "-ERR the script took too much time, memory or stack, and changed nothing\r\n"
          .getBytes(UTF_8);

  private final BlockingQueue<Task> queue = new LinkedTransferQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Semaphore wanted = new Semaphore(1);

  /** The processes that run or are starting. One that has failed to start counts once it runs. */
  private final AtomicInteger sound = new AtomicInteger();

  private final Duration patience;
  private final List<Thread> threads;

  /**
   * Call it on a thread that is bound to no core, since the workers would be too.
   *
   * @param spareBytes what those after the first may take
   */
  public static Workers start(long spareBytes) {
    int byCores = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);
    return new Workers(Math.clamp(1 + spareBytes / WorkerMemory.MOST_BYTES, 1, byCores), PATIENCE);
  }

  public Workers(int most, Duration patience) {
    this.patience = patience;
    Thread.Builder builder = Thread.ofPlatform().name("scripts-", 0).daemon();
    threads = IntStream.range(0, most).mapToObj(_ -> builder.unstarted(this::keepWorker)).toList();
    threads.forEach(Thread::start);
  }

  @Override
  public void run(Job job, Loop loop, Consumer<Applied> then) {
    if (queuedBytes.get() >= MOST_QUEUED_BYTES) {
      loop.execute(() -> then.accept(job.refused("too many scripts are waiting")));
    } else {
      var task = new Task(job, loop, then);
      queuedBytes.addAndGet(task.bytes);
      queue.add(task);
    }
  }

  @Override
  public boolean isBroken() {
    return sound.get() == 0;
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private void keepWorker() {
    try {
      wanted.acquire();
      sound.incrementAndGet();
      boolean failing = false;
      while (true) {
        try (var worker = new Worker()) {
          sound.addAndGet(failing ? 1 : 0);
          failing = false;
          feed(worker);
        } catch (IOException cause) {
          sound.addAndGet(failing ? 0 : -1);
          failing = true;
          LOG.error("Can't start the process that runs scripts: {}", cause.getMessage());
          Thread.sleep(RETRY);
        }
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  /** Returns once the worker has ended. */
  private void feed(Worker worker) throws IOException, InterruptedException {
    long readyNanos = System.nanoTime();
    while (worker.isAlive()) {
      Task task = queue.poll(1, TimeUnit.SECONDS);
      if (task == null) {
        continue;
      } else if (!worker.isAlive()) {
        queue.add(task);
        return;
      }
      if (task.queuedNanos - readyNanos > 0
          && System.nanoTime() - task.queuedNanos > LONG_WAIT.toNanos()) {
        addWorker();
        readyNanos = System.nanoTime(); // One queue is no reason for several.
      }
      queuedBytes.addAndGet(-task.bytes);
      try {
        task.endLater(worker.run(task.job));
      } catch (IOException | RuntimeException cause) {
        boolean onALimit = worker.endedOnALimit();
        LOG.warn(
            "The process that runs scripts starts again: {}",
            onALimit
                ? "a script took too much time, memory or stack"
                : cause + " " + worker.complaint());
        task.endLater(afterEnd(task.job, onALimit));
        addWorker();
        return;
      }
    }
  }

  private void addWorker() {
    if (wanted.hasQueuedThreads()) {
      wanted.release();
    }
  }

  /** Of several scripts, nobody knows which is to blame. */
  private static Applied afterEnd(Job job, boolean onALimit) {
    long scripts = job.commands().stream().filter(Command.Script.class::isInstance).count();
    return onALimit && scripts == 1
        ? job.apply(
            (_, found, now) -> new Answer(Answer.Status.STOPPED, found, found, now, STOPPED))
        : job.refused("the process that ran this key's scripts has ended");
  }

  private final class Task {
    final Job job;
    final long bytes;
    final long queuedNanos = System.nanoTime();
    private final Loop loop;
    private final Consumer<Applied> then;

    /** Null once it has ended. Only its loop touches it. */
    private Loop.@Nullable Timer timer;

    Task(Job job, Loop loop, Consumer<Applied> then) {
      this.job = job;
      this.loop = loop;
      this.then = then;
      bytes = JOB_BYTES + Commands.bytes(job.commands()) + job.valueBytes();
      timer = loop.schedule(patience.toNanos(), this::giveUp);
    }

    void endLater(Applied outcome) {
      loop.execute(() -> end(outcome));
    }

    private void giveUp() {
      if (queue.remove(this)) {
        queuedBytes.addAndGet(-bytes);
      } else {
        addWorker(); // The one that has it may be frozen.
      }
      end(job.refused("the script waited too long for its turn"));
    }

    private void end(Applied outcome) {
      if (timer != null) {
        timer.cancel();
        timer = null;
        then.accept(outcome);
      }
    }
  }
}
