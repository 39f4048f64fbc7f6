package io.steadytail.sim.model.chain;

import io.steadytail.sim.model.chain.Entry.Intent;
import io.steadytail.sim.model.chain.Entry.Receipt;
import io.steadytail.sim.model.chain.Replica.Claim;
import io.steadytail.sim.model.chain.Replica.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** S1, S2, S4 and S6: a replica runs requests, offers their entry, and answers them. */
final class Home {
  private static final int MOST_AHEAD = 200;

  private static final class Request {
    final Op op;
    final long born;
    final long arrived;
    long ticket;
    long askedAt;
    boolean offered;

    /** After a refusal: what the two replicas knew, which its bases must reach. */
    List<Version> bar;

    Request(Op op, long born, long arrived) {
      this.op = op;
      this.born = born;
      this.arrived = arrived;
    }
  }

  private static final class Offer {
    final List<Request> requests = new ArrayList<>();
    final long[] arrived = new long[Keys.ALL];
    Message.Offer message;
    Claim claim;
    List<Version> known;
    boolean lenient = true;
    int sentTo;
    int refusedBy;
    long since;
  }

  private final Replica self;
  private final Model model;
  private final List<Request> requests = new ArrayList<>();
  private final long[] durableAt = new long[3];
  private Offer offer;
  private long restUntil;

  Home(Replica self) {
    this.self = self;
    model = self.model;
  }

  void onNewFence() {
    Arrays.fill(durableAt, 0);
  }

  void dropOffer() {
    offer = null;
  }

  void dropBars() {
    requests.forEach(request -> request.bar = null);
  }

  void take(Message.Request sent) {
    if (requests.stream().noneMatch(request -> request.op.equals(sent.op()))) {
      requests.add(new Request(sent.op(), sent.born(), model.step()));
    }
    requests.stream()
        .filter(request -> request.op.equals(sent.op()))
        .forEach(request -> request.ticket = Math.max(request.ticket, sent.ticket()));
  }

  private int linger() {
    return model.isStormy() ? model.dice.linger : 30;
  }

  void tick(int peer) {
    for (Client client : model.clients) {
      if (!model.isStormy() && client.op != null && predatesALoss(client.op)) {
        client.finish(null);
      }
    }
    // A request whose caller has gone stays for a while, as it may in the product.
    requests.removeIf(
        request -> request.op.hasEnded() && (!model.isStormy() || model.now % 97 < 4));
    if (offer != null && offer.since != 0 && model.now > offer.since + linger() / 4) {
      offerTo(peer);
    }
    if (!requests.isEmpty() || model.dice.chance(3)) {
      self.send(peer, new Message.At(self.memory.position));
      self.level(peer, Math.max(durableAt[peer], Math.max(0, self.memory.position - 1)));
    }
  }

  void advance() {
    durableAt[self.seat] = self.disk.position;
    long[] sorted = durableAt.clone();
    Arrays.sort(sorted);
    long saved = sorted[model.flaw == Flaw.ONE_ACK ? 2 : 1];
    self.memory.bundles.removeIf(bundle -> bundle.position() <= saved);
    for (Receipt receipt : self.memory.receipts) {
      if (receipt.position() <= saved
          && requests.removeIf(
              request ->
                  request.op.equals(receipt.op())
                      && (request.offered || model.flaw != Flaw.NO_RECEIPTS))) {
        self.reply(receipt.op(), new Message.Answer(receipt.op(), receipt.seen()));
      }
    }
    if (offer != null
        && (offer.message.entry().position <= self.memory.position
            || offer.message.ballot().fence() != self.fence
            || model.now >= offer.since + linger())) {
      offer = null;
    }
    if (offer == null
        && model.now >= restUntil
        && self.mayClose()
        && !self.catchUp.hasListedAhead()) {
      propose();
    }
  }

