package io.steadytail.sim.scenario;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.RepeatedTest;

/** A scripted history. It runs under several seeds, which vary every delay that it leaves open. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@RepeatedTest(value = 5, name = "seed {currentRepetition}")
@interface Scenario {
  /** The protocol model's trace, or the published failure, that it re-enacts. */
  String value() default "";
}
