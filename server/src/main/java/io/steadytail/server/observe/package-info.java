/**
 * What a node shows over HTTP: metrics, health, readiness and one page. No key or value appears.
 */
@NullMarked
package io.steadytail.server.observe;

import org.jspecify.annotations.NullMarked;
