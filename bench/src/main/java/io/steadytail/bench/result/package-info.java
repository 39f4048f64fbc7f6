/** What a run measured, how it is judged, and how it is shown. Everything here is immutable. */
@NullMarked
package io.steadytail.bench.result;

import org.jspecify.annotations.NullMarked;
