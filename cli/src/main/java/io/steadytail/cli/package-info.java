/** The steadytail command. */
@NullMarked
package io.steadytail.cli;

import org.jspecify.annotations.NullMarked;
