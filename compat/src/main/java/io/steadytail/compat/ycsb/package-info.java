/** Runs YCSB's workloads through the Java client. */
@NullMarked
package io.steadytail.compat.ycsb;

import org.jspecify.annotations.NullMarked;
