/** A cluster on one machine: {@code up} and {@code down}. */
@NullMarked
package io.steadytail.cli.local;

import org.jspecify.annotations.NullMarked;
