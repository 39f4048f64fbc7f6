package io.steadytail.sim.model.chain;

import io.steadytail.sim.model.chain.Entry.Intent;
import io.steadytail.sim.model.chain.Entry.Receipt;
import io.steadytail.sim.model.chain.Message.Packet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** One life of a replica: its log, its claims, and its part in plain reads and writes. */
final class Replica {
  enum Role {
    HOME,
    SECOND,
    HEIR
  }

  /** S7: an entry that may be decided, until its position is durable here. */
  static final class Claim {
    final long position;
    final long fence;
    final long era;
    final long since;
    int keys;
    int joint;
    Role role;

    /** Its entry's results, if this replica knows them. */
    Item[] items;

    /** When it began at this replica. */
    long step;

    Claim(long position, long fence, long era, long since, Role role) {
      this.position = position;
      this.fence = fence;
      this.era = era;
      this.since = since;
      this.role = role;
    }
  }

  record Reservation(int key, Version version) {}

  final Model model;
  final int seat;
  final Home home;
  final Second second;
  final CatchUp catchUp;

  Contents disk = new Contents();
  Contents memory = new Contents();
  final List<Contents> unsynced = new ArrayList<>();

  boolean up;
  boolean listed;
  boolean whole;

  /** Its disk is known bad, or it is a newcomer. It takes no part until it is whole. */
  boolean rebuilding;

  long pausedUntil;
  long fence;
  long era;

  /** S17: how often its eras have leapt, since an entry may have been lost. */
  int losses;

  /** The member that its fence leaves out, or -1. */
  int out = -1;

  boolean sealed;
  long ceiling;
  Ballot promise = Ballot.NONE;
  final List<Reservation> reserved = new ArrayList<>();
  final List<Claim> claims = new ArrayList<>();
  final List<Intent> intents = new ArrayList<>();
  final List<Entry> tail = new ArrayList<>();

  /** S2: for each key, the step at which a write of it last got here. */
  final long[] touched = new long[Keys.ALL];

  /** Requests that wait. Each says whether it is done. */
  private final List<BooleanSupplier> waiting = new ArrayList<>();

  private int owesAcknowledgement;

  Replica(Model model, int seat) {
    this.model = model;
    this.seat = seat;
    home = new Home(this);
    second = new Second(this);
    catchUp = new CatchUp(this);
  }

  static Replica founder(Model model, int seat) {
    Replica founder = new Replica(model, seat);
    founder.up = true;
    founder.listed = true;
    founder.whole = true;
    return founder;
  }

  boolean votes() {
    return listed && !rebuilding;
  }

  /** S10: a rebuilt disk offers and seconds the entries that close its claims, and no others. */
  boolean mayClose() {
    return votes() || (listed && !isNewcomer() && model.flaw != Flaw.REBUILT_NEVER_CLOSES);
  }

  boolean isNewcomer() {
    return model.leaver != null && model.leaver.seat == seat && !equals(model.leaver);
  }

  int anyPeer() {
    return (seat + 1 + model.dice.pick(2)) % 3;
  }

  void send(int to, Message message) {
    model.send(seat, to, message);
  }

  void reply(Op op, Message message) {
    send(3 + op.client, message);
  }

  void tick() {
    if (pausedUntil > model.now) {
      return;
    } else if (!up) {
      model.note("start", seat);
      up = true;
      catchUp.start();
    }
    catchUp.tick();
    if (listed) {
      int peer = anyPeer();
      home.tick(peer);
      if (isNewcomer() && !claims.isEmpty() && model.flaw != Flaw.NEWCOMER_KEEPS_QUIET) {
        send(peer, new Message.Close(claims.get(model.dice.pick(claims.size()))));
      }
      int key = model.dice.pick(model.dice.collection ? Keys.ALL : Keys.USERS);
      if (votes() && model.dice.chance(model.dice.copies)) {
        send(peer, new Message.Copy(key, disk));
      }
      if (memory.items[key].mortal() && !isFrozen(key, 0) && model.dice.chance(12)) {
        put(key, memory.items[key].expired());
      }
      advance();
    }
  }

  void append() {
    unsynced.add(memory.copy());
    if (unsynced.size() == 1) {
      syncLater();
    }
  }

