/** The counters of the nodes, the client and the kernel, sampled once a second. */
@NullMarked
package io.steadytail.bench.watch;

import org.jspecify.annotations.NullMarked;
