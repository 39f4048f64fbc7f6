package io.steadytail.redis.pipeline;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.steadytail.client.Operations;
import io.steadytail.client.Operations.Failure;
import io.steadytail.core.Loop;
import io.steadytail.redis.resp.Resp;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each of one connection's commands starts, and keeps their {@link Window} bounded in
 * keys and in bytes.
 */
public final class Pipeline {
  private static final int MAX_KEYS = 512;
  private static final int MAX_HELD_BYTES = 8 << 20;

  /** A key's work counts as its bytes, within these bounds. */
  private static final int LEAST_WORK_BYTES = 4 << 10;

  private static final int MOST_WORK_BYTES = 32 << 10;

  /** A turn works out no more replies once they and their values have passed this. */
  private static final int WORKED_BYTES_A_TURN = 256 << 10;

  /**
   * With a wait in line it is below two seconds, the shortest default timeout among stock clients,
   * so they hear why.
   */
  private static final long OPERATION_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /**
   * A command that has waited longer for one that then fails is refused with it. Otherwise each
   * command on an unavailable key would hold up the connection for a whole timeout of its own.
   */
  private static final long FOLLOWING_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final Resp BEHIND_FAILURE =
      Resp.error(Failures.refused("it waited for an earlier command of its slot, which failed"));

  /** For so long after a read has queued behind a write, more are expected to. */
  private static final long MIXED_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Loop loop;
  private final Operations operations;
  private final Room room;
  private final BooleanSupplier resp3;
  private final WriteGuard guard;
  private final BooleanSupplier mayWrite;
  private final Runnable onProgress;
  private final Traffic traffic;
  private final Window window;
  private final ArrayDeque<Call> ready = new ArrayDeque<>();
  private final ArrayDeque<Call> heldWrites = new ArrayDeque<>(0);
  private final ArrayDeque<ReadCall> unworked = new ArrayDeque<>(0);
  private final Consumer<Call> makeReady = this::makeReady;
  private final SlotOrder order = new SlotOrder();
  private final WriteWindow writes = new WriteWindow(MAX_KEYS);
  private @Nullable BiConsumer<Resp.Unsent.Message, Consumer<Resp>> post;
  private @Nullable PublishOrder publishing;
  private boolean repliesOverdue;
  private int recentValueBytes;
  private @Nullable String whyStopping;
  private boolean holdsWrites;
  private boolean inputEnded;
  private boolean unheard;
  private boolean abandoned;
  private boolean awaitsLoop;

  /** Kept for its connection's turn, where it ends only the connection. */
  private @Nullable RuntimeException bug;

  /** Every command that has yet to be added had arrived by then. */
  private long inputNanos;

  private long mixedUntilNanos;

  /** An unfinished read whose reply was worked out and found no room. */
  private @Nullable Call crowdedOut;

  /** {@code onProgress} hears when {@link #run} or {@link #takeReplies} has something to do. */
  public Pipeline(
      Loop loop,
      Operations operations,
      Room room,
      BooleanSupplier resp3,
      WriteGuard guard,
      Runnable onProgress,
      Traffic traffic,
      Consumer<SlowLog.Command> onSlow) {
    this.traffic = traffic;
    window = new Window(loop, traffic, onSlow);
    mixedUntilNanos = loop.nowNanos();
    this.room = room;
    this.resp3 = resp3;
    this.guard = guard;
    mayWrite = guard::allowsWrites;
    this.loop = loop;
    this.operations = operations;
    this.onProgress = onProgress;
  }

  public void onInput() {
    inputNanos = loop.nowNanos();
  }

  public boolean hasRoom() {
    return window.isEmpty()
        || (!window.hasCallAlone()
            && window.keys() < keysAtOnce()
            && writes.hasRoom()
            && window.heldBytes() < MAX_HELD_BYTES);
  }

  /** Whether the meaning of the next command depends on an answer that has yet to come. */
  public boolean awaitsSession() {
    return window.last() instanceof Call.Deferred last && last.changesSession && last.reply == null;
  }

  public boolean isEmpty() {
    return window.isEmpty();
  }

  public Window window() {
    return window;
  }

  /** The memory that a call will hold once it is added, with the values that it can expect. */
  public int bytesFor(Call call) {
    return call.heldBytes + call.bytesToCome(this);
  }

  int likelyBytesOf(int values) {
    return Math.min(values, keysAtOnce()) * Math.clamp(recentValueBytes, 1024, MOST_WORK_BYTES);
  }