  private void syncLater() {
    Schedule dice = model.dice;
    model.after(
        1 + dice.pick(seat == dice.slowDisk && model.isStormy() ? 120 : dice.syncTime),
        () -> {
          if (up && !unsynced.isEmpty()) {
            sync(dice.chance(70) ? unsynced.size() : 1 + dice.pick(unsynced.size()));
            if (pausedUntil <= model.now) {
              advance();
            }
          }
        });
  }

  void sync(int batches) {
    if (batches == 0) {
      return;
    }
    unsynced.subList(0, batches).forEach(model::noteSaved);
    disk = unsynced.get(batches - 1);
    unsynced.subList(0, batches).clear();
    claims.removeIf(claim -> claim.position <= disk.position);
    intents.removeIf(intent -> intent.entry().position <= disk.position);
    reserved.removeIf(each -> !each.version.exceeds(disk.items[each.key].version()));
    if (!unsynced.isEmpty()) {
      syncLater();
    }
  }

  void syncAll() {
    sync(unsynced.size());
  }

  void put(int key, Item item) {
    if (item.exceeds(memory.items[key])) {
      memory.items[key] = item;
      touched[key] = model.step();
      append();
    }
  }

  /** S13: takes a peer's item with those of its unsaved entries. False if one of them is frozen. */
  boolean copy(int key, Contents source, long decided) {
    int bundled = source.bundles.stream().mapToInt(b -> b.keys()).reduce(0, (a, b) -> a | b);
    int[] news =
        Arrays.stream(Keys.in(Keys.has(bundled, key) ? bundled : 1 << key))
            .filter(each -> source.items[each].exceeds(memory.items[each]))
            .toArray();
    if (Arrays.stream(news).anyMatch(each -> isFrozen(each, decided))) {
      return false;
    } else if (news.length > 0) {
      for (int each : news) {
        memory.items[each] = source.items[each];
        model.patches.note(memory, each);
        touched[each] = model.step();
      }
      memory.ahead = Math.max(memory.ahead, source.reach());
      if (Keys.has(bundled, key)) {
        source.bundles.stream()
            .filter(b -> !memory.bundles.contains(b))
            .forEach(memory.bundles::add);
      }
      append();
    }
    return true;
  }

  /**
   * S5: an entry is one batch of the log, and follows the entry before it.
   *
   * @param arrived for each key, when its last writer's request got here, if this is the home
   */
  void apply(Entry entry, long[] arrived) {
    if (entry.position <= memory.position
        || (entry.position > memory.position + 1 && model.flaw != Flaw.ACROSS_A_GAP)
        || !model.patches.fit(entry, memory)) {
      return;
    }
    for (int key : Keys.in(entry.written)) {
      touched[key] = arrived == null ? model.step() : Math.max(touched[key], arrived[key]);
    }
    if ((entry.joint != 0 || (entry.keys & Keys.MEMBERS) != 0) && model.flaw != Flaw.COPY_PARTS) {
      memory.bundles.add(new Contents.Bundle(entry.position, entry.keys));
    }
    for (int key : Keys.in(entry.keys)) {
      if (entry.items[key].exceeds(memory.items[key])) {
        if (arrived == null || !memory.items[key].equals(entry.bases[key])) {
          touched[key] = model.step();
        }
        memory.items[key] = model.patches.patched(entry, memory, key);
        model.patches.note(memory, key);
        if (model.flaw == Flaw.TORN_BATCH) {
          append();
        }
      }
    }
    memory.position = entry.position;
    memory.last = entry;
    keepReceipts(entry);
    tail.add(entry);
    if (tail.size() > model.dice.tail) {
      tail.removeFirst();
    }
    append();
  }

  private void keepReceipts(Entry entry) {
    for (Receipt receipt : entry.receipts) {
      memory.lastBorn = Math.max(memory.lastBorn, receipt.born());
      memory.receipts.add(receipt);
    }
    int kept = Math.max(model.dice.among(1, 4, 50, 50), entry.receipts.size());
    while (model.isStormy() && memory.receipts.size() > kept) {
      memory.forgotten = Math.max(memory.forgotten, memory.receipts.removeFirst().born());
    }
  }

