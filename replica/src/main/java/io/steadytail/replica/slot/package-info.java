/** What a replica holds of each slot's chain: its position, receipts, claims and intents. */
@NullMarked
package io.steadytail.replica.slot;

import org.jspecify.annotations.NullMarked;
