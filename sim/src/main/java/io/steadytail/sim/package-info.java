/** The deterministic simulator. Not shipped. */
@NullMarked
package io.steadytail.sim;

import org.jspecify.annotations.NullMarked;
