/** The recorded clients. */
@NullMarked
package io.steadytail.faults.load;

import org.jspecify.annotations.NullMarked;
