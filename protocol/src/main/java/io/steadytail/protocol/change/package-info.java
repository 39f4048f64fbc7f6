/** The commands of conditional writes, and what they do to a key. */
@NullMarked
package io.steadytail.protocol.change;

import org.jspecify.annotations.NullMarked;
