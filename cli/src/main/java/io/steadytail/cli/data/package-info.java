/** Data in and out: the gateway, backup and restore. */
@NullMarked
package io.steadytail.cli.data;

import org.jspecify.annotations.NullMarked;
