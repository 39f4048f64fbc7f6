package io.steadytail.sim.model.chain;

import io.steadytail.sim.model.chain.Message.Packet;
import io.steadytail.sim.model.chain.Op.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A coordinator with one request at a time. The first two only read. */
final class Client {
  /** After the faults, the first reads each key twice, and then changes them all. */
  static final int LAST_OPS = 2 * Keys.USERS + 1;

  private static final int PROBING = 0;
  private static final int RESERVING = 1;
  private static final int STORING = 2;

  private record Vote(int from, long fence, Item item) {}

  private final Model model;
  private final Schedule dice;
  private final int number;
  private final long[] tickets = new long[3];
  private final List<Vote> votes = new ArrayList<>();
  private final List<Item> found = new ArrayList<>();
  private int left;
  private long deadline;
  private long again;
  private long round;
  private long born;
  private long fence;
  private int step;
  private int home;
  private Item item;

  Op op;

  Client(Model model, int number) {
    this.model = model;
    this.number = number;
    dice = model.dice;
    left = number < 2 ? 45 : 8;
    model.after(1, this::tick);
  }

  boolean hasMoreToWrite() {
    return number >= 2 && (left > 0 || op != null);
  }

  private void tick() {
    if (op != null && model.now > deadline) {
      finish(null);
    } else if (model.now >= again && op != null) {
      home = dice.pick(3);
      ask();
    } else if (model.now >= again && model.isStormy() && left > 0) {
      left--;
      begin(drawn(), dice.among(8, 30, 100, 100, 300));
    } else if (number == 0
        && model.now > model.calm + 110
        && model.clients.stream().allMatch(client -> client.op == null)) {
      boolean last = model.lastOpsEnded == LAST_OPS - 1;
      int keys = last ? Keys.OF_USERS : 1 << (model.lastOpsEnded % Keys.USERS);
      begin(newOp(last ? Kind.CHANGE : Kind.READ, keys, last ? keys : 0, false, 0), Model.END);
    }
    model.after(1 + dice.pick(3), this::tick);
  }

  private Op drawn() {
    int key = 1 << dice.pick(dice.keys);
    int two = key | 1 << dice.pick(dice.keys);
    int what = 0;
    for (int draw = dice.pick(Arrays.stream(dice.mix).sum()); draw >= dice.mix[what]; what++) {
      draw -= dice.mix[what];
    }
    boolean mortal = dice.chance(dice.mortal);
    Kind change = dice.chance(dice.ifAbsent) ? Kind.CHANGE_IF_ABSENT : Kind.CHANGE;
    if (number < 2 && dice.salt % 2 == 0) {
      return newOp(Kind.READ, 1 << (number % dice.keys), 0, false, 0);
    } else if (number < 2 || what == 0 || what == 4) {
      return newOp(Kind.READ, what == 4 ? two : key, 0, false, 0);
    } else if (what == 1) {
      return dice.chance(dice.purges ? 60 : 20)
          ? newOp(Kind.SET, key, key, false, 0)
          : newOp(Kind.SET, key, key, mortal, model.ops.size() + 1L);
    } else if (dice.chance(dice.flushes)) {
      return newOp(Kind.FLUSH, 0, 0, false, 0);
    }
    int keys = what == 2 ? key : two | 1 << dice.pick(dice.keys);
    return newOp(change, keys, dice.chance(50) ? keys : key, mortal, 0);
  }

  private Op newOp(Kind kind, int keys, int writes, boolean mortal, long value) {
    return new Op(model.ops.size(), number, kind, keys, writes, mortal, value, model.step());
  }

  private void begin(Op next, long patience) {
    op = next;
    model.ops.add(op);
    model.note("begin", op);
    deadline = model.now + patience;
    step = PROBING;
    home = dice.chance(70) ? 0 : dice.pick(3);
    born = model.now + 1 + dice.pick(100) + (dice.wrongClock && number == 3 ? 1_000_000 : 0);
    found.clear();
    ask();
  }

