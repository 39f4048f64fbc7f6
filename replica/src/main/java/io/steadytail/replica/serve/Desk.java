package io.steadytail.replica.serve;

import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.quorum.LoadMeter;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.HotKeys;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes coordinators' requests for one shard, and hands each to the part that answers it. */
public final class Desk implements Inbox.Server {
  private static final int HOT_KEYS_SHOWN = 5;

  /** The partitions that the shard holds now. */
  public interface Partitions {
    @Nullable Partition partitionOf(byte[] key);

    @Nullable Partition partitionAt(int id);
  }

  private final ShardContext shard;
  private final Voice voice;
  private final Votes votes;
  private final WriteBacks writeBacks;
  private final Reserving reserving;
  private final Acknowledgements acknowledgements;
  private final Scans scans;
  private final Parts parts;
  private final Changes changes;
  private final HotKeys hotKeys;
  private final Inbox inbox;
  private @Nullable Partitions held;

  public Desk(ShardContext shard, Changes changes) {
    this.changes = changes;
    Pins pins = new Pins(shard, changes);
    this.shard = shard;
    Holdups holdups = new Holdups(shard);
    voice = new Voice(shard, new LoadMeter(shard.now()));
    reserving = new Reserving(shard, holdups, voice);
    votes = new Votes(shard, holdups, voice, pins, reserving);
    writeBacks = new WriteBacks(shard, holdups, votes);
    parts = new Parts(shard, holdups);
    acknowledgements = new Acknowledgements(shard, holdups, voice, reserving, pins, parts);
    scans = new Scans(shard.store(), holdups, changes);
    hotKeys = new HotKeys(shard.loop().random(), shard.now());
    inbox = new Inbox(shard.loop(), shard.store(), this);
  }

  /** Until then, every request is declined. */
  public void open(Partitions partitions) {
    held = partitions;
  }

  public void onRequest(Link link, Request request) {
    switch (request) {
      case Request.Read _,
          Request.Reserve _,
          Request.Release _,
          Request.Write _,
          Request.Settle _,
          Request.Scan _,
          Request.ReadPart _,
          Request.Stage _,
          Request.Change _ ->
          inbox.add(link, request);
      case Request.Confirm word -> changes.hear(link, word);
      case Request.Latency latency -> shard.pacer().reportClientLatency(latency.micros());
    }
  }

  public List<HotKeys.HotKey> hotKeys() {
    return hotKeys.top(HOT_KEYS_SHOWN, shard.now());
  }

  @Override
  public @Nullable Partition partitionOf(Request request) {
    return held == null
        ? null
        : switch (request) {
          case Request.Read read -> held.partitionOf(read.key());
          case Request.Reserve reserve -> held.partitionOf(reserve.key());
          case Request.Release release -> held.partitionOf(release.key());
          case Request.Write write -> held.partitionOf(write.item().key());
          case Request.Settle settle -> held.partitionOf(settle.key());
          case Request.Change change -> held.partitionOf(change.key());
          case Request.ReadPart read -> held.partitionOf(read.key());
          case Request.Stage stage -> held.partitionOf(stage.key());
          case Request.Scan scan -> held.partitionAt(scan.partition());
          default -> null;
        };
  }

  @Override
  public void beginBatch() {
    voice.readClock();
  }

  @Override
  public void serve(Link link, Request request, @Nullable Partition partition) {
    voice.meter.askedBy(link, voice.nowNanos());
    switch (request) {
      case Request.Read read when partition != null -> {
        hotKeys.note(read.key(), voice.nowNanos());
        votes.read(link, partition, read);
      }
      case Request.Reserve reserve when partition != null ->
          reserving.reserve(link, partition, reserve);
      case Request.Release release when partition != null ->
          reserving.release(link, partition, release);
      case Request.Write write when partition != null ->
          acknowledgements.write(link, partition, write);
      case Request.Settle settle when partition != null ->
          writeBacks.settle(link, partition, settle);
      case Request.ReadPart read when partition != null -> parts.read(link, partition, read);
      case Request.Stage stage when partition != null -> parts.stage(link, partition, stage);
      case Request.Scan scan when partition != null -> scans.scan(link, partition, scan);
      case Request.Change change when partition != null && !partition.admitsWrites() ->
          Holdups.decline(link, change.id(), Reply.Reason.CATCHING_UP);
      case Request.Change change when partition != null -> {
        hotKeys.note(change.key(), voice.nowNanos());
        changes.change(link, partition, change);
      }
      case Request.Read read -> decline(link, read.id());
      case Request.Reserve reserve -> decline(link, reserve.id());
      case Request.Release _ -> {}
      case Request.Write write -> decline(link, write.id());
      case Request.Settle settle -> decline(link, settle.id());
      case Request.ReadPart read -> decline(link, read.id());
      case Request.Stage stage -> decline(link, stage.id());
      case Request.Scan scan -> decline(link, scan.id());
      case Request.Change change -> decline(link, change.id());
      default -> throw new AssertionError("only requests for a partition wait in the inbox");
    }
  }

  private void decline(Link link, long id) {
    Holdups.decline(link, id, held == null ? Reply.Reason.CATCHING_UP : Reply.Reason.NOT_VOTER);
  }
}
