package io.steadytail.redis;

import io.steadytail.core.Loop;
import io.steadytail.redis.command.Session;
import io.steadytail.redis.pipeline.Failures;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.redis.resp.Resp;
import io.steadytail.transport.ClientSocket;
import org.jspecify.annotations.Nullable;

/**
 * The spells in which one connection's input is refused: in an overload, when its client sends too
 * much without reading, and at its {@link Departure}.
 */
final class Refusals {
  private static final int BATCH_END_CHECKS = 20;

  private static final String OVERLOADED =
      Failures.refused("this server has more commands waiting than it can serve in time");
  private static final String UNREAD =
      "ERR not applied: commands sent ahead of unread replies are over the limit of 64 MiB";

  private final Loop loop;
  private final ClientSocket socket;
  private final Session session;
  private final Intake intake;
  private final Pipeline pipeline;
  private final Output output;
  private final InputPace.Place pace;
  private final Admission.Holder connection;
  private final Departure departure;
  private long reads;
  private boolean awaitsBatchEnd;

  /** The error that the input gets for now. */
  private @Nullable String refusal;

  Refusals(
      Loop loop,
      ClientSocket socket,
      Session session,
      Intake intake,
      Pipeline pipeline,
      Output output,
      InputPace.Place pace,
      Admission.Holder connection) {
    this.loop = loop;
    this.socket = socket;
    this.session = session;
    this.intake = intake;
    this.pipeline = pipeline;
    this.output = output;
    this.pace = pace;
    this.connection = connection;
    departure = new Departure(loop, session, pipeline, error -> refusal = error, connection::wake);
  }

  boolean areOn() {
    return refusal != null;
  }

  /** The queued input has to go. */
  void begin(boolean repliesAreUnread) {
    if (refusal == null) {
      refusal = repliesAreUnread ? UNREAD : OVERLOADED;
    }
  }

  void onWaitedTooLong() {
    pipeline.refusePostponed(Resp.error(OVERLOADED));
    begin(false);
  }

  void leave(String why, long sinceNanos) {
    departure.begin(why, sinceNanos);
  }

  /** Whether the connection is to end at its client's next pause, and that has come. */
  boolean endAtThisPause() {
    return departure.hasBegun()
        && refusal == null
        && intake.isAtAPause()
        && socket.unreadBytes() == 0;
  }

  void onInput() {
    reads++;
  }

  /** Refuses some of the input, if refusals are on and the loop has time. */
  void refuseInput() {
    if (refusal == null) {
      return;
    }
    if (intake.hasMuchToParse()) {
      pace.waitIfCrowded();
    }
    if (!pace.waits()) {
      refuseInputAtOnce();
    }
  }

  /** The same without a wait, for input that has no room. */
  void refuseInputAtOnce() {
    if (refusal == null) {
      return;
    }
    String error = refusal;
    long queuedBytes = intake.queuedBytes();
    if (intake.hasRequests() && isNotWorthRefusing()) {
      session.end(); // The commands before are still answered.
      intake.clear();
    } else if (!intake.refuse(error)) {
      connection.evict("buffers are full, and it sends commands while it signs in");
    } else {
      pace.refused(queuedBytes - intake.queuedBytes());
    }
  }

  /**
   * A crowd can send more than the loop parses in seconds. A client that has closed may yet read,
   * so it is refused while that is cheap.
   */
  private boolean isNotWorthRefusing() {
    if (output.noticeReset()) {
      return true;
    } else if (departure.hasBegun()) {
      return departure.discardsInput();
    }
    return pace.isSwamped() && socket.hasClosed();
  }

  void endIfDone() {
    if (coverABatch()) {
      if (output.isIdle() && !awaitsBatchEnd) {
        awaitEndOfBatch(BATCH_END_CHECKS);
      }
    } else if (!intake.hasRequests() && !pace.waits()) {
      refusal = null;
    }
  }

  boolean keepRepliesBack() {
    return coverABatch() && !departure.repliesAreOverdue();
  }

  private boolean coverABatch() {
    return UNREAD.equals(refusal) || departure.isFarewell(refusal);
  }

  /**
   * The client has begun to read, but the last of its batch may still be in the sockets. Its
   * replies are held back until that has been refused too, so that it sends nothing new meanwhile.
   */
  private void awaitEndOfBatch(int checksLeft) {
    long before = reads;
    Runnable check =
        () -> {
          if (intake.hasRequests() || pace.waits() || (reads != before && checksLeft > 0)) {
            awaitEndOfBatch(checksLeft - 1);
          } else {
            awaitsBatchEnd = false;
            refusal = null;
            departure.onBatchEnded();
            connection.wake();
          }
        };
    awaitsBatchEnd = true;
    loop.schedule(Output.DEAF_NANOS, check);
  }
}
