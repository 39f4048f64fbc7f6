package io.steadytail.protocol.net;

/** A reply that may wait a few milliseconds for others, where packets are scarce. */
public interface Unhurried extends Message {}
