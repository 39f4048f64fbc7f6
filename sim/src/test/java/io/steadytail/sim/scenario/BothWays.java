package io.steadytail.sim.scenario;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** A scenario that runs its seeds in rounds, and in a second half again through the chain. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@interface BothWays {}
