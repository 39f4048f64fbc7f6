/** The byte layouts of docs/formats.md. */
@NullMarked
package io.steadytail.engine.format;

import org.jspecify.annotations.NullMarked;
