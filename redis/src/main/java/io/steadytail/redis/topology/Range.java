package io.steadytail.redis.topology;

/** A server, and the slots from {@code from} up to but not including {@code to}. */
record Range(Server server, int from, int to) {}