  private void propose() {
    boolean overdue =
        self.claims.stream()
            .anyMatch(c -> c.position > self.memory.position && model.now > c.since + linger());
    boolean closing = IntStream.range(0, Keys.ALL).anyMatch(key -> self.isFrozen(key, 0));
    if (requests.isEmpty() && !overdue && !closing) {
      return;
    }
    Intent adopted = self.intent();
    Offer next = new Offer();
    next.known = self.known();
    Entry entry =
        adopted != null
            ? adopted.entry()
            : new Entry(self.memory.position + 1, self.era, self.memory.items);
    if (adopted == null && !closing && self.votes() && model.upgrade.allows(self)) {
      requests.stream().filter(r -> mayRun(r, entry, next)).forEach(r -> run(r, entry, next));
    }
    if (adopted == null && entry.receipts.isEmpty() && !overdue && !closing) {
      return;
    }
    long number = self.promise.fence() == self.fence ? self.promise.number() + 1 : 1;
    self.promise = new Ballot(self.fence, number, self.seat);
    Ballot adopts = adopted == null ? Ballot.NONE : adopted.ballot();
    next.message = new Message.Offer(self.promise, entry, adopts, next.lenient);
    next.claim = self.claim(entry, adopted == null ? Role.HOME : Role.HEIR);
    next.since = model.now;
    if (model.flaw == Flaw.STORE_BEFORE_SECOND) {
      Arrays.stream(Keys.in(entry.keys)).forEach(key -> self.put(key, entry.items[key]));
    }
    offer = next;
    offerTo(self.anyPeer());
  }

  private boolean mayRun(Request request, Entry entry, Offer next) {
    int[] keys = Keys.in(request.op.keys);
    if (mayHaveRun(request)
        || predatesALoss(request.op)
        || (request.born > model.now + MOST_AHEAD && model.flaw != Flaw.ANY_BIRTH)
        || self.catchUp.lacks(request.op.keys)
        || (!isPastItsBar(request, entry)
            && model.flaw != Flaw.NO_RESERVED_CHECK
            && Arrays.stream(keys)
                .anyMatch(key -> next.known.get(key).exceeds(entry.bases[key].version())))) {
      return false;
    }
    if (model.flaw != Flaw.NO_TICKET
        && Arrays.stream(keys)
            .anyMatch(key -> Math.max(self.touched[key], next.arrived[key]) > request.ticket)) {
      if (request.offered || model.now > request.askedAt + 6) {
        request.offered = false;
        request.askedAt = model.now;
        self.reply(request.op, new Message.Question(request.op));
      }
      return false;
    }
    return Arrays.stream(keys)
        .allMatch(key -> Contents.value(entry.items, key, model.flaw) != null);
  }

  private boolean predatesALoss(Op op) {
    return op.lossesAtBirth >= 0 && op.lossesAtBirth < self.losses;
  }

  private boolean mayHaveRun(Request request) {
    boolean done = self.memory.receipts.stream().anyMatch(each -> each.op().equals(request.op));
    return switch (model.flaw) {
      case NO_RECEIPTS -> done && request.offered;
      case FORGET_SILENTLY -> done;
      default -> done || request.born <= self.memory.forgotten;
    };
  }

  private static boolean isPastItsBar(Request request, Entry entry) {
    return request.bar != null
        && Arrays.stream(Keys.in(request.op.keys))
            .noneMatch(key -> request.bar.get(key).exceeds(entry.bases[key].version()));
  }

  private void run(Request request, Entry entry, Offer next) {
    Op op = request.op;
    List<Long> seen =
        Arrays.stream(Keys.in(op.keys))
            .mapToObj(key -> Contents.value(entry.items, key, model.flaw))
            .toList();
    for (int key : Keys.in(op.written(seen))) {
      var item = new Item(versionAfter(entry, key), op.result(key, seen), op.mortal, 0);
      entry.items[key] = key == 0 && model.dice.collection ? splitUp(item, op, entry) : item;
    }
    int written = model.flaw == Flaw.NO_OP_IS_NO_WRITE ? op.written(seen) : op.writes;
    if (op.kind == Op.Kind.FLUSH && model.flaw != Flaw.FLUSH_KEEPS_TICKETS) {
      written = Keys.OF_USERS;
    }
    for (int key : Keys.in(written)) {
      next.arrived[key] = Math.max(next.arrived[key], request.arrived);
    }
    entry.written |= written;
    entry.keys |= op.keys;
    entry.joint |= Integer.bitCount(op.keys) > 1 ? op.keys : 0;
    entry.receipts.add(new Receipt(op, request.born, entry.position, seen));
    op.runs.add(seen);
    op.lossesAtBirth = self.losses;
    request.offered = true;
    next.lenient &= isPastItsBar(request, entry);
    next.requests.add(request);
  }

