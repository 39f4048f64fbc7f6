package io.steadytail.protocol.quorum;

import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.Message;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** From a coordinator to the shard that holds a key. The reply repeats the id. */
public sealed interface Request extends Message {
  /** What a read is for. */
  enum Want {
    VERSION,
    VALUE,
    /** The version, as a write's first step. This is where the write is admitted. */
    TO_WRITE,
    /** The same for a delete, which a full node still admits. */
    TO_DELETE,
    /** The version, or from a replica that is left out, a second for a vote by proxy. */
    TO_SECOND
  }

  /**
   * Answered by {@link Reply.Held}.
   *
   * @param background for a backup or restore, which the scheduler paces
   * @param budgetMicros how long the coordinator will still wait
   * @param diskMicros a value that is not cached is left out of the reply, unless the disk should
   *     take less than this
   * @param writer for a plain write's first step, or else {@link #NO_WRITER}. The replica reserves
   *     the key's next version for it, if it has room
   * @param query commands that only look. If the value is in pages, their answers come in its place
   */
  record Read(
      long id,
      byte[] key,
      Want want,
      boolean hedge,
      boolean background,
      int budgetMicros,
      int diskMicros,
      long writer,
      List<Command> query)
      implements Request {
    public static final int CACHE_ONLY = 0;
    public static final int ANY_WAIT = Integer.MAX_VALUE;
    public static final long NO_WRITER = 0;

    public Read(
        long id,
        byte[] key,
        Want want,
        boolean hedge,
        boolean background,
        int budgetMicros,
        int diskMicros,
        long writer) {
      this(id, key, want, hedge, background, budgetMicros, diskMicros, writer, List.of());
    }

    public Read(
        long id,
        byte[] key,
        Want want,
        boolean hedge,
        boolean background,
        int budgetMicros,
        int diskMicros) {
      this(id, key, want, hedge, background, budgetMicros, diskMicros, NO_WRITER);
    }

    public Read(
        long id, byte[] key, Want want, boolean hedge, boolean background, int budgetMicros) {
      this(id, key, want, hedge, background, budgetMicros, ANY_WAIT);
    }

    public Read with(List<Command> commands) {
      return commands.isEmpty()
          ? this
          : new Read(id, key, want, hedge, background, budgetMicros, diskMicros, writer, commands);
    }
  }

  /**
   * A write-back that needs no right to write: "hold this version or a newer one, fetching it from
   * that node if it isn't on its way". Answered by {@link Reply.Held}, without the value.
   */
  record Settle(long id, byte[] key, Version version, int holder) implements Request {}

  /**
   * For a write whose first two replicas did not reserve the same version: "this version may be
   * stored from now on". Answered by {@link Reply.Reserved}.
   *
   * @param budgetMicros how long the coordinator will still wait
   */
  record Reserve(long id, byte[] key, Version version, int budgetMicros) implements Request {
    /**
     * The budget of a write that has given up early, and awaits no answer. It is not zero, since a
     * lapse also ends the partition's earlier writes that are under way.
     */
    public static final int LAST_BUDGET_MICROS = 1_000_000;

    @Override
    public boolean needsStream() {
      return budgetMicros == LAST_BUDGET_MICROS;
    }
  }

  /**
   * "This write's value was never sent and never will be, or two replicas have it." Not answered.
   */
  record Release(byte[] key, long writer) implements Request {
    @Override
    public boolean needsStream() {
      return true;
    }
  }

  /**
   * Answered by {@link Reply.Stored}.
   *
   * @param item a collection only if a mirror sends it, from cluster version 4 on
   * @param era the lowest among the replies that the version was based on (R7)
   * @param fence of the stamps under which two replicas reserved the version
   * @param prompt whether reads wait behind it, so that it is worth an earlier commit
   */
  record Write(long id, Item item, int era, long fence, boolean prompt) implements Request, Bulky {
    @Override
    public byte @Nullable [] value() {
      return item.value();
    }

    @Override
    public Write withValue(byte[] whole) {
      return new Write(id, item.withValue(whole), era, fence, prompt);
    }
  }

  /**
   * A conditional write, for this replica to propose (C3). Answered by {@link Reply.Changed}.
   *
   * @param coordinator new at each start
   * @param number rises with each of that coordinator's requests. A repeat keeps it
   * @param mark the version that the coordinator read first
   * @param era the lowest among that read's replies
   * @param commands applied together, in order. The value that the last one puts may travel apart
   * @param budgetMicros how long the coordinator will still wait
   */
  record Change(
      long id,
      byte[] key,
      long coordinator,
      long number,
      Version mark,
      int era,
      List<Command> commands,
      int budgetMicros)
      implements Request, Bulky {
    /** The era of a request that no read went before. A round gives it its mark (C12). */
    public static final int UNREAD = -1;

    /**
     * Sent unread, these ask whether the mark is the key's last word (C16). The answer is {@link
     * Reply.Changed} if so. A proposer that can't tell sends it back, as release 0.5.0 always does.
     */
    public static final List<Command> DOUBT_CHECK = List.of(new Command.Look(false));

    public boolean isUnread() {
      return era == UNREAD;
    }

    public boolean isDoubtCheck() {
      return isUnread() && commands.equals(DOUBT_CHECK);
    }

    public Change withMark(Version version, int itsEra) {
      return new Change(id, key, coordinator, number, version, itsEra, commands, budgetMicros);
    }

    @Override
    public byte @Nullable [] value() {
      return commands.getLast() instanceof Command.Put put ? put.value() : null;
    }

    @Override
    public Change withValue(byte[] whole) {
      if (!(commands.getLast() instanceof Command.Put put)) {
        throw new IllegalArgumentException("a value came for commands that take none");
      }
      List<Command> all = new ArrayList<>(commands.subList(0, commands.size() - 1));
      all.add(new Command.Put(whole, put.life(), put.when(), put.expected(), put.returnsOld()));
      return new Change(id, key, coordinator, number, mark, era, all, budgetMicros);
    }
  }

  /**
   * Answers a {@link Reply.Pending}. Not answered.
   *
   * @param question the one that is answered with "my callers still wait", or {@link #WITHDRAWN}
   */
  record Confirm(long ticket, int question) implements Request {
    /** The request needs no further round. */
    public static final int WITHDRAWN = 0;
  }

  /**
   * Answered by {@link Reply.Keys}.
   *
   * @param toDelete whether to list the keys that an unfinished write may yet create too
   */
  record Scan(long id, int partition, ScanMark from, int limit, boolean toDelete)
      implements Request {}

  /**
   * Asks for the next part of a collection that no message can hold. Answered by {@link
   * Reply.Part}.
   *
   * @param cursor {@link #FIRST}, or what the same replica's last part gave
   */
  record ReadPart(long id, byte[] key, byte[] cursor, boolean background) implements Request {
    public static final byte[] FIRST = {};

    @Override
    public boolean needsStream() {
      return true;
    }
  }

  /**
   * Brings some pages of such a collection, in order. They change nothing until a {@link Write}
   * names them. Answered by {@link Reply.Stored}.
   *
   * @param name of the upload, which is the writer in the base of that write's patch
   */
  record Stage(long id, byte[] key, long name, ValueType type, byte[] part, boolean background)
      implements Request {
    @Override
    public boolean needsStream() {
      return true;
    }
  }

  /** A high percentile of what the coordinator lately waited for this shard. Not answered. */
  record Latency(int micros) implements Request {}
}
