package io.steadytail.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.core.Item;
import io.steadytail.core.Loop;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.net.Bulky;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.quorum.Load;
import io.steadytail.protocol.quorum.LoadMeter;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Listed.State;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Request.Want;
import io.steadytail.protocol.quorum.ScanMark;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.protocol.quorum.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** A replica in memory, whose state, delays and declines a test sets. */
final class ScriptedReplica implements Receiver {
  static final int PARTITIONS = 8;

  final List<Request> heard = new ArrayList<>();
  Stamp stamp = new Stamp(1, 1, 1);
  long floor;
  Version reserved = Version.ABSENT;
  boolean sealed;
  boolean dropsHedges;
  boolean losesAnswers;

  long prepareNanos;
  long diskReads;
  long missesLeftOut;
  long nowMillis = 5_000;
  volatile boolean clocksAgree = true;
  Function<Request, Reason> declines = _ -> null;
  LongSupplier diskNanos = () -> 0;
  Predicate<byte[]> caches = _ -> false;
  LongSupplier syncNanos = () -> 0;

  /** Requests are served in turn, and the replica never notices its queue. */
  long nanosPerRequest;

  /** Its queue is then in the network, where its loop can't feel it. */
  boolean hidesQueue;

  /** Other work then fills its loop's spare time, so it never finds its sockets empty. */
  boolean isNeverIdle;

  /** It then says nothing of its places. */
  boolean isOfTheLastRelease;

  private long freeAtNanos;
  private long drainedNanos;

  private final Loop loop;
  private final IntFunction<ScriptedReplica> peers;
  private final LoadMeter meter;
  private final Map<String, Item> items = new HashMap<>();
  private final Map<Long, Request.Change> asked = new HashMap<>();
  private final Map<List<Long>, KeptAnswers> receipts = new HashMap<>();

  ScriptedReplica(Loop loop, IntFunction<ScriptedReplica> peers) {
    this.loop = loop;
    this.peers = peers;
    meter = new LoadMeter(loop.nowNanos());
  }

  void warmUp() {
    meter.warmUp(loop.nowNanos());
  }

  Item item(byte[] key) {
    return items.getOrDefault(new String(key, ISO_8859_1), Item.tombstone(key, Version.ABSENT));
  }

  void store(Item item) {
    if (!item(item.key()).version().isAtLeast(item.version())) {
      items.put(new String(item.key(), ISO_8859_1), item);
    }
  }

  <T extends Request> List<T> heard(Class<T> type) {
    return heard.stream().filter(type::isInstance).map(type::cast).toList();
  }

  long valueRequests() {
    return heard(Request.Read.class).stream().filter(read -> read.want() == Want.VALUE).count();
  }

  @Override
  public void onMessage(Link link, Message message) {
    Request request = (Request) message;
    long now = loop.nowNanos();
    drainedNanos = now >= freeAtNanos ? now : drainedNanos;
    if (nanosPerRequest == 0) {
      serve(link, request);
      return;
    }
    freeAtNanos = Math.max(freeAtNanos, now) + nanosPerRequest;
    loop.schedule(freeAtNanos - now, () -> serve(link, request));
  }

  /** It serves nothing for so long, once it has served what has come. */
  void standStill(long nanos) {
    freeAtNanos = Math.max(freeAtNanos, loop.nowNanos()) + nanos;
  }

  private boolean keepsUp() {
    return hidesQueue || (!isNeverIdle && loop.nowNanos() - drainedNanos < Loop.KEEPS_UP_NANOS);
  }

  private void serve(Link link, Request request) {
    heard.add(request);
    meter.askedBy(link, loop.nowNanos());
    Reason reason = declines.apply(request);
    if (reason == Reason.CATCHING_UP) {
      meter.setBack(loop.nowNanos());
    }
    long began = loop.nowNanos();
    switch (request) {
      case Request.Read read when reason != null ->
          link.send(new Reply.Declined(read.id(), reason));
      case Request.Write write when reason != null ->
          link.send(new Reply.Declined(write.id(), reason));
      case Request.Reserve reserve when reason != null ->
          link.send(new Reply.Declined(reserve.id(), reason));
      case Request.Reserve reserve -> link.send(new Reply.Reserved(reserve.id(), stamp));
      case Request.Write write
          when write.fence() != stamp.fence()
              && !item(write.item().key()).version().isAtLeast(write.item().version()) ->
          link.send(new Reply.Declined(write.id(), Reason.UNRESERVED));
      case Request.Settle settle when reason != null ->
          link.send(new Reply.Declined(settle.id(), reason));
      case Request.Scan scan when reason != null ->
          link.send(new Reply.Declined(scan.id(), reason));
      case Request.Change change when reason != null ->
          link.send(new Reply.Declined(change.id(), reason));
      case Request.Change change when change.isDoubtCheck() ->
          link.send(new Reply.Changed(change.id(), KeptAnswers.NONE));
      case Request.Change change -> after(prepareNanos, () -> ask(link, change));
      case Request.Confirm word -> {
        Request.Change change = asked.remove(word.ticket());
        if (change != null && word.question() != Request.Confirm.WITHDRAWN) {
          after(syncNanos.getAsLong(), () -> propose(link, change));
        }
      }
      case Request.Read read when read.writer() != Request.Read.NO_WRITER ->
          link.send(proposal(read));
      case Request.Read read -> {
        boolean wanted = read.want() == Want.VALUE;
        long wait = wanted && !caches.test(read.key()) ? diskNanos.getAsLong() : 0;
        boolean leftOut = wait > 0 && meter.diskMicros(began) >= read.diskMicros();
        Reply.Held held = held(read.id(), read.key(), wanted && !leftOut);
        if (wait == 0 || leftOut) {
          missesLeftOut += leftOut ? 1 : 0;
          link.send(held);
          return;
        }
        diskReads++;
        boolean timed = held.valueBytes() < Bulky.LARGE_BYTES;
        if (timed) {
          meter.readBegan(began);
        }
        after(
            wait,
            () -> {
              if (timed) {
                meter.readEnded(began, loop.nowNanos());
              }
              link.send(
                  new Reply.Held(
                      held.id(),
                      held.stamp(),
                      held.version(),
                      held.expiresAtMillis(),
                      held.valueBytes(),
                      held.value(),
                      sealed,
                      floor,
                      held.reserved(),
                      new Time(nowMillis, clocksAgree),
                      load()));
            });
      }
      case Request.Write write ->
          storeThen(
              write.item(),
              () -> {
                meter.synced(began, loop.nowNanos());
                link.send(new Reply.Stored(write.id(), stamp));
              });
      case Request.Settle settle ->
          storeThen(
              peers.apply(settle.holder()).item(settle.key()),
              () -> link.send(held(settle.id(), settle.key(), false)));
      case Request.Scan scan -> link.send(list(scan));
      case Request.Release _, Request.Latency _, Request.ReadPart _, Request.Stage _ -> {}
    }
  }

