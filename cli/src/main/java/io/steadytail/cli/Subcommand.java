package io.steadytail.cli;

import java.util.concurrent.Callable;

/** A picocli command, which {@link Steadytail} finds through META-INF/services. */
public interface Subcommand extends Callable<Integer> {}
