/** The check of a history over several keys, which the simulator and the fault tests share. */
@NullMarked
package io.steadytail.testkit.order;

import org.jspecify.annotations.NullMarked;
