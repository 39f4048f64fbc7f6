/** The open-loop generator: what it sends, when, and how the answers are tallied. */
@NullMarked
package io.steadytail.bench.load;

import org.jspecify.annotations.NullMarked;
