package io.steadytail.faults.load;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Op;
import io.steadytail.faults.history.Recorder;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Sends requests, and records each key's part in them as an operation. Thread-safe. */
final class Sender {
  private static final long ERROR_NOTE_GAP_NANOS = 2_000_000_000;

  private final Recorder recorder;
  private final AtomicLong nextErrorNote = new AtomicLong();

  Sender(Recorder recorder) {
    this.recorder = recorder;
  }

  /** Returns whether none failed. */
  boolean send(Route route, List<Request> requests) {
    long start = recorder.now();
    List<Answer> answers = route.send(requests);
    return record(route, requests, answers, start, recorder.now());
  }

  boolean record(Route route, List<Request> requests, List<Answer> answers, long start, long end) {
    // Nobody else uses a client's own key, so giving its requests successive times demands their
    // order and nothing more. Requests on other keys have no order, nor has a failed write.
    boolean ordered = Workload.isOwn(requests.getFirst());
    long share = (end - start) / requests.size();
    boolean allOk = true;
    for (int i = 0; i < requests.size(); i++) {
      Request request = requests.get(i);
      Answer answer = answers.get(i);
      boolean ok = answer.outcome() == Op.Outcome.OK;
      for (int k = 0; k < request.keys().size(); k++) {
        long value =
            switch (request.kind()) {
              case GET -> ok ? answer.values().get(k) : Op.ABSENT;
              case PUT -> request.firstValue() + k;
              case DELETE -> Op.ABSENT;
            };
        recorder.add(
            new Op(
                request.kind(),
                request.keys().get(k),
                value,
                answer.outcome(),
                ordered ? start + i * share : start,
                ordered && ok ? start + (i + 1) * share - 1 : end,
                request.ttlMillis(),
                route.name()));
      }
      noteOutcome(route, answer, start);
      allOk &= !answer.outcome().isFailure();
    }
    return allOk;
  }

  void noteOutcome(Route route, Answer answer, long start) {
    if (answer.outcome() == Op.Outcome.OK) {
      recorder.noteSuccessSentAt(start);
    }
    if (answer.outcome().isFailure() && nextErrorNote.get() < start) {
      nextErrorNote.set(recorder.now() + ERROR_NOTE_GAP_NANOS);
      recorder.note(Note.Kind.INFO, "a failure via " + route.name() + ": " + answer.error());
    }
  }
}
