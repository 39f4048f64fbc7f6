package io.steadytail.replica.serve;

import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Item;
import io.steadytail.core.Patch;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.NextPart;
import io.steadytail.engine.Position;
import io.steadytail.engine.Staging;
import io.steadytail.engine.Store;
import io.steadytail.protocol.collection.Table;
import io.steadytail.protocol.collection.WholeValues;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.paged.PartCopies;
import io.steadytail.replica.partition.Ingest;
import io.steadytail.replica.partition.ItemSource;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives and takes the collections that no message can hold, part by part, for clients (P7). */
final class Parts {
  private static final int MOST_UPLOADS = 64;
  private static final int RETRIES_AN_UPLOAD_MAY_REST = 30;
  private static final int CURSOR_BYTES = 3 * Long.BYTES + Integer.BYTES;

  private final ShardContext shard;
  private final Holdups holdups;
  private final Map<ByteBuffer, Upload> uploads = new HashMap<>();

  private static final class Upload {
    final long name;
    final Partition partition;
    final ValueType type;
    final Staging staging;
    final WholeValues.Check check;
    int parts;

    Upload(Request.Stage first, Partition partition, Staging staging, int pageCount) {
      this.name = first.name();
      this.partition = partition;
      this.type = first.type();
      this.staging = staging;
      check = new WholeValues.Check(type.packed(), pageCount);
    }
  }

  Parts(ShardContext shard, Holdups holdups) {
    this.shard = shard;
    this.holdups = holdups;
  }

  /** It is no vote, so any copy will do. The client confirms the version at quorum. */
  void read(Link link, Partition partition, Request.ReadPart read) {
    NextPart.Ask ask = askOf(read);
    if (ask == null) {
      Holdups.decline(link, read.id(), Reason.ABSTAINS);
      return;
    }
    Work work = read.background() ? Work.REBALANCE : Work.FOREGROUND;
    Runnable answer =
        () -> {
          if (Holdups.mayVote(link, partition, read.id())) {
            PartCopies.readPart(shard, partition.id, ask, work, part -> send(link, read, part));
          }
        };
    Cost cost = read.background() ? PartCopies.costOfPart(shard, partition.id, ask) : Cost.CPU_ONLY;
    inTurn(link, read.id(), read.background(), cost, answer);
  }

  private static void send(Link link, Request.ReadPart read, NextPart.@Nullable Part part) {
    link.send(
        part == null
            ? new Reply.Declined(read.id(), Reason.ABSTAINS)
            : new Reply.Part(read.id(), part.item(), cursorOf(part.next())));
  }

  private static byte[] cursorOf(NextPart.@Nullable Ask ask) {
    return ask == null
        ? new byte[0]
        : ByteBuffer.allocate(CURSOR_BYTES)
            .putLong(ask.after().opening())
            .putLong(ask.after().sequence())
            .putInt(ask.bank())
            .putLong(ask.firstStep())
            .array();
  }

  private static NextPart.@Nullable Ask askOf(Request.ReadPart read) {
    if (read.cursor().length != CURSOR_BYTES) {
      return read.cursor().length == 0 ? NextPart.Ask.first(read.key(), Version.ABSENT) : null;
    }
    ByteBuffer in = ByteBuffer.wrap(read.cursor());
    var after = new Position(in.getLong(), in.getLong());
    return new NextPart.Ask(read.key(), Version.ABSENT, after, in.getInt(), in.getLong());
  }

  private void inTurn(Link link, long id, boolean background, Cost cost, Runnable task) {
    if (background) {
      shard.debt().note(Work.REBALANCE, false, true);
      holdups.awaitTurn(link, id, then -> shard.pacer().submit(Work.REBALANCE, cost, then), task);
    } else {
      holdups.awaitTurn(link, id, shard.loop()::compute, task);
    }
  }

