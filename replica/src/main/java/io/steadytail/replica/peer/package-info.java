/** What the holders of a partition say to each other, and the links that carry it. */
@NullMarked
package io.steadytail.replica.peer;

import org.jspecify.annotations.NullMarked;
