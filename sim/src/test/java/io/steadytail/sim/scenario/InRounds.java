package io.steadytail.sim.scenario;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** A scenario of a cluster that has not been upgraded from release 0.5.0, and so runs rounds. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@interface InRounds {}