  private int keyToRead() {
    int[] keys = Keys.in(op.keys);
    return keys[found.size() % keys.length];
  }

  void ask() {
    again = model.now + 20;
    round = model.step();
    if (step == PROBING) {
      votes.clear();
    }
    if (op.goesThroughTheChain()) {
      send(home, new Message.Request(op, born, tickets[home]));
      return;
    }
    Message message =
        op.kind == Kind.READ
            ? new Message.Read(op, round, keyToRead())
            : switch (step) {
              case PROBING -> new Message.Probe(op);
              case RESERVING -> new Message.Reserve(op, item.version());
              default -> new Message.Store(op, item, fence);
            };
    sendToAllBut(step == STORING ? -1 : dice.pick(4), message);
  }

  /** {@code seen} is null if it gives up. */
  void finish(List<Long> seen) {
    op.end = model.step();
    op.seen = seen;
    model.note("end " + seen, op);
    if (seen == null && step == RESERVING) {
      sendToAllBut(-1, new Message.Release(op));
    }
    op = null;
    again = model.now + dice.pick(dice.pause + (number < 2 ? 10 : 0));
    model.lastOpsEnded += deadline > Model.END ? 1 : 0;
  }

  void hear(Packet packet) {
    tickets[packet.from()] = Math.max(tickets[packet.from()], packet.clock());
    switch (packet.message()) {
      case Message.Question question when question.op().equals(op) -> {
        home = packet.from();
        send(home, new Message.Request(op, born, tickets[home]));
      }
      case Message.Answer answer when answer.op().equals(op) -> finish(answer.seen());
      case Message.Vote vote when vote.op().equals(op) && vote.round() == round ->
          count(packet, vote.item());
      case Message.Done done when done.op().equals(op) && done.step() == step ->
          count(packet, new Item(new Version(done.counter(), 0, 0), 0, false, 0));
      default -> {}
    }
  }

  private void count(Packet packet, Item shown) {
    if (votes.stream().noneMatch(vote -> vote.from == packet.from())) {
      votes.add(new Vote(packet.from(), packet.fence(), shown));
    }
    List<Vote> alike =
        votes.stream()
            .filter(vote -> vote.fence == packet.fence())
            .sorted(Comparator.comparing(vote -> vote.item.version()))
            .toList();
    if (alike.size() >= 2 && op.kind == Kind.SET) {
      goOnWriting(alike.getLast());
    } else if (alike.size() >= 2) {
      goOnReading(alike);
    }
  }

  private void goOnWriting(Vote highest) {
    if (step == STORING) {
      finish(List.of());
      return;
    } else if (step == PROBING) {
      var version = new Version(highest.item.version().counter() + 1, op.id + 1L, 0);
      item = new Item(version, op.value, op.mortal, 0);
    }
    step++;
    fence = highest.fence;
    votes.clear();
    ask();
  }

  /** R3: two that agree, or the median of three. An expiry's tombstone needs two that agree. */
  private void goOnReading(List<Vote> alike) {
    Item median = alike.get(1).item;
    boolean agreed =
        alike.stream().filter(vote -> vote.item.version().equals(median.version())).count() > 1;
    if (!agreed && (alike.size() < 3 || median.version().isExpiry())) {
      send(alike.getLast().from, new Message.WriteBack(keyToRead(), alike.getFirst().from));
      return;
    }
    found.add(median);
    int keys = Integer.bitCount(op.keys);
    if (found.size() < (keys == 1 || model.flaw == Flaw.READ_ONCE ? keys : 2 * keys)) {
      ask();
    } else {
      List<Item> first = found.subList(0, keys);
      boolean steady = first.equals(found.subList(found.size() - keys, found.size()));
      finish(steady ? first.stream().map(Item::value).toList() : null);
    }
  }

  private void sendToAllBut(int skipped, Message message) {
    for (int to = 0; to < 3; to++) {
      if (to != skipped) {
        send(to, message);
      }
    }
  }

  private void send(int to, Message message) {
    model.send(3 + number, to, message);
  }
}
