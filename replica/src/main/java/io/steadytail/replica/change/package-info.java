/** Conditional writes: Paxos among a key's replicas, on a hidden record (C1 to C10). */
@NullMarked
package io.steadytail.replica.change;

import org.jspecify.annotations.NullMarked;
