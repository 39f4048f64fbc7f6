package io.steadytail.bench.driver;

import io.steadytail.transport.Access;
import java.time.Duration;

/**
 * How a Redis client is set.
 *
 * @param connections how many a client has, spread over the addresses and the threads
 * @param writeConnections how many more carry the writes, or zero if reads and writes share
 * @param pipeline the most commands that one connection has unanswered
 * @param flushGap the least time between a thread's sends, in which its commands gather
 * @param ticks whether the threads turn on {@link Ticks}, as a crowd's do
 * @param waitAof whether each write is followed by a {@code WAITAOF} for the primary and a replica
 */
record RedisSettings(
    int threads,
    int connections,
    int writeConnections,
    int pipeline,
    Duration flushGap,
    boolean ticks,
    boolean waitAof,
    Access access,
    Duration timeout) {}
