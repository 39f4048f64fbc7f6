/** Moving from Redis and back: one pass, following, comparing, and the cutover. */
@NullMarked
package io.steadytail.cli.migrate;

import org.jspecify.annotations.NullMarked;
