package io.steadytail.protocol.net;

/** Anything sent on a {@link Link}. A {@link Codec} gives each family its bytes. */
public interface Message {}
