package io.steadytail.replica.peer;

/**
 * The transactions of a slot that may be on this disk alone (S13).
 *
 * @param position of the last
 * @param afterSequence the store has taken all their results after this point of its history
 */
public record Unshared(long position, long afterSequence) {}
