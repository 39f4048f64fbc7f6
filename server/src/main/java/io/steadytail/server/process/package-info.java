/** A node as a real process: its folder, threads and ports. */
@NullMarked
package io.steadytail.server.process;

import org.jspecify.annotations.NullMarked;
