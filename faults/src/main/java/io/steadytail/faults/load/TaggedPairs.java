package io.steadytail.faults.load;

import io.steadytail.faults.history.Op;
import io.steadytail.faults.history.Recorder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Pipelined writes of keys with one tag take effect in order. So once another client has read the
 * second, the first is recorded as having ended, and the check of its key demands that it is read.
 */
record TaggedPairs(Recorder recorder, Sender sender, Workload workload) {
  void run(Route writer, Route reader, BooleanSupplier goOn) {
    try (writer) {
      while (goOn.getAsBoolean()) {
        writeAndWatch(writer, reader, workload.taggedPair());
        LockSupport.parkNanos(300_000_000);
      }
    }
  }

  private void writeAndWatch(Route writer, Route reader, List<Request> pair) {
    long start = recorder.now();
    CompletableFuture<List<Answer>> writing =
        CompletableFuture.supplyAsync(() -> writer.send(pair), Thread::startVirtualThread);
    List<Request> readSecond = List.of(Request.get(pair.getLast().keys()));
    List<Long> secondValue = List.of(pair.getLast().firstValue());
    long seen = Long.MAX_VALUE;
    while (!writing.isDone() && seen == Long.MAX_VALUE) {
      long asked = recorder.now();
      List<Answer> answers = reader.send(readSecond);
      long answered = recorder.now();
      sender.record(reader, readSecond, answers, asked, answered);
      if (answers.getFirst().values().equals(secondValue)) {
        seen = answered;
        sender.send(reader, List.of(Request.get(pair.getFirst().keys())));
      }
    }
    List<Answer> answers = writing.join();
    long end = recorder.now();
    // An uncertain write may land after later ones.
    long firstEnd = answers.getFirst().outcome() == Op.Outcome.OK ? Math.min(seen, end) : end;
    sender.record(writer, pair.subList(0, 1), answers.subList(0, 1), start, firstEnd);
    sender.record(writer, pair.subList(1, 2), answers.subList(1, 2), start, end);
  }
}
