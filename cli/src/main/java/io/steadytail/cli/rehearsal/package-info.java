/** Gets a server's code compiled before it serves, on a cluster that is then thrown away. */
@NullMarked
package io.steadytail.cli.rehearsal;

import org.jspecify.annotations.NullMarked;
