/** RocksDB behind the engine's interface, and one node's traffic to compare the two engines. */
@NullMarked
package io.steadytail.bench.rocks;

import org.jspecify.annotations.NullMarked;
