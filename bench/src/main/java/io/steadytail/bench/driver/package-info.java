/** The interfaces through which load reaches a store. */
@NullMarked
package io.steadytail.bench.driver;

import org.jspecify.annotations.NullMarked;
