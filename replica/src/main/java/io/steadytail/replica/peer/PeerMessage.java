package io.steadytail.replica.peer;

import io.steadytail.engine.Pulse;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Message;
import java.util.List;

/** From one node's shard to another's. */
public sealed interface PeerMessage extends Message {
  /** Asks for a {@link Pong}. */
  record Ping(int from, long sentNanos) implements PeerMessage {}

  /**
   * Shows that a shard is alive.
   *
   * @param pingSentNanos repeats the ping's, which bounds how old the clock reading is
   * @param clockSettings changes whenever that clock is set. Release 0.4.0 sends zero
   * @param silentNodes whom it would go on without: they step aside, or have long been silent
   * @param life new at each start, and the same as in its bids
   * @param pulse the last that its disk has saved
   * @param lastStandby the highest that its gates show (R16). Release 0.5.0 sends zero
   */
  record Pong(
      long pingSentNanos,
      long wallMillis,
      long clockSettings,
      List<Integer> silentNodes,
      Fitness fitness,
      long life,
      Pulse pulse,
      long lastStandby)
      implements PeerMessage {}

  /**
   * Asks a witness to settle a term's seal that is in escrow. Answered by {@link Verdict}.
   *
   * @param heir who is to go on alone, or {@code Member.NONE} to make the seal plain
   */
  record Claim(int heir, int partition, long call, long life, int term) implements PeerMessage {}

  /** Whether the seal is settled as the claim asked. */
  record Verdict(long call, boolean granted) implements PeerMessage {}

  /** Answers a call from a process of that life: another one answers at its node's address. */
  record Displaced(long life, String address) implements PeerMessage {}

  /** Answered by {@link Sums}. See {@link SumChecks}. */
  record AskSums(long call, List<Integer> partitions) implements PeerMessage {}

  /** One for each partition that was asked about. */
  record Sums(long call, List<Long> sums) implements PeerMessage {
    /** The sender has no whole replica. */
    public static final long NONE = 0;
  }

  /** A call or its answer, which repeats {@code call}. */
  record Exchange(int from, int partition, long call, Standing standing, Body body)
      implements PeerMessage {}

  /**
   * From a slot's home. Like a coordinator's request it carries a stamp's fence, and no standing,
   * which would cost more than all the rest.
   */
  record ToChain(int from, int partition, long call, ChainMessage.Call message)
      implements PeerMessage {}

  /** Answers {@link ToChain}. */
  record FromChain(long call, ChainMessage message) implements PeerMessage {}

  /**
   * A listing or a fetch from whatever copy the receiver keeps, member or not. Such a copy has no
   * standing, so the answer repeats the caller's.
   */
  record OfKeptCopy(Exchange call) implements PeerMessage {}

  /**
   * Asks who holds a partition. Answered by {@link Moved}.
   *
   * @param news whether the sender has just pledged, changed the members or met another history
   */
  record Inquire(int from, int partition, long call, boolean news) implements PeerMessage {}

  /**
   * Answers an inquiry, and any call whose placement or history the receiver doesn't share.
   *
   * @param whole whether the sender has a replica that holds every value
   * @param full whether it has a replica on a good disk that lacks room
   * @param bad whether its copy, if it has one, is known bad
   * @param order the last that the sender has heard for the partition from an operator
   */
  record Moved(
      int partition,
      long call,
      Tenure tenure,
      boolean whole,
      boolean full,
      boolean bad,
      AcceptedLoss loss,
      Acceptance order)
      implements PeerMessage {
    /** The answer of a node that knows of the partition only from a map. */
    public static Moved byHearsay(int partition, long call, Placement mapped, Acceptance order) {
      return new Moved(
          partition, call, Tenure.hearsay(mapped), false, false, true, AcceptedLoss.NONE, order);
    }
  }
}
