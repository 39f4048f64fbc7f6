/** The index on disk: immutable runs, sorted by partition and sequence number. */
@NullMarked
package io.steadytail.engine.runs;

import org.jspecify.annotations.NullMarked;
