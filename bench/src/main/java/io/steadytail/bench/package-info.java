/** Load, scenarios and rivals. Not shipped. */
@NullMarked
package io.steadytail.bench;

import org.jspecify.annotations.NullMarked;
