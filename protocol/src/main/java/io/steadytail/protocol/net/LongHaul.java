package io.steadytail.protocol.net;

/** A message whose connection carries nothing urgent, and may span regions. */
public interface LongHaul extends Message {}
