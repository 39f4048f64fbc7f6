package io.steadytail.replica.peer;

/**
 * What a {@link Standing} says of the process that sent it.
 *
 * @param life new at each start
 * @param fenced it has taken a fence since it last started over
 * @param reachesReceiver its own calls get through to the receiver
 * @param mute it can't fence, since its copy is set aside, or its calls have long failed to get
 *     through to a member
 */
public record Presence(long life, boolean fenced, boolean reachesReceiver, boolean mute) {}
