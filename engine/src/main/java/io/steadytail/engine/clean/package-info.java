/** Cleaning and scrubbing, which both find values through the index and never parse the log. */
@NullMarked
package io.steadytail.engine.clean;

import org.jspecify.annotations.NullMarked;
