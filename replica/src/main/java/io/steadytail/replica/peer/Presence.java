package io.steadytail.replica.peer;

/**
 * What a {@link Standing} says of the process that sent it.
 *
 * @param life new at each start
 * @param fenced it has taken a fence since it last started over
 * @param reachesReceiver its own calls get through to the receiver
 * @param setAside its copy is, so it lists nothing and takes no write
 * @param unheard it has yet to fence or waits for a trustee, and its calls have long failed to get
 *     through to a member
 * @param proven it holds each version up to this counter that any member has or can yet be sent
 * @param acceptance the loss that it may go on after, or {@link Acceptance#NONE}
 * @param pulsesHeard how many it knows the receiver to have saved, in the opening that its cursor
 *     names
 * @param shortOfRoom it would purge as one of a sealed pair
 */
public record Presence(
    long life,
    boolean fenced,
    boolean reachesReceiver,
    boolean setAside,
    boolean unheard,
    long proven,
    Acceptance acceptance,
    int pulsesHeard,
    boolean shortOfRoom) {
  /** Whether it can't come back for now. */
  public boolean mute() {
    return setAside || unheard;
  }
}
