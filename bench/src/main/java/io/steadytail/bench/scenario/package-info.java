/** What happens to a loaded cluster in each scenario, and what must hold meanwhile. */
@NullMarked
package io.steadytail.bench.scenario;

import org.jspecify.annotations.NullMarked;
