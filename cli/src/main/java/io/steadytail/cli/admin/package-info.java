/** The operator's commands. */
@NullMarked
package io.steadytail.cli.admin;

import org.jspecify.annotations.NullMarked;
