/** The real disk. */
@NullMarked
package io.steadytail.engine.files;

import org.jspecify.annotations.NullMarked;
