package io.steadytail.replica.peer;

import static io.steadytail.protocol.net.Protobuf.twin;

import io.netty.buffer.ByteBuf;
import io.steadytail.engine.Pulse;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Protobuf;
import io.steadytail.replica.peer.PeerMessage.AskSums;
import io.steadytail.replica.peer.PeerMessage.Claim;
import io.steadytail.replica.peer.PeerMessage.Displaced;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.PeerMessage.Inquire;
import io.steadytail.replica.peer.PeerMessage.Moved;
import io.steadytail.replica.peer.PeerMessage.OfKeptCopy;
import io.steadytail.replica.peer.PeerMessage.Ping;
import io.steadytail.replica.peer.PeerMessage.Pong;
import io.steadytail.replica.peer.PeerMessage.Sums;
import io.steadytail.replica.peer.PeerMessage.Verdict;
import io.steadytail.replica.proto.PeerProto;
import java.util.List;

/**
 * The bytes of peer messages: a type byte, and the message of that name in {@code peer.proto}.
 * Those of a chain have {@link ChainCodec}.
 */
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
  private static final int ASK_SUMS = 41;
  private static final int SUMS = 42;
  private static final int TO_CHAIN = 50;
  private static final int FROM_CHAIN = 51;
  private static final int LAST_OF_FAMILY = 63;

  @Override
  public boolean encodes(Message message) {
    return message instanceof PeerMessage;
  }

  @Override
  public boolean decodes(int type) {
    return type >= PING && type <= LAST_OF_FAMILY;
  }

  @Override
  public void encode(Message message, ByteBuf out) {
    switch ((PeerMessage) message) {
      case Exchange exchange -> ExchangeCodec.write(out.writeByte(EXCHANGE), exchange);
      case PeerMessage.ToChain(int from, int partition, long call, var said) ->
          ChainCodec.write(
              out.writeByte(TO_CHAIN).writeInt(from).writeInt(partition).writeLong(call), said);
      case PeerMessage.FromChain(long call, var said) ->
          ChainCodec.write(out.writeByte(FROM_CHAIN).writeLong(call), said);
      case OfKeptCopy(Exchange call) -> ExchangeCodec.write(out.writeByte(OF_KEPT_COPY), call);
      case Ping ping -> Protobuf.write(out.writeByte(PING), write(ping));
      case Pong pong -> Protobuf.write(out.writeByte(PONG), write(pong));
      case Claim claim -> Protobuf.write(out.writeByte(CLAIM), write(claim));
      case Verdict verdict -> Protobuf.write(out.writeByte(VERDICT), write(verdict));
      case Displaced displaced -> Protobuf.write(out.writeByte(DISPLACED), write(displaced));
      case AskSums ask -> Protobuf.write(out.writeByte(ASK_SUMS), write(ask));
      case Sums sums -> Protobuf.write(out.writeByte(SUMS), write(sums));
      case Inquire inquire -> Protobuf.write(out.writeByte(INQUIRE), write(inquire));
      case Moved moved -> Protobuf.write(out.writeByte(MOVED), write(moved));
    }
  }

  @Override
  public Message decode(int type, ByteBuf in) {
    return switch (type) {
      case EXCHANGE -> ExchangeCodec.read(in);
      case TO_CHAIN ->
          new PeerMessage.ToChain(
              in.readInt(), in.readInt(), in.readLong(), ChainCodec.readCall(in));
      case FROM_CHAIN -> new PeerMessage.FromChain(in.readLong(), ChainCodec.readAnswer(in));
      case OF_KEPT_COPY -> new OfKeptCopy(ExchangeCodec.read(in));
      case PING -> read(Protobuf.read(in, PeerProto.Ping.parser()));
      case PONG -> read(Protobuf.read(in, PeerProto.Pong.parser()));
      case CLAIM -> read(Protobuf.read(in, PeerProto.Claim.parser()));
      case VERDICT -> read(Protobuf.read(in, PeerProto.Verdict.parser()));
      case DISPLACED -> read(Protobuf.read(in, PeerProto.Displaced.parser()));
      case ASK_SUMS -> read(Protobuf.read(in, PeerProto.AskSums.parser()));
      case SUMS -> read(Protobuf.read(in, PeerProto.Sums.parser()));
      case INQUIRE -> read(Protobuf.read(in, PeerProto.Inquire.parser()));
      case MOVED -> read(Protobuf.read(in, PeerProto.Moved.parser()));
      default -> throw new IllegalArgumentException("unknown peer message " + type);
    };
  }

  private static PeerProto.Ping write(Ping ping) {
    return PeerProto.Ping.newBuilder().setFrom(ping.from()).setSentNanos(ping.sentNanos()).build();
  }

  private static Ping read(PeerProto.Ping ping) {
    return new Ping(ping.getFrom(), ping.getSentNanos());
  }

  private static PeerProto.Pong write(Pong pong) {
    return PeerProto.Pong.newBuilder()
        .setPingSentNanos(pong.pingSentNanos())
        .setWallMillis(pong.wallMillis())
        .setClockSettings(pong.clockSettings())
        .addAllSilentNodes(pong.silentNodes())
        .setFitness(twin(pong.fitness(), PeerProto.Fitness::valueOf))
        .setLife(pong.life())
        .setOpening(pong.pulse().opening())
        .setPulses(pong.pulse().count())
        .setLastStandby(pong.lastStandby())
        .build();
  }

  private static Pong read(PeerProto.Pong pong) {
    return new Pong(
        pong.getPingSentNanos(),
        pong.getWallMillis(),
        pong.getClockSettings(),
        List.copyOf(pong.getSilentNodesList()),
        twin(pong.getFitness(), Fitness::valueOf),
        pong.getLife(),
        new Pulse(pong.getOpening(), pong.getPulses()),
        pong.getLastStandby());
  }

  private static PeerProto.Claim write(Claim claim) {
    return PeerProto.Claim.newBuilder()
        .setHeir(claim.heir())
        .setPartition(claim.partition())
        .setCall(claim.call())
        .setLife(claim.life())
        .setTerm(claim.term())
        .build();
  }

  private static Claim read(PeerProto.Claim claim) {
    return new Claim(
        claim.getHeir(), claim.getPartition(), claim.getCall(), claim.getLife(), claim.getTerm());
  }

  private static PeerProto.Verdict write(Verdict verdict) {
    return PeerProto.Verdict.newBuilder()
        .setCall(verdict.call())
        .setGranted(verdict.granted())
        .build();
  }

  private static Verdict read(PeerProto.Verdict verdict) {
    return new Verdict(verdict.getCall(), verdict.getGranted());
  }

  private static PeerProto.Displaced write(Displaced displaced) {
    return PeerProto.Displaced.newBuilder()
        .setLife(displaced.life())
        .setAddress(displaced.address())
        .build();
  }

  private static Displaced read(PeerProto.Displaced displaced) {
    return new Displaced(displaced.getLife(), displaced.getAddress());
  }

  private static PeerProto.AskSums write(AskSums ask) {
    return PeerProto.AskSums.newBuilder()
        .setCall(ask.call())
        .addAllPartitions(ask.partitions())
        .build();
  }

  private static AskSums read(PeerProto.AskSums ask) {
    return new AskSums(ask.getCall(), List.copyOf(ask.getPartitionsList()));
  }

  private static PeerProto.Sums write(Sums sums) {
    return PeerProto.Sums.newBuilder().setCall(sums.call()).addAllSums(sums.sums()).build();
  }

  private static Sums read(PeerProto.Sums sums) {
    return new Sums(sums.getCall(), List.copyOf(sums.getSumsList()));
  }

  private static PeerProto.Inquire write(Inquire inquire) {
    return PeerProto.Inquire.newBuilder()
        .setFrom(inquire.from())
        .setPartition(inquire.partition())
        .setCall(inquire.call())
        .setNews(inquire.news())
        .build();
  }

  private static Inquire read(PeerProto.Inquire inquire) {
    return new Inquire(
        inquire.getFrom(), inquire.getPartition(), inquire.getCall(), inquire.getNews());
  }

  private static PeerProto.Moved write(Moved moved) {
    return PeerProto.Moved.newBuilder()
        .setPartition(moved.partition())
        .setCall(moved.call())
        .setTenure(Protos.write(moved.tenure()))
        .setWhole(moved.whole())
        .setFull(moved.full())
        .setBad(moved.bad())
        .setLoss(Protos.write(moved.loss()))
        .setOrder(ExchangeCodec.write(moved.order()))
        .build();
  }

  private static Moved read(PeerProto.Moved moved) {
    return new Moved(
        moved.getPartition(),
        moved.getCall(),
        Protos.read(moved.getTenure()),
        moved.getWhole(),
        moved.getFull(),
        moved.getBad(),
        Protos.read(moved.getLoss()),
        ExchangeCodec.read(moved.getOrder()));
  }
}
