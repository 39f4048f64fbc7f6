/** The byte layouts of docs/internals/formats.md. */
@NullMarked
package io.steadytail.engine.format;

import org.jspecify.annotations.NullMarked;
