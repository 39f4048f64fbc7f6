/** Random runs: a workload and faults, both drawn from one seed. */
@NullMarked
package io.steadytail.sim.run;

import org.jspecify.annotations.NullMarked;
