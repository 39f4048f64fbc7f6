/** A standby cluster: the mirror that feeds it, and the changes of role. All run on one loop. */
@NullMarked
package io.steadytail.standby;

import org.jspecify.annotations.NullMarked;