  /** C2, and C9 for a key that may have been purged. */
  private Version versionAfter(Entry entry, int key) {
    long floor = model.purger.floor;
    Item base = entry.bases[key];
    return floor > 0 && base.value() == 0 && base.version().counter() <= floor
        ? new Version(floor + 1, 0, 2)
        : base.version().next();
  }

  /** Writes one member, or both if the collection is new, and returns the head. */
  private static Item splitUp(Item whole, Op op, Entry entry) {
    int one = Keys.USERS + op.id % 2;
    int other = Keys.USERS + 1 - op.id % 2;
    if (entry.items[0].sum() == 0) {
      entry.items[other] = new Item(whole.version(), Keys.mix(whole.value()), false, 0);
      entry.keys |= 1 << other;
    }
    entry.items[one] =
        new Item(whole.version(), whole.value() ^ entry.items[other].value(), false, 0);
    entry.keys |= 1 << one;
    return new Item(whole.version(), 1, whole.mortal(), Contents.sum(entry.items));
  }

  private void offerTo(int peer) {
    offer.sentTo |= 1 << peer;
    self.send(peer, offer.message);
  }

  void hear(int from, Message message) {
    switch (message) {
      case Message.Seconded(Ballot ballot) -> decide(ballot);
      case Message.Durable(long position) -> durableAt[from] = Math.max(durableAt[from], position);
      case Message.Outbid(Ballot ballot, Ballot by) -> {
        noteRefusal(from, ballot);
        self.promise = by.exceeds(self.promise) ? by : self.promise;
      }
      case Message.Unfinished(Ballot ballot, Intent intent) -> {
        noteRefusal(from, ballot);
        if (intent.entry().position > self.disk.position) {
          self.claim(intent.entry(), Role.HEIR);
          self.intents.add(intent);
        }
      }
      case Message.Newer newer when noteRefusal(from, newer.ballot()) -> {
        List<Version> bar =
            IntStream.range(0, Keys.ALL)
                .mapToObj(key -> newer.known().get(key).max(offer.known.get(key)))
                .toList();
        offer.requests.stream().filter(r -> r.bar == null).forEach(r -> r.bar = bar);
        IntStream.range(0, Keys.ALL).forEach(key -> self.copy(key, newer.disk(), 0));
      }
      default -> {}
    }
  }

  /** A refusal is final. So once all who were sent the offer have refused, its claim ends. */
  private boolean noteRefusal(int from, Ballot ballot) {
    if (offer == null || !offer.message.ballot().equals(ballot)) {
      return false;
    }
    offer.refusedBy |= 1 << from;
    if (offer.refusedBy == offer.sentTo) {
      self.claims.remove(offer.claim);
    }
    offer.since = 0;
    restUntil = model.now + model.dice.pick(8);
    return true;
  }

  /** S4: the second's word decides the entry, unless the home has promised a higher ballot. */
  private void decide(Ballot ballot) {
    if (offer == null
        || !offer.message.ballot().equals(ballot)
        || offer.message.entry().position != self.memory.position + 1
        || !model.patches.fit(offer.message.entry(), self.memory)
        || (!self.promise.equals(ballot) && model.flaw != Flaw.DECIDE_WHEN_OUTBID)) {
      return;
    }
    Entry entry = offer.message.entry();
    model.note("decided", entry);
    if (entry.joint != 0) {
      model.decided.add(entry);
    }
    self.apply(entry, offer.message.adopts().equals(Ballot.NONE) ? offer.arrived : null);
    offer = null;
    for (int peer : Keys.in(0b111 & ~(1 << self.seat))) {
      self.send(peer, new Message.Decided(List.of(entry)));
    }
    model.faults.strike(self.seat);
  }
}
