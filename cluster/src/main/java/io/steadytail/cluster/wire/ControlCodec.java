package io.steadytail.cluster.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Message;
import java.util.List;

/** Control messages are few, so each is a type byte and then JSON. */
public final class ControlCodec implements Codec {
  private static final int FIRST_TYPE = 80;

  /** A type's place here is its number on the wire. */
  private static final List<Class<? extends Control>> TYPES =
      List.of(
          Control.Describe.class,
          Control.Description.class,
          Control.Hello.class,
          Control.Charter.class,
          Control.Refusal.class,
          Control.Roll.class,
          Control.Present.class,
          Control.Envelope.class,
          Control.Recall.class,
          Control.Recalled.class,
          Control.Invite.class,
          Control.AskReport.class,
          Control.Report.class,
          Control.Remove.class,
          Control.Drain.class,
          Control.AcceptLoss.class,
          Control.Claim.class,
          Control.AskCopies.class,
          Control.Copies.class,
          Control.Discard.class);

  @Override
  public boolean encodes(Message message) {
    return message instanceof Control;
  }

  @Override
  public boolean decodes(int type) {
    return type >= FIRST_TYPE && type < FIRST_TYPE + TYPES.size();
  }

  @Override
  public void encode(Message message, ByteBuf out) {
    out.writeByte(FIRST_TYPE + TYPES.indexOf(message.getClass())).writeBytes(Json.write(message));
  }

  @Override
  public Message decode(int type, ByteBuf in) {
    byte[] json = ByteBufUtil.getBytes(in.readSlice(in.readableBytes()));
    return Json.read(json, TYPES.get(type - FIRST_TYPE));
  }
}
