/** The lease without which a node casts no vote, and how to know that others have none (R13). */
@NullMarked
package io.steadytail.cluster.lease;

import org.jspecify.annotations.NullMarked;
