/** Users, certificates, and the rule for what may listen where. */
@NullMarked
package io.steadytail.server.security;

import org.jspecify.annotations.NullMarked;