  public void add(Call call) {
    call.resp3 = resp3.getAsBoolean();
    traffic.count(Traffic.Event.COMMANDS);
    if (call instanceof Call.Answered refusal && refusal.refusedKind != null) {
      traffic.time(refusal.refusedKind, loop.nowNanos() - inputNanos, true);
    }
    if (window.tryPack(call)) {
      return;
    }
    call.arrivedNanos = inputNanos;
    call.addedNanos = loop.nowNanos();
    if (!call.writes && call.keys.length > 0 && order.hasWriters()) {
      mixedUntilNanos = call.addedNanos + MIXED_NANOS;
    }
    call.reservedBytes = call.bytesToCome(this);
    call.heldBytes += call.reservedBytes;
    window.add(call);
    if (call.asideBytes() > 0) {
      room.setAside(call.asideBytes());
    }
    if (!call.waitsForHead && order.enter(call)) {
      makeReady(call);
    }
  }

  private void makeReady(Call call) {
    if (abandoned) {
      return;
    }
    if (call.needsReplicas()) {
      int atOnce = Math.min(call.weight(), keysAtOnce());
      call.workBytes =
          Math.clamp(call.heldBytes, atOnce * LEAST_WORK_BYTES, atOnce * MOST_WORK_BYTES);
      room.work(call.writes, call.workBytes);
      writes.count(call.writes ? call.weight() : 0);
    }
    ready.add(call);
  }

  private void endWork(Call call) {
    countForScript(call, 0);
    countForLongReply(call, 0);
    if (call.workBytes > 0) {
      room.work(call.writes, -call.workBytes);
      writes.count(call.writes ? -call.weight() : 0);
      call.workBytes = 0;
    }
  }

  /** Asks for room for the first call, if it has been waiting to be first. */
  public void resumeHead() {
    Call head = window.first();
    // Work counts only from its start, so any number of scans may have been let in since.
    if (head != null
        && head.waitsForHead
        && (!head.alone || room.mayWork(head.writes, true))
        && (head.bytesForScript() == 0 || room.mayHoldForScript(head.bytesForScript()))
        && (!head.awaitsLongReply() || room.mayHoldForLongReply(head.reservedBytes))
        && room.takeOrQueue(head.reservedBytes)) {
      countForLongReply(head, head.awaitsLongReply() ? head.reservedBytes : 0);
      countForScript(head, head.bytesForScript());
      count(head, head.reservedBytes);
      head.waitsForHead = false;
      makeReady(head);
    }
  }

  /** Gives up on the reads that found no room, if the first call is one. */
  public void refusePostponed(Resp refusal) {
    if (!headWaits()) {
      return;
    }
    for (Call call : window.calls()) {
      if (call.waitsForHead) {
        call.waitsForHead = false;
        call.reservedBytes = 0;
        finish(call, refusal);
      }
    }
  }

  /** Whether any write has yet to end. */
  public boolean hasWrites() {
    return window.calls().stream().anyMatch(call -> call.changesKeys() && call.reply == null);
  }

  /** Whether a write has started and not ended. */
  public boolean isWriting() {
    return window.calls().stream()
        .anyMatch(call -> call.writes && call.hadTurn && call.reply == null);
  }

  /** The walk that is under way, unless it deletes. Its reply is the next. */
  public @Nullable WalkCall readingWalk() {
    return window.first() instanceof WalkCall walk
            && walk.hadTurn
            && walk.reply == null
            && !walk.changesKeys()
        ? walk
        : null;
  }

  /** Starts every command that waits for nothing, and works out a turn's share of replies. */
  public void run() {
    if (bug != null) {
      throw bug;
    }
    for (Call call = ready.poll(); call != null; call = ready.poll()) {
      if (holdsWrites && call.changesKeys() && call.foregone == null) {
        heldWrites.add(call);
      } else {
        giveTurn(call);
      }
    }
    if (!awaitsLoop) {
      workOutReplies(false);
    }
    if (publishing != null) {
      publishing.sendWhatIsDue();
    }
  }

  /** The read has its collection. Hundreds can come at once, and each can take milliseconds. */
  void workOutLater(ReadCall read) {
    unworked.add(read);
    onProgress.run();
  }

