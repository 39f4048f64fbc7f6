/** Hashes, sets and sorted sets: their bytes, and their commands as pure functions. */
@NullMarked
package io.steadytail.protocol.collection;

import org.jspecify.annotations.NullMarked;
