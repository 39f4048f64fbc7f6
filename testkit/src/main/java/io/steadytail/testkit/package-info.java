/** Seeded time, network and disk for tests. */
@NullMarked
package io.steadytail.testkit;

import org.jspecify.annotations.NullMarked;