  /** A claim ends only by its position, since neither its age nor a purge shows it undecided. */
  void enter(long laterEra) {
    era = Math.max(era, laterEra);
    if (model.flaw == Flaw.VOID_BY_AGE || model.flaw == Flaw.VOID_BY_PURGE) {
      long least = model.flaw == Flaw.VOID_BY_AGE ? era - 1 : model.purger.lastEra;
      claims.removeIf(claim -> claim.era < least);
      intents.removeIf(intent -> intent.entry().era < least);
    }
  }

  /** For each key, the highest version that it holds or has reserved. */
  List<Version> known() {
    Version[] known = Arrays.stream(memory.items).map(Item::version).toArray(Version[]::new);
    reserved.forEach(each -> known[each.key] = known[each.key].max(each.version));
    return List.of(known);
  }

  /** S7: while its joint offer is undecided, a home takes no other version of those keys. */
  boolean isFrozen(int key, long decided) {
    for (Claim claim : claims) {
      if (claim.role == Role.HOME
          && claim.position > Math.max(memory.position, decided)
          && Keys.has(claim.joint, key)) {
        return model.flaw != Flaw.HOME_TAKES_STORES && !withholds();
      }
    }
    return false;
  }

  private boolean withholds() {
    return model.flaw == Flaw.HOME_WITHHOLDS || model.flaw == Flaw.HOME_ACKNOWLEDGES_OVERTAKERS;
  }

  /** S7: whether an item came after the base of this home's undecided joint offer. */
  private boolean overtakes(int key, Item item) {
    return withholds()
        && claims.stream()
            .anyMatch(
                claim ->
                    claim.role == Role.HOME
                        && claim.position > memory.position
                        && Keys.has(claim.joint, key)
                        && item.exceeds(claim.items[key]));
  }

  Claim claim(Entry entry, Role role) {
    Claim claim = new Claim(entry.position, fence, entry.era, model.now, role);
    claim.step = model.step();
    claim.keys = entry.keys;
    claim.joint = entry.joint;
    claim.items = entry.items;
    claims.add(claim);
    return claim;
  }

  /** An inherited claim covers the whole slot, so its keys need not travel. */
  void inherit(Claim claim) {
    if (claim.position > disk.position) {
      Claim heir = new Claim(claim.position, claim.fence, claim.era, claim.since, Role.HEIR);
      heir.keys = model.flaw == Flaw.NO_INHERITED_CLAIM ? 0 : Keys.OF_USERS;
      heir.joint = heir.keys;
      heir.step = model.step();
      claims.add(heir);
    }
  }

  /** The highest for the next position, or null. */
  Intent intent() {
    Intent highest = null;
    for (Intent intent : intents) {
      if (intent.entry().position == memory.position + 1
          && (highest == null || intent.ballot().exceeds(highest.ballot()))) {
        highest = intent;
      }
    }
    return model.flaw == Flaw.NO_ADOPTION ? null : highest;
  }

  /** Brings a peer from its position to this one. */
  void level(int peer, long position) {
    List<Entry> after = tail.stream().filter(entry -> entry.position > position).toList();
    if (position < memory.position) {
      boolean joins = after.size() == memory.position - position;
      send(peer, joins ? new Message.Decided(after) : new Message.PullFromMe());
    }
  }

  void serve(Packet packet) {
    Message message = packet.message();
    boolean isCopy = message instanceof Message.Copy || message instanceof Message.Newer;
    if (packet.from() >= 3 && votes()) {
      serveClient(message);
    } else if (packet.from() < 3
        && listed
        && (packet.fence() == fence || (model.flaw == Flaw.IGNORE_FENCE && !isCopy))
        && !(isCopy && packet.clock() < model.purger.lastStep)) {
      enter(packet.era());
      servePeer(packet.from(), message);
    }
    advance();
  }

  private void serveClient(Message message) {
    switch (message) {
      case Message.Read read -> {
        List<Claim> found = claims.stream().filter(claim -> holdsUp(claim, read.key())).toList();
        waiting.add(() -> found.stream().noneMatch(claims::contains) && vote(read));
      }
      case Message.Probe(Op op) ->
          reply(op, new Message.Done(op, 0, Math.max(known().get(op.key()).counter(), ceiling)));
      case Message.Reserve(Op op, Version version) when !op.lapsed -> {
        model.topCounter = Math.max(model.topCounter, version.counter());
        if (version.exceeds(disk.items[op.key()].version())) {
          reserved.add(new Reservation(op.key(), version));
        }
        reply(op, new Message.Done(op, 1, 0));
      }
      case Message.Store store -> waiting.add(() -> store(store));
      case Message.Release(Op op) -> release(op);
      case Message.WriteBack(int key, int to) -> send(to, new Message.Copy(key, disk));
      case Message.Request request -> home.take(request);
      default -> {}
    }
  }

