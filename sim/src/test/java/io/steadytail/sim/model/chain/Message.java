package io.steadytail.sim.model.chain;

import io.steadytail.sim.model.chain.Entry.Intent;
import java.util.List;

sealed interface Message {
  /** Replicas are the hosts 0 to 2. The clock serves as a ticket (S2). */
  record Packet(int from, int to, long fence, long era, long clock, Message message) {}

  // From a coordinator.
  record Read(Op op, long round, int key) implements Message {}

  record Probe(Op op) implements Message {}

  record Reserve(Op op, Version version) implements Message {}

  record Store(Op op, Item item, long fence) implements Message {}

  record Release(Op op) implements Message {}

  record WriteBack(int key, int to) implements Message {}

  record Request(Op op, long born, long ticket) implements Message {}

  // To a coordinator.
  record Vote(Op op, long round, Item item) implements Message {}

  /** Answers the step of a plain write that has this number. */
  record Done(Op op, int step, long counter) implements Message {}

  record Question(Op op) implements Message {}

  record Answer(Op op, List<Long> seen) implements Message {}

  // Between replicas.
  record Offer(Ballot ballot, Entry entry, Ballot adopts, boolean lenient) implements Message {}

  record Seconded(Ballot ballot) implements Message {}

  record Outbid(Ballot ballot, Ballot by) implements Message {}

  record Unfinished(Ballot ballot, Intent intent) implements Message {}

  record Newer(Ballot ballot, Contents disk, List<Version> known) implements Message {}

  record Decided(List<Entry> entries) implements Message {}

  record At(long position) implements Message {}

  record Durable(long position) implements Message {}

  /** A newcomer waits for this claim, which it can't close itself. */
  record Close(Replica.Claim claim) implements Message {}

  record PullFromMe() implements Message {}

  record Copy(int key, Contents disk) implements Message {}
}
