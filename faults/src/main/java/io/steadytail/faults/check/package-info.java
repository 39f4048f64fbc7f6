/** Checks a record against the promises. */
@NullMarked
package io.steadytail.faults.check;

import org.jspecify.annotations.NullMarked;
