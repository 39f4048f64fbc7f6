/** A network's floor: the store's pattern of messages, with no store behind it. */
@NullMarked
package io.steadytail.bench.echo;

import org.jspecify.annotations.NullMarked;
