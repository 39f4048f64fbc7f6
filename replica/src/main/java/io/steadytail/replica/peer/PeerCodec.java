package io.steadytail.replica.peer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Wire;
import io.steadytail.replica.peer.PeerMessage.Claim;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.PeerMessage.Inquire;
import io.steadytail.replica.peer.PeerMessage.Moved;
import io.steadytail.replica.peer.PeerMessage.Ping;
import io.steadytail.replica.peer.PeerMessage.Pong;
import io.steadytail.replica.peer.PeerMessage.Verdict;

/** The bytes of peer messages: each record's fields, in the order of their declaration. */
public final class PeerCodec implements Codec {
  private static final int PING = 32;
  private static final int PONG = 33;
  private static final int EXCHANGE = 34;
  private static final int MOVED = 35;
  private static final int INQUIRE = 36;
  private static final int CLAIM = 37;
  private static final int VERDICT = 38;
  private static final int OF_KEPT_COPY = 39;
  private static final int DISPLACED = 40;

  private static final int HELLO = 1;
  private static final int NEWS = 2;
  private static final int LIST_CHANGES = 3;
  private static final int FETCH = 4;
  private static final int NOTED = 5;
  private static final int LISTING = 6;
  private static final int ITEMS = 7;
  private static final int LIST_VERSIONS = 8;
  private static final int VERSIONS = 9;

  @Override
  public boolean encodes(Message message) {
    return message instanceof PeerMessage;
  }

  @Override
  public boolean decodes(int type) {
    return type >= PING && type <= DISPLACED;
  }

  @Override
  public void encode(Message message, ByteBuf out) {
    switch ((PeerMessage) message) {
      case Ping ping -> out.writeByte(PING).writeInt(ping.from()).writeLong(ping.sentNanos());
      case Pong pong -> {
        Wire.writeList(
            out.writeByte(PONG).writeLong(pong.pingSentNanos()).writeLong(pong.wallMillis()),
            pong.silentNodes(),
            ByteBuf::writeInt);
        out.writeByte(pong.fitness().ordinal()).writeLong(pong.life()).writeBoolean(pong.assured());
        out.writeLong(pong.mapVersion());
      }
      case Claim(int heir, int partition, long call, long life, int term) ->
          out.writeByte(CLAIM)
              .writeInt(heir)
              .writeShort(partition)
              .writeLong(call)
              .writeLong(life)
              .writeInt(term);
      case Verdict(long call, boolean granted) ->
          out.writeByte(VERDICT).writeLong(call).writeBoolean(granted);
      case PeerMessage.Displaced(long life, String address) ->
          Wire.writeKey(out.writeByte(DISPLACED).writeLong(life), address.getBytes(ISO_8859_1));
      case Exchange exchange -> writeExchange(out.writeByte(EXCHANGE), exchange);
      case PeerMessage.OfKeptCopy(Exchange call) ->
          writeExchange(out.writeByte(OF_KEPT_COPY), call);
      case Moved(
              int partition,
              long call,
              Tenure tenure,
              boolean whole,
              boolean full,
              AcceptedLoss loss) -> {
        tenure.placement().write(out.writeByte(MOVED).writeShort(partition).writeLong(call));
        out.writeInt(tenure.since()).writeBoolean(tenure.pledged()).writeBoolean(whole);
        out.writeBoolean(full);
        PeerFields.writeLoss(out, loss);
      }
      case Inquire(int from, int partition, long call, boolean news) ->
          out.writeByte(INQUIRE)
              .writeInt(from)
              .writeShort(partition)
              .writeLong(call)
              .writeBoolean(news);
    }
  }

  @Override
  public Message decode(int type, ByteBuf in) {
    return switch (type) {
      case PING -> new Ping(in.readInt(), in.readLong());
      case PONG ->
          new Pong(
              in.readLong(),
              in.readLong(),
              Wire.readList(in, ByteBuf::readInt),
              Fitness.values()[in.readUnsignedByte()],
              in.readLong(),
              in.readBoolean(),
              in.readLong());
      case CLAIM ->
          new Claim(
              in.readInt(), in.readUnsignedShort(), in.readLong(), in.readLong(), in.readInt());
      case VERDICT -> new Verdict(in.readLong(), in.readBoolean());
      case DISPLACED ->
          new PeerMessage.Displaced(in.readLong(), new String(Wire.readKey(in), ISO_8859_1));
      case EXCHANGE -> readExchange(in);
      case OF_KEPT_COPY -> new PeerMessage.OfKeptCopy(readExchange(in));
      case MOVED ->
          new Moved(
              in.readUnsignedShort(),
              in.readLong(),
              new Tenure(Placement.read(in), in.readInt(), in.readBoolean()),
              in.readBoolean(),
              in.readBoolean(),
              PeerFields.readLoss(in));
      case INQUIRE ->
          new Inquire(in.readInt(), in.readUnsignedShort(), in.readLong(), in.readBoolean());
      default -> throw new IllegalArgumentException("unknown peer message " + type);
    };
  }

  private static void writeExchange(ByteBuf out, Exchange exchange) {
    out.writeInt(exchange.from()).writeShort(exchange.partition()).writeLong(exchange.call());
    writeStanding(out, exchange.standing());
    writeBody(out, exchange.body());
  }

