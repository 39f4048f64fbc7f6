/** What an operator asks of a cluster, from outside it. */
@NullMarked
package io.steadytail.cluster.admin;

import org.jspecify.annotations.NullMarked;
