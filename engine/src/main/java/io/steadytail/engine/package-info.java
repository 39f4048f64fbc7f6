/** The LSM engine. It knows no network. */
@NullMarked
package io.steadytail.engine;

import org.jspecify.annotations.NullMarked;
