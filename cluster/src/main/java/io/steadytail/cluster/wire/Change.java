package io.steadytail.cluster.wire;

import io.steadytail.protocol.map.MapDelta;

/** A Raft operation. It applies only to the version that it was made from. */
public record Change(MapDelta delta) {}
