package io.steadytail.replica.serve;

import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.PagedValues.Layout;
import io.steadytail.engine.PagedValues.View;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.collection.PagesMissing;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Reply.Held.Role;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.paged.PageReader;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Completes a vote on a collection in pages: with the answers to the read's query, or else with the
 * whole value as one array, or for one that is too large for that with only its type. Each belongs
 * to the version that the vote shows (P5).
 */
final class PagedReads {
  /** Of the pages that reads hold, while they wait for the disk or for their turn to compute. */
  private static final long MOST_HELD_BYTES = 32 << 20;

  private static final List<Command> WHOLE = List.of(new Command.Look(true));

  /**
   * A vote that lacks only its value.
   *
   * @param again looks the key up afresh, and comes back with this reader if it is still in pages
   */
  record Vote(
      Link link,
      Request.Read read,
      Stamp stamp,
      Role role,
      Time time,
      long arrivedNanos,
      Consumer<@Nullable PageReader> again) {}

  private final ShardContext shard;
  private final Holdups holdups;
  private final Voice voice;
  private final ReplyLine replies;

  private long heldBytes;

  PagedReads(ShardContext shard, Holdups holdups, Voice voice, ReplyLine replies) {
    this.shard = shard;
    this.holdups = holdups;
    this.voice = voice;
    this.replies = replies;
  }

  /**
   * @param earlier the reader of this read's last attempt, if that lacked pages
   * @param mayUseDisk whether the read is worth that wait
   */
  void read(Partition partition, Vote vote, @Nullable PageReader earlier, boolean mayUseDisk) {
    Request.Read read = vote.read;
    var reader = earlier == null ? new PageReader(partition, read.key(), View.DURABLE) : earlier;
    Layout layout = Objects.requireNonNull(reader.layout());
    Entry entry = layout.entry();
    BitSet numbers = reader.pagesFor(layout, read.query().isEmpty() ? WHOLE : read.query());
    long bytes = (long) layout.length() * numbers.cardinality() / layout.pageCount();
    boolean cached = shard.store().paged().isCached(partition.id, layout, numbers);
    if (!cached && !mayUseDisk) {
      shard.counters().add(Event.VERSION_READS, 1);
      vote.link.send(voice.held(read.id(), vote.stamp, entry, null, vote.role, vote.time));
    } else if (read.query().isEmpty()
        && entry.valueBytes() <= Limits.MAX_CHANGED_VALUE_BYTES
        && !replies.admits(vote.link, entry.valueBytes(), 0)) {
      awaitRoom(vote, entry.valueBytes());
    } else if (heldBytes > 0 && heldBytes + bytes > MOST_HELD_BYTES) {
      shard.pacer().reportFull();
      shard.counters().add(Event.READS_REFUSED, 1);
      Holdups.decline(vote.link, read.id(), Reason.BUSY);
    } else if (holdups.admitRead(vote.link, read.id(), read.hedge(), !cached)) {
      shard.counters().add(Event.DISK_READS, cached ? 0 : 1);
      new Attempt(vote, reader, entry, bytes).start(layout, numbers);
    }
  }

  private void awaitRoom(Vote vote, int bytes) {
    replies.await(vote.link, vote.read, bytes, vote.arrivedNanos, () -> vote.again.accept(null));
  }

  private final class Attempt {
    private final Vote vote;
    private final Request.Read read;
    private final PageReader reader;
    private final Entry entry;
    private final long bytes;
    private final long deadlineNanos;

    Attempt(Vote vote, PageReader reader, Entry entry, long bytes) {
      this.vote = vote;
      this.read = vote.read;
      this.reader = reader;
      this.entry = entry;
      this.bytes = bytes;
      deadlineNanos = vote.arrivedNanos + read.budgetMicros() * 1000L;
    }

    void start(Layout layout, BitSet numbers) {
      heldBytes += bytes;
      Work work = read.background() ? Work.REBALANCE : Work.FOREGROUND;
      reader.read(layout, numbers, work, deadlineNanos, this::onRead);
    }

    private void onRead(PageReader.@Nullable Base base) {
      if (base == null) {
        Holdups.decline(vote.link, read.id(), Reason.ABSTAINS);
        end();
      } else if (read.query().isEmpty() || Commands.mayTakeLong(read.query(), base.content())) {
        shard.loop().compute(() -> workOut(base.content()));
      } else {
        workOut(base.content());
      }
    }

    private void workOut(Content content) {
      try {
        byte[] answers = read.query().isEmpty() ? null : answersOn(content);
        if (answers != null && answers.length <= Limits.MAX_VALUE_BYTES) {
          send(answers, ValueType.REPLY);
        } else if (content.isOnlyInPages()) {
          send(new byte[0], entry.type());
        } else {
          send(Objects.requireNonNull(content.packed().value()), content.type());
        }
        end();
      } catch (PagesMissing missing) {
        end();
        if (holdups.beginWait(vote.link, read.id())) {
          reader.onMissing(missing, this::tryAgain);
        }
      }
    }

    private void tryAgain(boolean readable) {
      holdups.endWait();
      if (readable && shard.now() - deadlineNanos < 0) {
        vote.again.accept(reader);
      } else {
        Holdups.decline(vote.link, read.id(), readable ? Reason.BUSY : Reason.ABSTAINS);
      }
    }

    private byte[] answersOn(Content content) {
      return Answers.encode(read.query(), Commands.apply(read.query(), content, 0).answers());
    }

    private void send(byte[] value, ValueType type) {
      voice.readClock();
      if (value.length >= Bulky.LARGE_BYTES
          && !vote.link.isLocal()
          && !vote.link.hasRoomFor(value.length)) {
        awaitRoom(vote, value.length);
        return;
      }
      shard.counters().add(Event.VALUE_READS, 1);
      var shown =
          new Entry(read.key(), entry.version(), entry.expiresAtMillis(), value.length, type);
      vote.link.send(voice.held(read.id(), vote.stamp, shown, value, vote.role, vote.time));
    }

    private void end() {
      heldBytes -= bytes;
    }
  }
}
