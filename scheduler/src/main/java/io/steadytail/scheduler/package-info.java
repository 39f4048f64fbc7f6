/** Paces background work and sheds load. */
@NullMarked
package io.steadytail.scheduler;

import org.jspecify.annotations.NullMarked;
