package io.steadytail.sim.scenario;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.RepeatedTest;

/**
 * A scenario that runs its seeds with {@code snapshots = never}, and in a second half again with
 * the default. There its restarts make the eras leap (S17), which can hide the rule that it tests.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@RepeatedTest(10)
@interface AlsoWithoutSnapshots {}
