package io.steadytail.redis.pipeline;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.steadytail.client.latency.Kind;
import io.steadytail.core.Loop;
import io.steadytail.redis.resp.Resp;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection's unanswered commands, and the memory that they hold. They leave as replies, in
 * the order of arrival.
 */
public final class Window {
  private static final int SLICE_BYTES = 128 << 10;
  private static final int RUN_SLICE_BYTES = 16 << 10;
  private static final int FEW_ANSWERED_BYTES = 4 << 10;
  private static final int MAX_ANSWERED_BYTES = 128 << 10;

  private final Loop loop;
  private final Traffic traffic;
  private final Consumer<SlowLog.Command> onSlow;
  private final ArrayDeque<Call> calls = new ArrayDeque<>();
  private long keys;
  private long heldBytes;
  private long answeredBytes;
  private int aloneCalls;

  /** How much of the first call's large value has been taken. */
  private int slicedBytes;

  Window(Loop loop, Traffic traffic, Consumer<SlowLog.Command> onSlow) {
    this.loop = loop;
    this.traffic = traffic;
    this.onSlow = onSlow;
  }

  public long heldBytes() {
    return heldBytes;
  }

  /** Whether answers that need no room, as during a refusal, have piled up. */
  public boolean isOverfull() {
    return answeredBytes > MAX_ANSWERED_BYTES;
  }

  /** Whether they have begun to. */
  public boolean hasManyAnswers() {
    return answeredBytes > FEW_ANSWERED_BYTES;
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  long keys() {
    return keys;
  }

  boolean hasCallAlone() {
    return aloneCalls > 0;
  }

  @Nullable Call first() {
    return calls.peek();
  }

  @Nullable Call last() {
    return calls.peekLast();
  }

  Collection<Call> calls() {
    return calls;
  }

  void add(Call call) {
    calls.add(call);
    keys += call.weight();
    aloneCalls += call.alone ? 1 : 0;
    heldBytes += call.heldBytes;
    answeredBytes += isShortAnswer(call) ? call.heldBytes : 0;
  }

  void count(Call call, int moreBytes) {
    call.heldBytes += moreBytes;
    heldBytes += moreBytes;
  }

  /** True if the call need not be added. */
  boolean tryPack(Call call) {
    return call instanceof Call.Answered next
        && calls.peekLast() instanceof Call.Answered last
        && pack(last, next);
  }

  /** Lets the last call stand for the next one too, if their replies are short. */
  private boolean pack(Call.Answered last, Call.Answered next) {
    if (!isShortAnswer(last)
        || !isShortAnswer(next)
        || (last.earlier != null && last.earlier.isFull())) {
      return false;
    }
    PackedReplies earlier = last.earlier == null ? new PackedReplies() : last.earlier;
    earlier.add(last.answer, last.resp3);
    last.earlier = earlier;
    last.answer = next.answer;
    last.resp3 = next.resp3;
    last.reply = last.reply == null ? null : next.answer;
    keys++;
    int moreBytes = next.heldBytes + earlier.heldBytes() - last.heldBytes;
    count(last, moreBytes);
    answeredBytes += moreBytes;
    return true;
  }

  private static boolean isShortAnswer(Call call) {
    return call instanceof Call.Answered answered
        && answered.answer.maxBytes() <= PackedReplies.MAX_REPLY_BYTES;
  }

  @Nullable ByteBuf takeReplies(ByteBufAllocator allocator, long roomBytes) {
    if (roomBytes > 0
        && !calls.isEmpty()
        && calls.element().reply instanceof Resp.Bulk bulk
        && isLarge(bulk)) {
      return takeSlice(allocator, bulk);
    } else if (roomBytes > 0 && hasLongRunNext()) {
      PackedReplies run = Objects.requireNonNull(calls.element().earlier);
      return unpack(run, allocator.ioBuffer(RUN_SLICE_BYTES));
    }
    int count = 0;
    int bytes = 0;
    for (Call call : calls) {
      if (call.reply == null || bytes >= roomBytes || isLarge(call.reply) || endsLongRun(call)) {
        break;
      }
      count++;
      bytes += call.reply.maxBytes() + (call.earlier == null ? 0 : call.earlier.maxBytes());
    }
    if (count == 0) {
      return null;
    }
    ByteBuf out = allocator.ioBuffer(bytes);
    for (; count > 0; count--) {
      Call call = removeFirst();
      if (call.earlier != null) {
        unpack(call.earlier, out);
      }
      Objects.requireNonNull(call.reply).write(out, call.resp3);
      // A call that waited is in the old generation, where even a dead one keeps its reply alive.
      // An error stays, for the OutageWatch.
      call.reply = call.reply instanceof Resp.Problem ? call.reply : Resp.OK;
    }
    return out;
  }

  /** Copying a large value at once would hold up the loop's other clients for milliseconds. */
  private ByteBuf takeSlice(ByteBufAllocator allocator, Resp.Bulk bulk) {
    int from = slicedBytes;
    slicedBytes = Math.min(from + SLICE_BYTES, bulk.bytes().length);
    ByteBuf out = allocator.ioBuffer(slicedBytes - from + Resp.FRAMING_BYTES);
    bulk.writePart(out, from, slicedBytes);
    if (slicedBytes == bulk.bytes().length) {
      slicedBytes = 0;
      removeFirst();
    }
    return out;
  }

  private ByteBuf unpack(PackedReplies packed, ByteBuf out) {
    keys -= packed.count();
    packed.moveTo(out);
    keys += packed.count();
    return out;
  }

  /** Whether the next replies are so many that they should leave only as the socket takes them. */
  public boolean hasLongRunNext() {
    return hasReplies() && endsLongRun(calls.element());
  }

  private static boolean endsLongRun(Call call) {
    return call.earlier != null && call.earlier.maxBytes() > RUN_SLICE_BYTES;
  }

  private static boolean isLarge(Resp reply) {
    return reply instanceof Resp.Bulk bulk && bulk.bytes().length >= 4 * SLICE_BYTES;
  }

  private Call removeFirst() {
    Call call = calls.remove();
    keys -= call.weight();
    aloneCalls -= call.alone ? 1 : 0;
    heldBytes -= call.heldBytes;
    answeredBytes -= isShortAnswer(call) ? call.heldBytes : 0;
    long now = loop.nowNanos();
    Kind kind = call.kind();
    if (kind != null) {
      traffic.time(kind, now - call.arrivedNanos, call.failed);
      if (now - call.arrivedNanos >= SlowLog.SLOW_NANOS) {
        onSlow.accept(new SlowLog.Command(call, now));
      }
    }
    return call;
  }

  public boolean hasReplies() {
    Call head = calls.peek();
    return head != null && head.reply != null;
  }
}
