/**
 * Changes by a round of Paxos for each key, only for clusters that have not finished the upgrade
 * from release 0.5.0. It goes once that can no longer be upgraded from.
 */
@NullMarked
package io.steadytail.replica.rounds;

import org.jspecify.annotations.NullMarked;
