package io.steadytail.sim.model.chain;

import io.steadytail.sim.model.chain.Entry.Intent;
import java.util.Arrays;

/** S3: how a replica judges an offer. */
final class Second {
  private final Replica self;
  private final Flaw flaw;

  Second(Replica self) {
    this.self = self;
    flaw = self.model.flaw;
  }

  void judge(int from, Message.Offer offer) {
    Entry entry = offer.entry();
    boolean isNew = offer.adopts().equals(Ballot.NONE);
    if (entry.position <= self.memory.position) {
      self.level(from, entry.position - 1);
    } else if (entry.position > self.memory.position + 1 && flaw != Flaw.ACROSS_A_GAP) {
      self.send(from, new Message.At(self.memory.position));
    } else if (isNew && predatesALoss(entry)) {
      self.model.replicas[from].losses = Math.max(self.model.replicas[from].losses, self.losses);
      self.losses = self.model.replicas[from].losses;
    } else if (takesPart(isNew && !entry.receipts.isEmpty())
        && (!isNew || self.model.patches.fit(entry, self.memory))
        && !self.catchUp.lacks(entry.keys)
        && !self.catchUp.hasListedAhead()) {
      Message answer = answer(from, offer);
      if (answer != null) {
        self.send(from, answer);
      }
    }
  }

  private boolean predatesALoss(Entry entry) {
    return flaw != Flaw.SECOND_IGNORES_LOSS
        && entry.receipts.stream().anyMatch(each -> each.op().lossesAtBirth != self.losses);
  }

  private boolean takesPart(boolean inNewRequests) {
    return inNewRequests ? (self.votes() && self.model.upgrade.allows(self)) : self.mayClose();
  }

  private Message answer(int from, Message.Offer offer) {
    Ballot ballot = offer.ballot();
    if (!ballot.exceeds(self.promise)) {
      if (self.intents.stream().noneMatch(intent -> intent.ballot().equals(ballot))) {
        return new Message.Outbid(ballot, self.promise);
      }
      return ballot.equals(self.promise) ? new Message.Seconded(ballot) : null;
    }
    self.promise = ballot;
    Intent open = self.intent();
    if (open != null && open.ballot().exceeds(offer.adopts())) {
      return new Message.Unfinished(ballot, open);
    } else if (offer.adopts().equals(Ballot.NONE) && (holdsNewer(offer) || awaitsNewer(offer))) {
      return new Message.Newer(ballot, self.disk, self.known());
    }
    self.claim(offer.entry(), Replica.Role.SECOND);
    self.intents.add(new Intent(ballot, offer.entry()));
    self.model.faults.strike(from);
    return new Message.Seconded(ballot);
  }

  /** Past its bar, a lone key that can't expire may rank below a plain write that overlaps it. */
  private boolean holdsNewer(Message.Offer offer) {
    Entry entry = offer.entry();
    return flaw != Flaw.NO_VERSION_CHECK
        && !(offer.lenient() && flaw == Flaw.LENIENT_TO_ALL)
        && Arrays.stream(Keys.in(entry.keys & Keys.OF_USERS))
            .filter(
                key -> !offer.lenient() || Keys.has(entry.joint, key) || entry.bases[key].mortal())
            .anyMatch(key -> self.memory.items[key].exceeds(entry.bases[key]));
  }

  private boolean awaitsNewer(Message.Offer offer) {
    Entry entry = offer.entry();
    return !offer.lenient()
        && flaw != Flaw.NO_RESERVED_CHECK
        && self.reserved.stream()
            .filter(each -> Keys.has(entry.keys, each.key()))
            .anyMatch(each -> each.version().exceeds(entry.bases[each.key()].version()));
  }
}
