/** The coordinator and the Java client. */
@NullMarked
package io.steadytail.client;

import org.jspecify.annotations.NullMarked;
