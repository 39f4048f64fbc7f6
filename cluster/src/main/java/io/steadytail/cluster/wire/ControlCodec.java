package io.steadytail.cluster.wire;

import static java.util.Map.entry;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Message;
import java.util.Map;

/** Control messages are few, so each is a type byte and then JSON. */
public final class ControlCodec implements Codec {
  /** A number is never changed or given to another type. */
  private static final Map<Integer, Class<? extends Control>> TYPES =
      Map.ofEntries(
          entry(80, Control.Describe.class),
          entry(81, Control.Description.class),
          entry(82, Control.Hello.class),
          entry(83, Control.Charter.class),
          entry(84, Control.Refusal.class),
          entry(85, Control.Roll.class),
          entry(86, Control.Present.class),
          entry(87, Control.Envelope.class),
          entry(88, Control.Recall.class),
          entry(89, Control.Recalled.class),
          entry(90, Control.Invite.class),
          entry(91, Control.AskReport.class),
          entry(92, Control.Report.class),
          entry(93, Control.Remove.class),
          entry(94, Control.Drain.class),
          entry(95, Control.AcceptLoss.class),
          entry(96, Control.Claim.class),
          entry(97, Control.AskCopies.class),
          entry(98, Control.Copies.class),
          entry(99, Control.Discard.class),
          entry(104, Control.AskNumber.class),
          entry(105, Control.ProposeName.class),
          entry(106, Control.AskLife.class),
          entry(107, Control.Life.class),
          entry(112, Control.CountLoss.class),
          entry(108, Control.Pledge.class),
          entry(109, Control.Raise.class));

  private static final Map<Class<?>, Integer> NUMBERS =
      TYPES.keySet().stream().collect(toMap(TYPES::get, number -> number));

  @Override
  public boolean encodes(Message message) {
    return message instanceof Control;
  }

  @Override
  public boolean decodes(int type) {
    return TYPES.containsKey(type);
  }

  @Override
  public void encode(Message message, ByteBuf out) {
    out.writeByte(requireNonNull(NUMBERS.get(message.getClass()))).writeBytes(Json.write(message));
  }

  @Override
  public Message decode(int type, ByteBuf in) {
    byte[] json = ByteBufUtil.getBytes(in.readSlice(in.readableBytes()));
    return Json.read(json, requireNonNull(TYPES.get(type)));
  }
}
