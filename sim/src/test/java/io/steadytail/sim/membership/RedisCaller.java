package io.steadytail.sim.membership;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.RedisFront;
import io.steadytail.redis.command.Instance;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.InstantSocket;
import java.util.List;

/** One Redis connection to a production port, which has a {@link Caller} of its own behind it. */
final class RedisCaller {
  private final Datacentre centre;
  private final Caller caller;
  private final EmbeddedChannel socket = new InstantSocket();

  RedisCaller(Datacentre centre) {
    this(centre, Member.NONE);
  }

  RedisCaller(Datacentre centre, int nodeId) {
    this.centre = centre;
    caller = new Caller(centre);
    var map = new LocalMap();
    map.offer(centre.map());
    new RedisFront(
            caller.loop,
            caller.store,
            map,
            Authenticator.OPEN,
            () -> Rights.NODE,
            () -> nodeId,
            new Instance(Interpreter.NONE).join(caller.loop, () -> null),
            () -> {})
        .install(socket);
  }

  /** Sends a command whose words have no spaces. */
  void send(String line) {
    List<String> words = List.of(line.split(" "));
    var framed = new StringBuilder("*" + words.size() + "\r\n");
    words.forEach(word -> framed.append("$" + word.length() + "\r\n" + word + "\r\n"));
    caller.loop.execute(() -> socket.writeInbound(Unpooled.copiedBuffer(framed, ISO_8859_1)));
  }

  /** The reply to the one command that is under way, with spaces between its lines. */
  String reply() {
    centre.world.await(() -> !socket.outboundMessages().isEmpty() || !socket.isOpen());
    var text = new StringBuilder();
    for (ByteBuf part = socket.readOutbound(); part != null; part = socket.readOutbound()) {
      text.append(part.toString(ISO_8859_1));
      part.release();
    }
    return socket.isOpen() ? text.toString().replace("\r\n", " ").strip() : "closed";
  }

  String call(String line) {
    send(line);
    return reply();
  }

  /** Returns the reply to {@code EXEC}. */
  String transact(List<String> lines) {
    call("MULTI");
    lines.forEach(this::call);
    return call("EXEC");
  }
}
