package io.steadytail.redis;

import io.netty.buffer.ByteBuf;
import io.steadytail.redis.command.Session;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.OutageWatch;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.redis.resp.Request;
import io.steadytail.redis.resp.RequestParser;
import io.steadytail.redis.resp.Resp;
import org.jspecify.annotations.Nullable;

/**
 * Takes one connection's input into its pipeline, as commands that have room or as refusals.
 *
 * <p>Invariant: every command is planned, in order, even one that is then refused. Had {@code
 * MULTI} been skipped, the commands after it would be applied.
 */
final class Intake {
  /** Refusing more at once would hold up the loop's other clients. */
  private static final int REFUSED_AT_ONCE_BYTES = 512 << 10;

  /** Most of it is the call, which is dropped as its reply is packed. */
  private static final int SHORT_ANSWER_BYTES = 512;

  /** A half-read command that is longer, and so is no {@code MULTI}, is refused unread. */
  private static final int SKIPPABLE_BYTES = 2 << 10;

  private final Session session;
  private final Pipeline pipeline;
  private final Admission.Ticket ticket;
  private final OutageWatch outages;
  private final RequestParser parser = new RequestParser();
  private final Unparsed backlog = new Unparsed();

  /** Planned, and waiting for room. */
  private @Nullable Call next;

  /** The memory that was granted for a large command, which is being read or is {@link #next}. */
  private long grantedBytes;

  Intake(Session session, Pipeline pipeline, Admission.Ticket ticket, OutageWatch outages) {
    this.session = session;
    this.pipeline = pipeline;
    this.ticket = ticket;
    this.outages = outages;
  }

  void add(ByteBuf bytes) {
    backlog.add(bytes);
    outages.onInput();
  }

  boolean hasRequests() {
    return next != null || !backlog.isEmpty();
  }

  /** The bytes of a large value that has its room cost no parsing, and must keep coming. */
  boolean hasMuchToParse() {
    return grantedBytes == 0 && backlog.isLong();
  }

  boolean isBetweenRequests() {
    return !hasRequests() && parser.isBetweenRequests();
  }

  /** Whether every command that has arrived is answered, and no transaction or watch is open. */
  boolean isAtAPause() {
    return isBetweenRequests()
        && pipeline.isEmpty()
        && !session.isInTransaction()
        && !session.isWatching();
  }

  long grantedBytes() {
    return grantedBytes;
  }

  /** All that it holds besides. */
  long queuedBytes() {
    long command = next == null ? parser.heldBytes() : next.heldBytes();
    return backlog.heldBytes() + session.heldBytes() + Math.max(0, command - grantedBytes);
  }

  /** Adds commands while the pipeline and the loop have room for them. */
  void admit() {
    outages.look();
    while (hasRequests() && pipeline.hasRoom() && !session.hasEnded() && !ticket.mustRepay()) {
      if (next == null) {
        if (!reserve()) {
          return;
        }
        next = parse();
      }
      if (next != null) {
        if (!needsNoRoom(next) && !findRoom(next)) {
          return;
        }
        ticket.tookCommand();
        enter(next);
      }
    }
  }

  /**
   * Refuses some of the commands that have arrived, and all that it holds if that is little.
   *
   * @return false if it can't, because a sign-in has yet to say what they would mean
   */
  boolean refuse(String error) {
    Resp refusal = Resp.error(error);
    session.abortTransaction(refusal);
    long until = backlog.heldBytes() - REFUSED_AT_ONCE_BYTES;
    while (hasRequests() && backlog.heldBytes() > until && !session.hasEnded()) {
      if (pipeline.awaitsSession()) {
        return false;
      }
      Call call = next == null ? parse() : next;
      if (call != null) {
        // A reply can be far larger than its command, and takes time even if it is dropped.
        until += call.isAnswered() && call.heldBytes() > SHORT_ANSWER_BYTES ? call.heldBytes() : 0;
        enter(call.isAnswered() && needsNoRoom(call) ? call : call.refusedWith(refusal));
      } else {
        skipIfLong(error);
      }
    }
    skipIfLong(error);
    return true;
  }

  private void skipIfLong(String error) {
    if (parser.announcedBytes() > SKIPPABLE_BYTES && !session.hasEnded()) {
      session.abortTransaction(Resp.error(error)); // Or its client would take it for a mistake.
      enter(plan(parser.abandon(error)));
    }
  }

  void clear() {
    backlog.clear();
    next = null;
  }

  /** Finds room for all of a value before reading on, so that a few finish, not many half. */
  private boolean reserve() {
    long announced = parser.announcedBytes();
    if (announced > Math.max(grantedBytes, Admission.SMALL_BYTES)) {
      if (!ticket.takeOrQueue(announced - grantedBytes)) {
        return false;
      }
      grantedBytes = announced;
    }
    return true;
  }

  private boolean needsNoRoom(Call call) {
    return !call.canPileUp() && call.heldBytes() <= Admission.UNCOUNTED_BYTES && !wouldPileUp(call);
  }

  /** Answers that all differ can't be packed away, and at the hard limit would close clients. */
  private boolean wouldPileUp(Call call) {
    return call.isMereText() && pipeline.window().hasManyAnswers() && ticket.nearsTheHardLimit();
  }

  private boolean findRoom(Call call) {
    long more = pipeline.bytesFor(call) - grantedBytes;
    boolean granted = grantedBytes > 0 && more <= Admission.SMALL_BYTES;
    return (call.asideBytes() == 0 || ticket.maySetAside())
        && (!call.needsReplicas() || ticket.mayWork(call.writes(), pipeline.isEmpty()))
        && (granted || ticket.takeOrQueue(more));
  }

  private void enter(Call call) {
    next = null;
    grantedBytes = 0;
    pipeline.add(call);
    outages.onEntered(call);
  }

  private @Nullable Call parse() {
    parser.setAnonymous(session.isAnonymous());
    Request request = backlog.feed(parser);
    if (request == null) {
      return null;
    }
    Call call = plan(request);
    if (session.hasEnded()) {
      enter(call); // Its last words need no room.
      return null;
    }
    return call;
  }

  private Call plan(Request request) {
    return switch (request) {
      case Request.Words(byte[][] words) -> outages.screen(session.plan(words));
      case Request.TooLarge(String error) -> session.reject(Resp.error(error));
      case Request.Malformed(String error) -> {
        session.end();
        yield Call.answered(Resp.error(error));
      }
    };
  }
}
