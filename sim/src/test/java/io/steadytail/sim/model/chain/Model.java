package io.steadytail.sim.model.chain;

import io.steadytail.sim.model.chain.Message.Packet;
import io.steadytail.testkit.order.Serializability;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;

/**
 * A seeded random search of the chain's rules, with none of the product's logic. One slot has three
 * keys, three replicas and a few clients.
 *
 * <p>What the clients saw must be strictly serializable, every cut must hold whole requests, the
 * chain must not fork, and a last change and reads must end once the faults stop.
 */
final class Model {
  enum Verdict {
    RIGHT,
    WRONG,
    TORN_CUT,
    /** Two entries have reached disks at one position. */
    FORK,
    /** A whole replica has a position without its items. */
    HOLE,
    STUCK
  }

  /** Everything must have ended by then. */
  static final long END = 8000;

  private static final int[] SLOW_SPANS_IN_PERCENT = {50, 50, 70, 30, 20};

  private record Event(long time, long order, Runnable task) {}

  final Schedule dice;
  final Flaw flaw;
  final Replica[] replicas = new Replica[3];
  final List<Client> clients = new ArrayList<>();
  final List<Op> ops = new ArrayList<>();
  final List<Entry> decided = new ArrayList<>();
  final Map<Long, Entry> saved = new HashMap<>();
  final Faults faults = new Faults(this);
  final Purger purger = new Purger(this);
  final Upgrade upgrade = new Upgrade(this);
  final Patches patches = new Patches(this);

  /** While a newcomer has its seat. It neither votes nor gets messages, but can be pulled from. */
  Replica leaver;

  /** Until when each host's packets to each other are held up. An odd time loses them. */
  final long[][] cuts = new long[8][8];

