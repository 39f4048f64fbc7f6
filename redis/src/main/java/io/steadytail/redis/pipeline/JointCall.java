package io.steadytail.redis.pipeline;

import io.steadytail.core.Invariant;

/** A command or a transaction on several keys of one slot. */
public final class JointCall extends Call {
  public JointCall(Joint joint) {
    super(joint.keys(), joint.writes);
    this.joint = joint;
    heldBytes += ChangeCall.bytesOf(joint.parts.stream().map(Joint.Part::atom).toList());
  }

  @Override
  int bytesToCome(Pipeline pipeline) {
    return writes ? 0 : pipeline.likelyBytesOf(keys.length);
  }

  @Override
  void start(Pipeline pipeline) {
    Invariant.check(startsJointly(pipeline), "it has no other form");
  }
}