  void release(Op op) {
    reserved.removeIf(each -> each.version.writer() == op.id + 1L);
  }

  private boolean holdsUp(Claim claim, int key) {
    return Keys.has(claim.joint, key)
        && model.flaw
            != (claim.role == Role.HOME ? Flaw.HOME_SHOWS_READS : Flaw.SECOND_SHOWS_READS);
  }

  private boolean vote(Message.Read read) {
    Item item = disk.items[read.key()];
    if (catchUp.lacks(1 << read.key())
        || overtakes(read.key(), item)
        || (item.version().isExpiry()
            && model.flaw != Flaw.SHOW_EXPIRY
            && claims.stream().anyMatch(claim -> Keys.has(claim.keys, read.key())))) {
      return false;
    }
    Long value = Contents.value(disk.items, read.key(), model.flaw);
    if (value != null) {
      var shown = new Item(item.version(), value, item.mortal(), 0);
      reply(read.op(), new Message.Vote(read.op(), read.round(), shown));
    }
    return true;
  }

  private boolean store(Message.Store store) {
    Op op = store.op();
    if (store.fence() != fence || op.lapsed) {
      return true;
    } else if (isFrozen(op.key(), 0)) {
      return false;
    }
    op.runs.add(List.of());
    put(op.key(), store.item());
    if (store.item().exceeds(disk.items[op.key()])
        || (overtakes(op.key(), store.item()) && model.flaw != Flaw.HOME_ACKNOWLEDGES_OVERTAKERS)) {
      return false;
    }
    reply(op, new Message.Done(op, 2, 0));
    return true;
  }

  private void servePeer(int from, Message message) {
    switch (message) {
      case Message.Copy(int key, Contents source) -> {
        if (key != 1 || !model.dice.losesCopiesOfOneKey || !model.isStormy()) {
          copy(key, source, 0);
        }
      }
      case Message.Offer offer -> second.judge(from, offer);
      case Message.Decided(List<Entry> entries) -> takeDecided(from, entries);
      case Message.At(long position) -> {
        level(from, position);
        owesAcknowledgement |= 1 << from;
      }
      case Message.PullFromMe _ -> catchUp.pullIfIdle(from);
      case Message.Close(Claim claim) -> {
        if (claims.stream().noneMatch(own -> own.position >= claim.position)) {
          inherit(claim);
        }
      }
      default -> home.hear(from, message);
    }
  }

  private void takeDecided(int from, List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.position > memory.position
          && ((entry.era < model.purger.lastEra && model.flaw != Flaw.ANY_ERA)
              || (entry.position == memory.position + 1 && !model.patches.fit(entry, memory))
              || (isNewcomer() && model.flaw != Flaw.NEWCOMER_TAKES_ENTRIES))) {
        catchUp.pullIfIdle(from);
        return;
      }
      apply(entry, null);
    }
    owesAcknowledgement |= 1 << from;
    if (entries.getLast().position > memory.position) {
      send(from, new Message.At(memory.position));
    }
  }

  /** Does whatever has become possible. */
  void advance() {
    if (!listed || !equals(model.replicas[seat])) {
      return;
    }
    if (votes()) {
      waiting.removeIf(BooleanSupplier::getAsBoolean);
    }
    if (disk.position == memory.position && votes()) {
      for (int peer : Keys.in(owesAcknowledgement)) {
        send(peer, new Message.Durable(disk.position));
      }
      owesAcknowledgement = 0;
    }
    home.advance();
  }

  String describe() {
    return "%d: listed %b whole %b rebuilding %b fence %d out %d sealed %b era %d at %d claims %d %s"
        .formatted(
            seat,
            listed,
            whole,
            rebuilding,
            fence,
            out,
            sealed,
            era,
            memory.position,
            claims.size(),
            reserved);
  }
}