  long now = 1;
  long calm = 4000;
  long latestFence;
  long topCounter;
  int lastOpsEnded;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::order));
  private final StringBuilder trace;
  private long steps;
  private Verdict broken;

  private Model(long seed, Flaw flaw, StringBuilder trace) {
    this.flaw = flaw;
    this.trace = trace;
    dice = new Schedule(seed);
    for (int seat = 0; seat < 3; seat++) {
      replicas[seat] = Replica.founder(this, seat);
      tickLater(seat);
    }
    for (int count = 4 + dice.pick(2); clients.size() < count; ) {
      clients.add(new Client(this, clients.size()));
    }
    upgrade.begin();
    faults.begin();
  }

  static Verdict judge(long seed, Flaw flaw) {
    return new Model(seed, flaw, null).run();
  }

  static String trace(long seed, Flaw flaw) {
    StringBuilder trace = new StringBuilder();
    Verdict verdict = new Model(seed, flaw, trace).run();
    return trace + "seed " + seed + ": " + verdict;
  }

  private Verdict run() {
    while (lastOpsEnded < Client.LAST_OPS) {
      Event event = events.remove();
      now = event.time;
      if (now > END) {
        Arrays.stream(replicas).forEach(replica -> note("stuck", replica.describe()));
        return Verdict.STUCK;
      }
      event.task.run();
      if (broken != null) {
        return broken;
      }
    }
    var search =
        new Serializability<>(Item.ABSENT, (Item item) -> item.mortal() ? 0 : Long.MAX_VALUE);
    ops.stream().filter(op -> op.succeeded() || !op.runs.isEmpty()).forEach(search::add);
    var deadEnds = search.deadEnds();
    note("dead ends", deadEnds);
    return deadEnds.isEmpty() ? Verdict.RIGHT : Verdict.WRONG;
  }

  private void tickLater(int seat) {
    after(
        1 + dice.pick(3),
        () -> {
          replicas[seat].tick();
          require(!hasTornCut(replicas[seat]), Verdict.TORN_CUT);
          require(!hasHole(replicas[seat]), Verdict.HOLE);
          if (seat == 0) {
            faults.tick();
            purger.tick();
            upgrade.tick();
          }
          tickLater(seat);
        });
  }

  private void require(boolean holds, Verdict otherwise) {
    broken = holds ? broken : otherwise;
  }

  private boolean hasHole(Replica replica) {
    Entry last = replica.disk.last;
    return replica.whole && last != null && !holds(replica.disk, last, last.keys);
  }

  /** Whether it has the entry's items of these keys, or newer ones, or has purged them. */
  private boolean holds(Contents disk, Entry entry, int keys) {
    for (int key : Keys.in(keys)) {
      Item item = entry.items[key];
      if (item.exceeds(disk.items[key]) && item.version().counter() > purger.floor) {
        return false;
      }
    }
    return true;
  }

  /** S12: whether a feed that read this disk now would get only a part of a request. */
  private boolean hasTornCut(Replica replica) {
    Contents disk = replica.disk;
    if (!replica.whole || (disk.ahead > disk.position && flaw != Flaw.CUT_ANYWHERE)) {
      return false;
    }
    for (Entry entry : decided) {
      for (Entry.Receipt receipt : entry.receipts) {
        for (int key : Keys.in(receipt.op().written(receipt.seen()))) {
          if (disk.items[key].value() == receipt.op().result(key, receipt.seen())
              && decided.stream().noneMatch(any -> holdsAllOf(receipt, any, disk))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean holdsAllOf(Entry.Receipt receipt, Entry entry, Contents disk) {
    return entry.receipts.stream().anyMatch(other -> other.op().equals(receipt.op()))
        && holds(disk, entry, receipt.op().written(receipt.seen()));
  }

  void noteSaved(Contents disk) {
    if (disk.last != null) {
      require(saved.computeIfAbsent(disk.position, _ -> disk.last).equals(disk.last), Verdict.FORK);
    }
  }

  boolean isStormy() {
    return now < calm;
  }

  boolean all(Predicate<Replica> test) {
    return test.test(replicas[0]) && test.test(replicas[1]) && test.test(replicas[2]);
  }

  /** Rises with every call, so it orders all that happens. */
  long step() {
    return ++steps;
  }

  void after(long delay, Runnable task) {
    events.add(new Event(now + delay, step(), task));
  }

  void note(String what, Object about) {
    if (trace != null) {
      trace.append("%5d %s %s%n".formatted(now, what, about));
    }
  }

  void send(int from, int to, Message message) {
    Packet packet =
        from < 3
            ? new Packet(from, to, replicas[from].fence, replicas[from].era, step(), message)
            : new Packet(from, to, 0, 0, step(), message);
    for (int copies = isStormy() && dice.chance(dice.duplicates) ? 2 : 1; copies > 0; copies--) {
      long delay = 1L + dice.pick(3);
      if (isStormy()) {
        delay = slowedBySpans(packet, delay);
        delay += dice.chance(dice.delays) ? dice.pick(dice.among(15, 60, 400)) : 0;
        delay += Math.max(0, cuts[from][to] - now);
        if (dice.chance(dice.loss) || (cuts[from][to] > now && cuts[from][to] % 2 == 1)) {
          continue;
        }
      }
      after(delay, () -> deliver(packet));
    }
  }

  private long slowedBySpans(Packet packet, long usual) {
    int kind =
        switch (packet.message()) {
          case Message.Offer _ -> 0;
          case Message.Seconded _ -> 1;
          case Message.Decided _, Message.PullFromMe _ -> 2;
          case Message.Store _, Message.Reserve _ -> 3;
          case Message.Request _ -> 4;
          default -> 5;
        };
    long time = now + usual;
    while (Keys.has(dice.slowKinds, kind)
        && Keys.mix(dice.salt + time / dice.span * 64 + kind * 8L + packet.to()) % 100
            < SLOW_SPANS_IN_PERCENT[kind]) {
      time += dice.span - time % dice.span + dice.pick(3);
    }
    return time - now;
  }

  private void deliver(Packet packet) {
    Replica replica = packet.to() < 3 ? replicas[packet.to()] : null;
    if (replica == null) {
      clients.get(packet.to() - 3).hear(packet);
    } else if (replica.up && replica.pausedUntil > now) {
      after(replica.pausedUntil - now, () -> deliver(packet));
    } else if (replica.up) {
      note("", packet);
      replica.serve(packet);
    }
  }
}
