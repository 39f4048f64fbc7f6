package io.steadytail.redis.lua;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Interpreter.Job;
import io.steadytail.protocol.change.Keyspace;
import io.steadytail.protocol.change.Sequence;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.redis.script.Invocation;
import io.steadytail.redis.script.JobWire;
import io.steadytail.redis.script.ScriptCache;
import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Answers the jobs on its input, one at a time, until that ends. */
public final class ScriptWorker {
  /** No more of a job's scripts start after this, so that its server does not give up on all. */
  private static final long JOB_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final String REHEARSAL =
      """
      local key = KEYS[1]
      redis.call('set', key, redis.call('incr', key), 'px', 1000)
      redis.call('get', key) redis.call('pttl', key) redis.call('del', key)
      redis.call('hset', key, 'a', 0.5) redis.call('pexpire', key, 1000)
      return redis.call('hgetall', key)
      """;

  private final Confinement confinement = new Confinement();
  private final Sandbox sandbox = new Sandbox();

  private ScriptWorker() throws IOException, ReflectiveOperationException {}

  public static void main(String[] unused) throws IOException, ReflectiveOperationException {
    var worker = new ScriptWorker();
    worker.rehearse();
    worker.confinement.enter();
    var out = new FileOutputStream(FileDescriptor.out);
    try {
      out.write(0); // Ready.
      while (true) {
        worker.answer(JobWire.readJob(System.in), out);
      }
    } catch (EOFException _) {
      // The server has ended.
    }
  }

  /** So that no user's script pays for loading classes. */
  private void rehearse() throws IOException {
    byte[] source = REHEARSAL.getBytes(UTF_8);
    var _ = ScriptCache.digestOf(source); // It makes the JDK read a file of its own.
    var call = new Invocation(source, 1, List.of(), Invocation.Mode.WRITE, false, 0);
    List<Command> commands = List.of(Commands.asOf(1, call.toCommand()));
    var job = new Job(new byte[1], commands, Content.ABSENT, 1, Set.of());
    Applied outcome =
        job.apply((script, before, now) -> sandbox.run(job.key(), script, before, now));
    JobWire.writeOutcome(OutputStream.nullOutputStream(), job, outcome);
  }

  private void answer(Job job, OutputStream out) throws IOException {
    long began = System.nanoTime();
    var scripts =
        new Sequence.Scripts() {
          @Override
          public Answer run(Command.Script script, Content before, long now) {
            return inTime(before, () -> sandbox.run(job.key(), script, before, now));
          }

          @Override
          public Answer run(Command.Script script, Keyspace keys) {
            return inTime(keys.first(), () -> sandbox.run(script, keys, false));
          }

          private Answer inTime(Content found, Supplier<Answer> script) {
            if (System.nanoTime() - began > JOB_NANOS) {
              return Answer.refusal(
                  "the key's earlier scripts took too long", found, job.nowMillis());
            }
            confinement.startClock();
            return script.get();
          }
        };
    if (Transactions.isOne(job.commands())) {
      confinement.startClock(); // Its other commands have no limit on work here.
    }
    Applied outcome = job.apply(scripts);
    confinement.stopClock();
    JobWire.writeOutcome(out, job, outcome);
  }
}
