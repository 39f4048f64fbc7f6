/** The change feed: what a consumer sees of it, and the reader that runs on a loop. */
@NullMarked
package io.steadytail.client.feed;

import org.jspecify.annotations.NullMarked;
