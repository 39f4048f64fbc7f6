package io.steadytail.replica.serve;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Held.Role;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.ShardContext;

/** Completes a vote with a value from the disk, unless too many wait for the disk already. */
final class DiskReads {
  private final ShardContext shard;
  private final Voice voice;
  private final ValueQueue queue = new ValueQueue();
  private long largeBytes;

  DiskReads(ShardContext shard, Voice voice) {
    this.shard = shard;
    this.voice = voice;
  }

  /** Whether the disk should be as quick as the reader asks. */
  boolean isQuickEnoughFor(Request.Read read) {
    return voice.meter.diskMicros(voice.nowNanos()) < read.diskMicros();
  }

  /** The large values that clients' reads are fetching. */
  long largeBytes() {
    return largeBytes;
  }

  /**
   * The vote is cast now. The disk only delays it, as the network might. {@code onNoRoom} takes
   * over if a large value has come, and its link no longer has room.
   */
  void read(
      Link link,
      int partition,
      Stamp stamp,
      Role role,
      Request.Read read,
      Entry entry,
      Time time,
      long arrivedNanos,
      Runnable onNoRoom) {
    boolean queues = !read.background();
    long enteredNanos = voice.nowNanos();
    if (queues && !queue.tryEnter(enteredNanos)) {
      shard.pacer().reportFull();
      shard.counters().add(Event.READS_REFUSED, 1);
      Holdups.decline(link, read.id(), Reason.BUSY);
      return;
    }
    shard.counters().add(Event.VALUE_READS, 1);
    shard.counters().add(Event.DISK_READS, 1);
    // A large value's wait tells of its size, not of the disk.
    boolean large = entry.valueBytes() >= Bulky.LARGE_BYTES;
    boolean timed = queues && !large;
    int countedBytes = queues && large ? entry.valueBytes() : 0;
    largeBytes += countedBytes;
    if (timed) {
      voice.meter.readBegan(enteredNanos);
    }
    shard
        .store()
        .readValue(
            partition,
            read.key(),
            queues ? Work.FOREGROUND : Work.REBALANCE,
            arrivedNanos + read.budgetMicros() * 1000L,
            value -> {
              voice.readClock();
              largeBytes -= countedBytes;
              if (queues) {
                queue.leave(enteredNanos, voice.nowNanos());
              }
              if (timed) {
                voice.meter.readEnded(enteredNanos, voice.nowNanos());
              }
              if (value != null && large && !link.hasRoomFor(value.length)) {
                onNoRoom.run();
                return;
              }
              link.send(
                  value == null
                      ? new Reply.Declined(read.id(), Reason.ABSTAINS)
                      : voice.held(read.id(), stamp, entry, value, role, time));
            });
  }
}
