/** Real server processes on one Linux machine, pinned to cores and capped by the kernel. */
@NullMarked
package io.steadytail.bench.rig;

import org.jspecify.annotations.NullMarked;