  /** Only the work tells a reply's size, so once one finds no room the rest wait to be first. */
  private void workOutReplies(boolean hasLoop) {
    long bytes = 0;
    while (bytes < WORKED_BYTES_A_TURN && !unworked.isEmpty()) {
      if (!hasLoop && unworked.element().mayTakeLong()) {
        awaitsLoop = true;
        loop.compute(this::workOutLongReplies);
        return;
      }
      ReadCall read = unworked.remove();
      if (unheard) {
        finish(read, Resp.OK);
      } else if (crowdedOut != null && read != window.first()) {
        read.drop(this);
      } else {
        bytes += read.workOut(this);
        if (read.waitsForHead) {
          crowdedOut = read;
        }
      }
    }
  }

  private void workOutLongReplies() {
    awaitsLoop = false;
    try {
      workOutReplies(true);
    } catch (RuntimeException e) {
      bug = e;
    }
    onProgress.run();
  }

  private void giveTurn(Call call) {
    call.hadTurn = true;
    call.startedNanos = loop.nowNanos();
    call.aheadOfReads = call.startedNanos - mixedUntilNanos < 0;
    if (call.foregone != null) {
      if (call instanceof ReadCall && !(call.foregone instanceof Resp.Problem)) {
        traffic.count(Traffic.Event.HITS); // It read what a SET before it wrote.
      }
      finish(call, call.foregone);
    } else if (unheard && call.needsReplicas() && !call.changesKeys()) {
      finish(call, Resp.OK);
    } else if (isStopping() && call.needsReplicas()) {
      finish(call, Failures.of(Failure.REFUSED, whyStopping()));
    } else if (call.changesKeys() && guard.isCancelled()) {
      finish(call, Failures.of(Failure.REFUSED, Failures.STOOD_STILL));
    } else if (call.followsFailure && call.startedNanos - call.addedNanos > FOLLOWING_NANOS) {
      finish(call, BEHIND_FAILURE);
    } else {
      call.mayWrite = mayWrite;
      call.start(this);
    }
  }

  /** No more writes start until {@link #releaseWrites}. */
  public void holdWrites() {
    holdsWrites = true;
  }

  public void releaseWrites() {
    holdsWrites = false;
    ready.addAll(heldWrites);
    heldWrites.clear();
  }

  /** Whether the next reply is that of a write which is held. */
  public boolean holdsHead() {
    return !window.isEmpty() && heldWrites.contains(window.first());
  }

  /** Refuses that write, if there is one. */
  public void refuseHeldHead() {
    Call head = window.first();
    if (head != null && heldWrites.remove(head)) {
      head.foregone = Failures.of(Failure.REFUSED, Failures.STOOD_STILL);
      giveTurn(head);
    }
  }

  /** Encodes the replies that are next in line, stopping once they pass {@code roomBytes}. */
  public @Nullable ByteBuf takeReplies(ByteBufAllocator allocator, long roomBytes) {
    return window.takeReplies(allocator, roomBytes);
  }

  /** Whether {@link #resumeHead} has something to do. */
  public boolean headWaits() {
    Call head = window.first();
    return head != null && head.waitsForHead;
  }

  /** Whether any call waits for the replies before it to be taken. */
  public boolean hasPostponed() {
    return window.calls().stream().anyMatch(call -> call.waitsForHead);
  }

  /** Whether {@link #run} has something to do. */
  public boolean canStart() {
    return !ready.isEmpty() || (!unworked.isEmpty() && !awaitsLoop) || bug != null;
  }

  /** No more operations start, so every command has its outcome within one timeout. */
  public void stop(String why) {
    whyStopping = why;
  }

  /** A client that got no reply would send an applied command again, so none waits any longer. */
  public void onRepliesOverdue() {
    repliesOverdue = true;
    if (publishing != null) {
      publishing.postWhatFits();
    }
  }

  public boolean repliesAreOverdue() {
    return repliesOverdue;
  }

  public boolean isStopping() {
    return whyStopping != null;
  }

  public String whyStopping() {
    return Objects.requireNonNull(whyStopping);
  }

  public void onInputEnded() {
    inputEnded = true;
  }

  /** Until it is sent something, a client that has closed looks like one that still reads. */
  boolean mayBeUnheard() {
    return inputEnded;
  }

  /** No reply can reach the client any more, so only its writes are worth running. */
  public void onUnheard() {
    unheard = true;
  }

  public boolean isUnheard() {
    return unheard;
  }

  /** Forgets all commands. Writes that have taken their place run to their end. */
  public void abandon() {
    abandoned = true;
    guard.cancel();
    window.calls().clear();
    releaseWrites();
    ready.forEach(this::endWork);
    ready.clear();
    unworked.forEach(this::endWork);
    unworked.clear();
    if (publishing != null) {
      publishing.abandon();
    }
  }

