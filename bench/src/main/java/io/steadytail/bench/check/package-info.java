/** Values that describe themselves, and the record against which every answer is checked. */
@NullMarked
package io.steadytail.bench.check;

import org.jspecify.annotations.NullMarked;
