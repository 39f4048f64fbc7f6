/** What coordinators and replicas say to each other. */
@NullMarked
package io.steadytail.protocol.quorum;

import org.jspecify.annotations.NullMarked;
