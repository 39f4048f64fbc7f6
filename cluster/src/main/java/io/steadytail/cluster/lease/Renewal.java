package io.steadytail.cluster.lease;

import io.steadytail.protocol.net.Message;

/**
 * What a node knows of the lease. Two nodes swap it in three messages: a call, an answer that is
 * also a call, and the answer to that. Only answers count, since only their age has a bound.
 *
 * @param electorate the digest of the sender's
 * @param call what the answer must repeat, or {@link #NO_CALL}
 * @param answers the call that this answers, or {@link #NO_CALL}
 * @param leaseMillis what is left of the sender's lease
 * @param inForce whether the sender votes under it
 * @param round the number of the sender's {@link Tally}
 * @param grantMillis what is left of the oldest grant in that tally
 * @param granted a bit for each node in that tally
 */
@SuppressWarnings("ArrayRecordComponent")
public record Renewal(
    int from,
    long electorate,
    long mapVersion,
    long call,
    long answers,
    long leaseMillis,
    boolean inForce,
    long round,
    long grantMillis,
    byte[] granted)
    implements Message {
  static final long NO_CALL = 0;
}
