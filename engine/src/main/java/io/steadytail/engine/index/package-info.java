/** Every key and version, and the hottest values, in memory that the collector doesn't trace. */
@NullMarked
package io.steadytail.engine.index;

import org.jspecify.annotations.NullMarked;
