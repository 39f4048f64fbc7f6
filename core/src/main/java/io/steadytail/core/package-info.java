/** Versions, limits, and the seams for time, disk and pacing. */
@NullMarked
package io.steadytail.core;

import org.jspecify.annotations.NullMarked;