  private static Exchange readExchange(ByteBuf in) {
    return new Exchange(
        in.readInt(), in.readUnsignedShort(), in.readLong(), readStanding(in), readBody(in));
  }

  private static void writeStanding(ByteBuf out, Standing standing) {
    standing.placement().write(out);
    PeerFields.writeFence(out, standing.fence());
    PeerFields.writeEras(out.writeInt(standing.reserved()), standing.eras());
    PeerFields.writeWatermarks(out, standing.watermarks());
    out.writeBoolean(standing.bad()).writeBoolean(standing.sealed()).writeBoolean(standing.whole());
    PeerFields.writeEscrow(out.writeBoolean(standing.voting()), standing.escrow());
    PeerFields.writeCursor(out, standing.cursor());
    PeerFields.writeIncarnations(out, standing.incarnations());
    Presence presence = standing.presence();
    out.writeLong(presence.life()).writeBoolean(presence.fenced());
    out.writeBoolean(presence.reachesReceiver()).writeBoolean(presence.setAside());
    out.writeBoolean(presence.unheard()).writeLong(presence.proven());
  }

  private static Standing readStanding(ByteBuf in) {
    return new Standing(
        Placement.read(in),
        PeerFields.readFence(in),
        in.readInt(),
        PeerFields.readEras(in),
        PeerFields.readWatermarks(in),
        in.readBoolean(),
        in.readBoolean(),
        in.readBoolean(),
        in.readBoolean(),
        PeerFields.readEscrow(in),
        PeerFields.readCursor(in),
        PeerFields.readIncarnations(in),
        new Presence(
            in.readLong(),
            in.readBoolean(),
            in.readBoolean(),
            in.readBoolean(),
            in.readBoolean(),
            in.readLong()));
  }

  private static void writeBody(ByteBuf out, Body body) {
    switch (body) {
      case Body.OfRecords ofRecords -> RoundCodec.write(out, ofRecords);
      case Body.Hello _ -> out.writeByte(HELLO);
      case Body.News _ -> out.writeByte(NEWS);
      case Body.Noted _ -> out.writeByte(NOTED);
      case Body.ListChanges list -> {
        PeerFields.writePosition(out.writeByte(LIST_CHANGES), list.after());
        out.writeByte(list.work().ordinal()).writeByte(list.purpose().ordinal());
      }
      case Body.Fetch fetch -> {
        Wire.writeList(out.writeByte(FETCH), fetch.keys(), Wire::writeKey);
        out.writeByte(fetch.work().ordinal()).writeBoolean(fetch.cachedOnly());
      }
      case Body.ListVersions list ->
          Wire.writeList(out.writeByte(LIST_VERSIONS), list.keys(), Wire::writeKey);
      case Body.Versions versions ->
          Wire.writeList(out.writeByte(VERSIONS), versions.entries(), PeerCodec::writeEntry);
      case Body.Listing listing -> {
        Wire.writeList(out.writeByte(LISTING), listing.entries(), PeerCodec::writeEntry);
        Wire.writeList(out, listing.records(), PeerCodec::writeEntry);
        PeerFields.writeStranded(out, listing.stranded());
        PeerFields.writePosition(out, listing.next());
        out.writeBoolean(listing.last());
      }
      case Body.Items items -> {
        Wire.writeList(out.writeByte(ITEMS), items.items(), Wire::writeItem);
        out.writeBoolean(items.complete());
      }
    }
  }

  private static Body readBody(ByteBuf in) {
    int kind = in.readUnsignedByte();
    return switch (kind) {
      case HELLO -> new Body.Hello();
      case NEWS -> new Body.News();
      case NOTED -> new Body.Noted();
      case LIST_CHANGES ->
          new Body.ListChanges(
              PeerFields.readPosition(in),
              readWork(in),
              Body.Purpose.values()[in.readUnsignedByte()]);
      case FETCH ->
          new Body.Fetch(Wire.readList(in, Wire::readKey), readWork(in), in.readBoolean());
      case LIST_VERSIONS -> new Body.ListVersions(Wire.readList(in, Wire::readKey));
      case VERSIONS -> new Body.Versions(Wire.readList(in, PeerCodec::readEntry));
      case LISTING ->
          new Body.Listing(
              Wire.readList(in, PeerCodec::readEntry),
              Wire.readList(in, PeerCodec::readEntry),
              PeerFields.readStranded(in),
              PeerFields.readPosition(in),
              in.readBoolean());
      case ITEMS -> new Body.Items(Wire.readList(in, Wire::readItem), in.readBoolean());
      default -> RoundCodec.read(kind, in);
    };
  }

  static Work readWork(ByteBuf in) {
    return Work.values()[in.readUnsignedByte()];
  }

  private static void writeEntry(ByteBuf out, Entry entry) {
    Wire.writeKey(out, entry.key());
    Wire.writeVersion(out, entry.version());
    out.writeLong(entry.expiresAtMillis()).writeInt(entry.valueBytes());
  }

  private static Entry readEntry(ByteBuf in) {
    return new Entry(Wire.readKey(in), Wire.readVersion(in), in.readLong(), in.readInt());
  }
}
