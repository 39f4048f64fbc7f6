/** The seam between a node and its files. */
@NullMarked
package io.steadytail.core.disk;

import org.jspecify.annotations.NullMarked;
