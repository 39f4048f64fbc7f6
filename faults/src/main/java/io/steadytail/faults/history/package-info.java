/** The record of what clients sent and got. */
@NullMarked
package io.steadytail.faults.history;

import org.jspecify.annotations.NullMarked;
