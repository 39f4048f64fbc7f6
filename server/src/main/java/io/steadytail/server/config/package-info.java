/** A node's config file. */
@NullMarked
package io.steadytail.server.config;

import org.jspecify.annotations.NullMarked;
