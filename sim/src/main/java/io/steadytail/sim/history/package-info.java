/** What clients asked and were told, and the checks of that record against the promises. */
@NullMarked
package io.steadytail.sim.history;

import org.jspecify.annotations.NullMarked;
