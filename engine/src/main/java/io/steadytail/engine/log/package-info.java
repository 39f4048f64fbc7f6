/** The write-ahead log, which is also where values live. */
@NullMarked
package io.steadytail.engine.log;

import org.jspecify.annotations.NullMarked;
