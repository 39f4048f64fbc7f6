package io.steadytail.client.tail;

import io.steadytail.core.Version;
import io.steadytail.protocol.quorum.Reply;
import org.jspecify.annotations.Nullable;

/** One request to one replica. It stays open after its operation ends, to be timed and counted. */
public final class Call {
  /** What the wait for a reply says about the replica. */
  public enum Kind {
    /** Answered from memory, so only a stalled loop or network delays it. */
    VERSION,
    /** May wait for the disk. */
    VALUE,
    /** Waits for a sync, a peer or the scheduler, and says nothing about reads. */
    UNTIMED
  }

  /** Hears how a call ended. */
  public interface Caller {
    void answered(Call call, Reply reply, long now);

    /** The replica has the request, and the call stays open. Returns whether it is still wanted. */
    default boolean pending(Call call, Reply.Pending note, long now) {
      return false;
    }

    /** It is certain that no reply will come. */
    void dropped(Call call, long now);
  }

  final Kind kind;
  final long sentNanos;

  /** The wait for a slow disk that the replica has told of, and so is not blamed for. */
  final long graceNanos;

  long id;

  @Nullable Caller caller;

  long notedNanos;
  long heldUpNanos;
  int unwantedNotes;
  long tookNanos;
  @Nullable Version versionShown;
  boolean open = true;
  boolean hedge;
  boolean store;
  boolean countsAsLost;

  Call(Kind kind, long sentNanos, long graceNanos, @Nullable Caller caller) {
    this.kind = kind;
    this.sentNanos = sentNanos;
    this.notedNanos = sentNanos;
    this.heldUpNanos = sentNanos;
    this.graceNanos = graceNanos;
    this.caller = caller;
  }

  public Kind kind() {
    return kind;
  }

  public long sentNanos() {
    return sentNanos;
  }

  /** When it was sent, or the replica last said that it is pending. */
  public long notedNanos() {
    return notedNanos;
  }

  /** Says that its reply may be among the bytes that are arriving now, or behind them. */
  public void noteHeldUp(long now) {
    heldUpNanos = now;
  }

  /** How long there has been no sign that a reply is to come. */
  public long unexplainedNanos(long now) {
    return Math.min(now - notedNanos, now - heldUpNanos);
  }

  /** Whether a reply would still be heard. */
  public boolean isOpen() {
    return open;
  }

  /** Zero until it is answered. */
  public long tookNanos() {
    return tookNanos;
  }

  public void handTo(Caller next) {
    caller = next;
  }

  public void abandon() {
    caller = null;
  }

  /** Gives an abandoned call a new caller, unless it has ended. */
  public boolean tryResume(Caller next) {
    boolean resumes = open && caller == null;
    caller = resumes ? next : caller;
    return resumes;
  }

  /** The key's in its answer, even if the call was abandoned. Null until it is answered. */
  public @Nullable Version versionShown() {
    return versionShown;
  }
}
