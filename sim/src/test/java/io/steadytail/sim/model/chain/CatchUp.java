package io.steadytail.sim.model.chain;

import io.steadytail.sim.model.chain.Entry.Intent;
import io.steadytail.sim.model.chain.Replica.Claim;
import io.steadytail.sim.model.chain.Replica.Reservation;
import io.steadytail.sim.model.chain.Replica.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * S9 and S10: fences, pulls and seals. Each step touches two replicas, and anything may come
 * between. Sources are named by their seats, and a leaver by {@link #LEAVER}.
 */
final class CatchUp {
  private static final int LEAVER = 3;

  /** What a source held when it was listed. */
  private static final class Page {
    int from;
    long step;
    boolean whole;
    boolean bad;
    Contents disk;
    List<Claim> claims;
    List<Intent> intents;
    List<Reservation> reserved;
    int keysLeft;
  }

  private final Replica self;
  private final Model model;
  private final List<Integer> toFence = new ArrayList<>();
  private final List<Integer> toPull = new ArrayList<>();
  private final List<Integer> toFetch = new ArrayList<>();
  private final Version[] missing = new Version[Keys.ALL];
  private List<Integer> sources = List.of();
  private long listedPosition;
  private long newFence;
  private int newOut;
  private boolean listedPartner;
  private boolean foundLoss;
  private Page page;

  CatchUp(Replica self) {
    this.self = self;
    model = self.model;
    Arrays.fill(missing, Version.ABSENT);
  }

  boolean isFencing() {
    return !toFence.isEmpty();
  }

  /** R4: a replica votes once it has listed, but not on keys whose values it has yet to fetch. */
  boolean lacks(int keys) {
    for (int key : Keys.in(Keys.has(keys, 0) ? keys | Keys.MEMBERS : keys)) {
      if (missing[key].exceeds(self.disk.items[key].version())) {
        return true;
      }
    }
    return false;
  }

  boolean hasListedAhead() {
    return listedPosition > self.memory.position && model.flaw != Flaw.VOTE_BELOW_LISTED;
  }

  void forgetMissing() {
    Arrays.fill(missing, Version.ABSENT);
  }

  private Replica at(int source) {
    return source == LEAVER ? model.leaver : model.replicas[source];
  }

  private boolean reaches(int source) {
    Replica peer = at(source);
    return peer.up
        && peer.pausedUntil <= model.now
        && (!model.isStormy()
            || Math.max(model.cuts[self.seat][peer.seat], model.cuts[peer.seat][self.seat])
                <= model.now);
  }

  void start() {
    List<Integer> peers = List.of((self.seat + 1) % 3, (self.seat + 2) % 3);
    sources = new ArrayList<>(peers);
    newFence = ++model.latestFence;
    newOut = -1;
    for (int peer : peers) {
      Replica third = at(3 - self.seat - peer);
      if (at(peer).sealed
          && at(peer).out == third.seat
          && third.fence < at(peer).fence
          && !third.catchUp.isFencing()) {
        sources = List.of(peer);
        newOut = third.seat;
      }
    }
    toFence.clear();
    toFence.addAll(sources);
    if (model.leaver != null) {
      toFence.add(LEAVER);
      sources.removeIf(peer -> at(peer).isNewcomer());
      if (!self.isNewcomer() || model.flaw != Flaw.SKIP_LEAVER) {
        sources.add(LEAVER);
      }
    }
    self.listed = false;
    self.whole = false;
    self.home.dropOffer();
    toFetch.clear();
    forgetMissing();
    listedPosition = 0;
    foundLoss = false;
    takeFence(newFence, newOut);
  }

  void takeFence(long fence, int out) {
    if (fence <= self.fence) {
      return;
    }
    self.syncAll(); // A fence is saved in the log, behind all that came before.
    if (self.out != out || out < 0) {
      self.sealed = false;
      listedPartner = false;
    }
    self.fence = fence;
    self.out = out;
    self.home.onNewFence();
    model.purger.onNewFence();
    page = null;
    if (!self.listed) {
      toPull.clear();
      toPull.addAll(sources);
    }
  }

  void tick() {
    boolean throughSeal = !self.listed && sources.size() == 1;
    if (throughSeal && !(self.out >= 0 && at(sources.getFirst()).sealed)) {
      start();
    } else if (isFencing()) {
      fenceNext();
    } else if (page != null) {
      takeNextOfPage();
    } else if (!toPull.isEmpty()) {
      list(toPull.getLast());
      Collections.rotate(toPull, 1);
    } else if (!toFetch.isEmpty() && model.dice.chance(5)) {
      list(toFetch.getLast());
      Collections.rotate(toFetch, 1);
    }
    int peer = self.anyPeer();
    if (reaches(peer) && at(peer).fence > self.fence && !isFencing()) {
      if (at(peer).out != self.seat) {
        takeFence(at(peer).fence, at(peer).out);
      } else if (model.dice.chance(model.isStormy() ? 3 : 50)) {
        start();
      }
    }
    if (self.listed) {
      becomeWholeAndSealed();
    }
  }

  private void fenceNext() {
    if (!reaches(toFence.getLast())) {
      Collections.rotate(toFence, 1);
      return;
    }
    at(toFence.removeLast()).catchUp.takeFence(newFence, newOut);
    if (toFence.isEmpty()) {
      // Nobody can second its old offers now, so they no longer keep its pulls out.
      self.claims.forEach(claim -> claim.role = Role.HEIR);
    }
  }

  private void becomeWholeAndSealed() {
    boolean closed = self.claims.stream().noneMatch(claim -> claim.role == Role.HEIR);
    boolean fetched = toFetch.isEmpty() && !lacks(Keys.OF_USERS);
    boolean wasWhole = self.whole;
    boolean wasSealed = self.sealed;
    if (fetched && (closed || model.flaw == Flaw.WHOLE_TOO_SOON)) {
      self.whole = true;
      self.rebuilding = false;
      if (self.isNewcomer()) {
        promote();
      }
    }
    if (self.out < 0) {
      toPull.clear();
    } else if (!listedPartner && toPull.isEmpty()) {
      toPull.add(3 - self.seat - self.out);
      page = null;
    }
    self.sealed |= listedPartner && fetched && (closed || model.flaw == Flaw.SEALED_TOO_SOON);
    if (wasWhole != self.whole || wasSealed != self.sealed) {
      model.faults.strike((self.seat + 1) % 3);
      model.faults.strike((self.seat + 2) % 3);
    }
  }

  /** As in the product, a new placement makes those that are not whole start over. */
  private void promote() {
    model.note("promote", self.seat);
    model.leaver = null;
    Arrays.stream(model.replicas).filter(r -> r.up && !r.whole).forEach(r -> r.catchUp.start());
  }

  void pullIfIdle(int source) {
    if (page == null && toPull.isEmpty()) {
      list(source);
    }
  }

  private void list(int from) {
    Replica source = at(from);
    if (source.fence != self.fence || !reaches(from) || source.isNewcomer()) {
      return;
    }
    self.enter(source.era);
    page = new Page();
    self.losses = Math.max(self.losses, source.losses);
    page.whole = source.whole;
    page.bad = source.rebuilding;
    page.from = from;
    page.step = model.step();
    page.disk = source.disk.copy();
    // What was offered under this fence is known to two others that have not lost it.
    page.claims = source.claims.stream().filter(claim -> claim.fence < self.fence).toList();
    page.intents = source.intents.stream().filter(i -> i.ballot().fence() < self.fence).toList();
    page.reserved = List.copyOf(source.reserved);
    page.keysLeft = Keys.OF_USERS | (model.dice.collection ? Keys.MEMBERS : 0);
    if (model.flaw == Flaw.POSITION_FIRST) {
      takePosition(page.disk);
    }
  }

  private void takeNextOfPage() {
    Page taken = page;
    page = null;
    if (taken.step < model.purger.lastStep) {
      return;
    } else if (model.dice.listsFirst && !self.listed && !self.rebuilding) {
      Arrays.setAll(missing, key -> missing[key].max(taken.disk.items[key].version()));
      listedPosition = Math.max(listedPosition, taken.disk.position);
      toFetch.add(taken.from);
    } else if (taken.keysLeft != 0) {
      int[] left = Keys.in(taken.keysLeft);
      int key = left[model.dice.pick(left.length)];
      taken.keysLeft &= ~(1 << key);
      // To wait for a frozen key would be a deadlock, since only a later page may end the claim.
      page = self.copy(key, taken.disk, taken.disk.position) ? taken : null;
      return;
    } else {
      takePosition(taken.disk);
      toFetch.removeIf(source -> source == taken.from);
    }
    inherit(taken);
    if (toPull.removeIf(source -> source == taken.from)) {
      finishWith(taken);
    }
  }

  private void takePosition(Contents source) {
    Contents own = self.memory;
    if (source.position > own.position) {
      Arrays.fill(self.touched, model.step());
    } else if (source.position < own.position || source.forgotten >= own.forgotten) {
      return;
    }
    boolean withReceipts = !model.isStormy() || model.dice.chance(80);
    own.position = source.position;
    own.last = source.last;
    own.lastBorn = source.lastBorn;
    own.forgotten = withReceipts ? source.forgotten : source.lastBorn;
    own.receipts.clear();
    own.receipts.addAll(withReceipts ? source.receipts : List.of());
    self.tail.clear();
    self.append();
    model.faults.strike(self.seat);
  }

  /** The last page brings the source's claims and intents from earlier fences. */
  private void inherit(Page last) {
    long position = self.disk.position;
    if (model.flaw != Flaw.NO_INHERITED_INTENT) {
      last.intents.stream().filter(i -> i.entry().position > position).forEach(self.intents::add);
    }
    last.claims.forEach(self::inherit);
  }

  /** S17: an intent may have lost to an entry that is gone, but whose results are not. */
  private void outrankIntents() {
    for (Intent old : List.copyOf(self.intents)) {
      long position = old.entry().position;
      if (position > Math.max(self.memory.position, listedPosition)) {
        var empty = new Entry(position, self.era, self.memory.items);
        self.intents.add(new Intent(new Ballot(newFence, 0, self.seat), empty));
      }
    }
  }

  private void finishWith(Page last) {
    self.syncAll();
    last.reserved.stream()
        .filter(each -> each.version().exceeds(self.disk.items[each.key()].version()))
        .forEach(self.reserved::add);
    foundLoss |= !self.isNewcomer() && (last.bad || (self.rebuilding && !last.whole));
    // A crash forgets how far it was ahead. That is at a source, as a position or a claim.
    long ahead = Math.max(self.memory.ahead, last.disk.reach());
    self.memory.ahead = self.claims.stream().mapToLong(c -> c.position).reduce(ahead, Math::max);
    self.disk.ahead = self.memory.ahead;
    if (toPull.isEmpty()) {
      if (!self.listed) {
        self.losses += foundLoss && model.flaw != Flaw.REPEAT_PAST_LOSS ? 1 : 0;
        if (foundLoss) {
          outrankIntents();
        }
        self.ceiling = model.topCounter;
        Arrays.fill(self.touched, model.step());
      }
      self.listed = true;
      listedPartner = self.out >= 0;
      if (self.rebuilding && !self.claims.isEmpty()) {
        model.faults.perhapsKillAPeerOf(self);
      }
    }
  }
}
