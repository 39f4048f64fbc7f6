/** A cluster of real processes on this machine, and what can go wrong with it. */
@NullMarked
package io.steadytail.faults.local;

import org.jspecify.annotations.NullMarked;
