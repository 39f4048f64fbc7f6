/** The seam between those who do work and the scheduler that decides when. */
@NullMarked
package io.steadytail.core.pace;

import org.jspecify.annotations.NullMarked;
