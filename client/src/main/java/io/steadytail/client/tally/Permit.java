package io.steadytail.client.tally;

import io.steadytail.core.Invariant;
import io.steadytail.protocol.quorum.Stamped;

/**
 * Whether a write's value may be sent (R1): two replicas must have reserved its version under one
 * stamp, and only those under the same fence will take it. An acknowledgement counts as a
 * reservation, since it says more.
 */
public final class Permit {
  private final Votes<Stamped> votes = new Votes<>();
  private boolean granted;
  private long fence;

  /**
   * Returns whether the votes now give a fence that has yet to be {@link #grant granted}. A vote
   * under another fence withdraws the permit, unless two others uphold it.
   */
  public boolean add(int voter, Stamped vote) {
    votes.put(voter, vote);
    granted &= votes.quorum() != 0 || vote.stamp().fence() == fence;
    return votes.quorum() != 0 && (!granted || votes.one().stamp().fence() != fence);
  }

  /** Takes the fence that the votes gave. */
  public void grant(long quorumsFence) {
    granted = true;
    fence = quorumsFence;
  }

  public boolean isGranted() {
    return granted;
  }

  public long fence() {
    Invariant.check(granted, "no value is sent before two replicas have reserved its version");
    return fence;
  }

  /** Whether this voter is likely to take the value. */
  public boolean allows(int voter) {
    Stamped vote = votes.of(voter);
    return granted && (vote == null || vote.stamp().fence() == fence);
  }

  /** Whether some voter has shown another fence, which the others may have moved to as well. */
  public boolean isDisputed() {
    return granted && !(allows(0) && allows(1) && allows(2));
  }

  public Votes<?> votes() {
    return votes;
  }

  public void clear() {
    votes.clear();
    granted = false;
  }
}