  /** Whether a walk that is under way has lost its purpose. */
  boolean isAbandoned() {
    return abandoned || (unheard && readingWalk() != null);
  }

  /** One of a command's operations has ended. */
  void onStep() {
    guard.onProgress();
  }

  /** Says how to publish a message. Its count or error must come later, not within that call. */
  public void publishBy(BiConsumer<Resp.Unsent.Message, Consumer<Resp>> sender) {
    post = sender;
  }

  /** Like {@link #finish}, for a reply that may have messages to send first. */
  void publishAndFinish(Call call, Resp reply) {
    if (abandoned || !PublishOrder.isDraft(reply)) {
      finish(call, reply);
      return;
    }
    publishing =
        publishing == null
            ? new PublishOrder(this, room, Objects.requireNonNull(post))
            : publishing;
    publishing.add(call, reply);
    onProgress.run();
  }

  Traffic traffic() {
    return traffic;
  }

  Operations operations() {
    return operations;
  }

  long nowNanos() {
    return loop.nowNanos();
  }

  long deadlineNanos() {
    return loop.nowNanos() + OPERATION_NANOS;
  }

  /** Fewer after large values, so that few reads find no room and run twice. */
  int keysAtOnce() {
    return Math.clamp(MAX_HELD_BYTES / 2 / (recentValueBytes + 1), 2, MAX_KEYS);
  }

  /** Finds room for a value that was read. The first in line may pass the window's limit. */
  boolean hold(Call call, int bytes) {
    recentValueBytes = Math.max(bytes, recentValueBytes - recentValueBytes / 8);
    int more = Math.max(0, bytes - call.reservedBytes);
    boolean fits = window.heldBytes() + more <= MAX_HELD_BYTES || call == window.first();
    if (abandoned || (more > 0 && !(fits && room.take(more)))) {
      return false;
    }
    call.reservedBytes -= bytes - more;
    count(call, more);
    return true;
  }

  /** The same for a script's value. One that was postponed has had its turn. */
  boolean holdForScript(Call call, int bytes) {
    int counted = call.bytesForScript();
    if ((counted == 0 || call.scriptBytes > 0 || room.hasRoomForScript()) && hold(call, bytes)) {
      countForScript(call, counted);
      return true;
    }
    return false;
  }

  private void countForScript(Call call, int bytes) {
    if (bytes != call.scriptBytes) {
      room.holdForScript(bytes - call.scriptBytes);
      call.scriptBytes = bytes;
    }
  }

  private void countForLongReply(Call call, int bytes) {
    if (bytes != call.longReplyBytes) {
      room.holdForLongReply(bytes - call.longReplyBytes);
      call.longReplyBytes = bytes;
    }
  }

  void count(Call call, int moreBytes) {
    window.count(call, moreBytes);
  }

  /** Gives back the room that was kept for a call, and counts so many bytes more instead. */
  void settle(Call call, int moreBytes) {
    count(call, moreBytes - call.reservedBytes);
    call.reservedBytes = 0;
  }

  /** Runs a call again once it is first in line, and has room for so many bytes. */
  void postpone(Call call, int bytes) {
    endWork(call);
    call.reservedBytes = bytes;
    call.waitsForHead = true;
    onProgress.run();
  }

  void finish(Call call, Resp reply) {
    if (call.needsReplicas()) {
      onStep();
    }
    if (call == crowdedOut) {
      crowdedOut = null;
    }
    call.reply = call.worded(reply);
    call.failed = Failures.isRefusedOrUncertain(reply);
    if (call.followers != null && call.failed) {
      call.followers.forEach(follower -> follower.followsFailure = true);
    }
    call.finishedNanos = loop.nowNanos();
    boolean wasFull = !writes.hasRoom();
    if (call.writes && call.foregone == null) {
      long tookNanos = call.finishedNanos - call.startedNanos;
      writes.onEnded(call.weight(), !call.failed, tookNanos);
    }
    endWork(call);
    if (call.asideBytes() > 0) {
      room.endAside(call.asideBytes(), !call.failed);
    }
    if (call.writes) {
      recentValueBytes -= recentValueBytes / 8; // Or one large read would narrow it for ever.
    }
    if (call.alone) {
      call.resp3 = resp3.getAsBoolean(); // HELLO is answered in the protocol that it asks for.
    }
    order.leave(call, makeReady);
    if (call == window.first() || !ready.isEmpty() || (wasFull && writes.hasRoom())) {
      onProgress.run();
    }
  }
}
