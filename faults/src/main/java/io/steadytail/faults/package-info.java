/** The commands of the fault tests, which know only what the user docs say. */
@NullMarked
package io.steadytail.faults;

import org.jspecify.annotations.NullMarked;
