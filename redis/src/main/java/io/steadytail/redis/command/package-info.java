/** The commands: their arguments, their rights and their replies. */
@NullMarked
package io.steadytail.redis.command;

import org.jspecify.annotations.NullMarked;
