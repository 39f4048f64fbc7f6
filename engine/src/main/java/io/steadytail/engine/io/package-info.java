/** Files made of checksummed sectors, and the pacing of their reads and writes. */
@NullMarked
package io.steadytail.engine.io;

import org.jspecify.annotations.NullMarked;