  private void ask(Link link, Request.Change sent) {
    Request.Change change =
        sent.isUnread() ? sent.withMark(item(sent.key()).version(), stamp.era()) : sent;
    asked.put(change.id(), change);
    byte[] answers = answersTo(change);
    byte[] shown = KeptAnswers.of(answers).isDigest() ? answers : null;
    link.send(
        new Reply.Pending(
            change.id(),
            change.id(),
            Reply.Pending.Stage.ASKING,
            1,
            change.mark(),
            change.era(),
            shown));
  }

  /** Stands for a whole round, which nothing disturbs. Node 1 keeps the receipts of all. */
  private void propose(Link link, Request.Change change) {
    KeptAnswers kept =
        peers
            .apply(1)
            .receipts
            .computeIfAbsent(List.of(change.coordinator(), change.number()), _ -> apply(change));
    if (!losesAnswers) {
      link.send(new Reply.Changed(change.id(), kept));
    }
  }

  private KeptAnswers apply(Request.Change change) {
    KeptAnswers kept = KeptAnswers.of(answersTo(change));
    Item base = item(change.key());
    Version from = base.version();
    Content result = run(change).result();
    Version next = new Version(from.counter(), from.writer(), from.step() + 2);
    for (int node = 1; node <= 3; node++) {
      peers.apply(node).store(new Item(base.key(), next, result.expiresAtMillis(), result.value()));
    }
    return kept;
  }

  private byte[] answersTo(Request.Change change) {
    return Answers.encode(change.commands(), run(change).answers());
  }

  private Commands.Applied run(Request.Change change) {
    Content found = Content.of(item(change.key()));
    List<Command> commands = change.commands();
    return Answers.fitting(commands, found, Commands.apply(commands, found, nowMillis));
  }

  private void storeThen(Item item, Runnable then) {
    after(
        syncNanos.getAsLong(),
        () -> {
          store(item);
          then.run();
        });
  }

  private void after(long nanos, Runnable task) {
    if (nanos == 0) {
      task.run();
    } else {
      loop.schedule(nanos, task);
    }
  }

  private Load load() {
    Load load = meter.load(0, dropsHedges, keepsUp(), loop.nowNanos());
    return new Load(
        load.loopMicros(),
        load.diskMicros(),
        load.warmth(),
        load.dropsHedges(),
        load.shortOfDisk(),
        load.keepsUp(),
        isOfTheLastRelease ? Load.USUAL_PLACES : load.places());
  }

  private Reply.Held proposal(Request.Read read) {
    long bar = Math.max(floor, item(read.key()).version().counter());
    return held(read.id(), read.key(), false, new Version(bar + 1, read.writer(), 0));
  }

  private Reply.Held held(long id, byte[] key, boolean withValue) {
    return held(id, key, withValue, reserved);
  }

  private Reply.Held held(long id, byte[] key, boolean withValue, Version highestReserved) {
    Item item = item(key);
    int bytes = item.value() == null ? -1 : item.value().length;
    return new Reply.Held(
        id,
        stamp,
        item.version(),
        item.expiresAtMillis(),
        bytes,
        withValue ? item.value() : null,
        sealed,
        floor,
        item.version().isAtLeast(highestReserved) ? Version.ABSENT : highestReserved,
        new Time(nowMillis, clocksAgree),
        load());
  }

  private Reply list(Request.Scan scan) {
    List<Reply.Listed> all =
        items.values().stream()
            .filter(item -> Slots.of(item.key()) * PARTITIONS / Slots.COUNT == scan.partition())
            .map(
                item ->
                    new Reply.Listed(
                        item.key(),
                        placeOf(item.key()),
                        item.version(),
                        item.value() != null ? State.LIVE : State.GONE))
            .filter(listed -> !listed.mark().isBefore(scan.from()))
            .sorted(Comparator.comparingLong(Reply.Listed::place))
            .toList();
    return all.size() <= scan.limit()
        ? new Reply.Keys(scan.id(), stamp, all, ScanMark.startOf(Reply.Keys.END))
        : new Reply.Keys(
            scan.id(),
            stamp,
            all.subList(0, scan.limit()),
            ScanMark.startOf(all.get(scan.limit()).place()));
  }

  private static long placeOf(byte[] key) {
    return (new String(key, ISO_8859_1).hashCode() * 0x9E3779B97F4A7C15L) >>> 33 << 17;
  }
}