  void stage(Link link, Partition partition, Request.Stage stage) {
    int bytes = stage.part().length;
    Runnable take =
        () -> {
          Reason refusal = take(link, partition, stage);
          if (refusal != null) {
            Holdups.decline(link, stage.id(), refusal);
          } else {
            // The wait keeps a client from outrunning the disk.
            shard
                .store()
                .whenDurable(() -> link.send(new Reply.Stored(stage.id(), partition.stamp())));
          }
        };
    inTurn(link, stage.id(), stage.background(), new Cost(0, 0, bytes, bytes), take);
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Reason take(Link link, Partition partition, Request.Stage stage) {
    Patch part = Patch.decodeIfSound(stage.part());
    if (!link.rights().include(Rights.WRITE) || part == null || !stage.type().isPaged()) {
      return Reason.FORBIDDEN;
    } else if (shard.peers().clusterVersion() < ClusterVersion.RELEASE_0_6) {
      return Reason.NOT_UPGRADED;
    } else if (partition.isClosed() || !partition.isOpenTo(link)) {
      return Reason.READ_ONLY;
    }
    ByteBuffer key = ByteBuffer.wrap(stage.key());
    Upload upload = uploads.get(key);
    if (upload == null || upload.name != stage.name() || upload.partition != partition) {
      if (!part.pages().containsKey(0) || part.pageCount() > Table.MAX_PAGED_SIZE) {
        return Reason.ABSTAINS;
      }
      end(key); // Its client has given it up, or is the slower of two.
      Staging staging =
          uploads.size() < MOST_UPLOADS
              ? shard.store().paged().stage(partition.id, stage.key())
              : null;
      if (staging == null) {
        return Reason.BUSY;
      }
      upload = new Upload(stage, partition, staging, part.pageCount());
      uploads.put(key, upload);
      endIfItRests(key, upload);
    }
    return add(key, upload, part);
  }

  private @Nullable Reason add(ByteBuffer key, Upload upload, Patch part) {
    if (!upload.staging.isOpen()) {
      end(key);
      return Reason.ABSTAINS;
    }
    Store.Put room = upload.staging.room(part.pages(), Work.REBALANCE);
    if (room != Store.Put.ACCEPTED) {
      return holdups.reasonFor(room);
    } else if (!upload.check.areSound(part)) {
      end(key);
      return Reason.FORBIDDEN;
    }
    upload.parts++;
    // A plain write's step is zero, whatever version it gets.
    return holdups.reasonFor(
        upload.staging.put(part.pages(), Version.ABSENT, part.pageCount(), Work.REBALANCE));
  }

  /** Takes a plain write whose value is the head of an upload. */
  @SuppressWarnings("ReferenceEquality")
  Ingest.Result commit(Partition partition, Item item, ItemSource source) {
    ByteBuffer key = ByteBuffer.wrap(item.key());
    Patch last = Patch.decodeIfSound(Objects.requireNonNull(item.value()));
    Upload upload = uploads.get(key);
    if (last == null
        || upload == null
        || upload.name != last.base().writer()
        || upload.partition != partition
        || upload.type != item.type()
        || !upload.check.agreesWith(last)
        || !upload.staging.hasPages(last.pageCount())) {
      if (last != null && upload != null && upload.name == last.base().writer()) {
        end(key);
      }
      // It may be a repeat, and is then as good as stored.
      Item nothing = item.withValue(Patch.stubOf(item.version(), 0, 0, new byte[0]));
      return partition.ingest.take(nothing, source, Work.FOREGROUND);
    }
    Ingest.Result result = partition.ingest.take(item, upload.staging, source, Work.FOREGROUND);
    if (result == Ingest.Result.STORED) {
      end(key);
    }
    return result;
  }

  @SuppressWarnings("ReferenceEquality")
  private void endIfItRests(ByteBuffer key, Upload upload) {
    int parts = upload.parts;
    long nanos = RETRIES_AN_UPLOAD_MAY_REST * shard.settings().retryInterval().toNanos();
    Runnable look =
        () -> {
          if (uploads.get(key) == upload && upload.parts == parts) {
            end(key);
          } else if (uploads.get(key) == upload) {
            endIfItRests(key, upload);
          }
        };
    shard.loop().schedule(nanos, look);
  }

  private void end(ByteBuffer key) {
    Upload upload = uploads.remove(key);
    if (upload != null) {
      upload.staging.close();
    }
  }
}
