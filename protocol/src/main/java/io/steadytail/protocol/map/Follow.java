package io.steadytail.protocol.map;

import io.steadytail.protocol.net.Message;

/**
 * Asks a node's control lane for what is newer than a version, now and for the next few seconds.
 * Answered by {@link MapDelta}s.
 */
public record Follow(long version) implements Message {}
