/** The commands that make certificates and users. */
@NullMarked
package io.steadytail.cli.secure;

import org.jspecify.annotations.NullMarked;
