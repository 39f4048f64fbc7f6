/** A server's side of scripts: it keeps their text, and has child processes run them. */
@NullMarked
package io.steadytail.redis.script;

import org.jspecify.annotations.NullMarked;
