package io.steadytail.replica.peer;

import io.netty.buffer.ByteBuf;
import io.steadytail.protocol.net.Protobuf;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.proto.PeerProto;
import io.steadytail.replica.proto.PurgeProto;

/** The bytes of an exchange: its message in {@code peer.proto}, and then its body's bulk. */
final class ExchangeCodec {
  private ExchangeCodec() {}

  static void write(ByteBuf out, Exchange exchange) {
    var head =
        PeerProto.Exchange.newBuilder()
            .setFrom(exchange.from())
            .setPartition(exchange.partition())
            .setCall(exchange.call())
            .setStanding(write(exchange.standing()));
    Protobuf.write(out, BodyCodec.withFields(head, exchange.body()).build());
    BodyCodec.writeBulk(out, exchange.body());
  }

  static Exchange read(ByteBuf in) {
    PeerProto.Exchange head = Protobuf.read(in, PeerProto.Exchange.parser());
    return new Exchange(
        head.getFrom(),
        head.getPartition(),
        head.getCall(),
        read(head.getStanding()),
        BodyCodec.read(head, in));
  }

  private static PeerProto.Standing write(Standing standing) {
    var out =
        PeerProto.Standing.newBuilder()
            .setPlacement(Protos.write(standing.placement()))
            .setFence(Protos.write(standing.fence()))
            .setReserved(standing.reserved())
            .setEras(Protos.write(standing.eras()))
            .setWatermarks(Protos.write(standing.watermarks()))
            .setBad(standing.bad())
            .setSealed(standing.sealed())
            .setWhole(standing.whole())
            .setVoting(standing.voting())
            .setCursor(Protos.write(standing.cursor()))
            .addAllIncarnations(Protos.write(standing.incarnations()))
            .setPresence(write(standing.presence()))
            .setStability(write(standing.stability()))
            .setCeilingGained(standing.ceilingGained())
            .setForcedMark(standing.forcedMark());
    Escrow escrow = standing.escrow();
    if (escrow != null) {
      out.setEscrow(Protos.write(escrow));
    }
    Fence unconfirmed = standing.unconfirmed();
    if (unconfirmed != null) {
      out.setUnconfirmed(Protos.write(unconfirmed));
    }
    Participation participation = standing.participation();
    if (participation != null) {
      out.setParticipation(Protos.write(participation));
    }
    return out.build();
  }

  private static Standing read(PeerProto.Standing standing) {
    return new Standing(
        Protos.readPlacement(standing.getPlacement()),
        Protos.read(standing.getFence()),
        standing.getReserved(),
        Protos.read(standing.getEras()),
        Protos.read(standing.getWatermarks()),
        standing.getBad(),
        standing.getSealed(),
        standing.getWhole(),
        standing.getVoting(),
        standing.hasEscrow() ? Protos.read(standing.getEscrow()) : null,
        Protos.read(standing.getCursor()),
        Protos.readIncarnations(standing.getIncarnationsList()),
        read(standing.getPresence()),
        read(standing.getStability()),
        standing.hasUnconfirmed() ? Protos.read(standing.getUnconfirmed()) : null,
        standing.getCeilingGained(),
        standing.getForcedMark(),
        standing.hasParticipation() ? Protos.read(standing.getParticipation()) : null);
  }

  private static PurgeProto.Stability write(Stability stability) {
    var out =
        PurgeProto.Stability.newBuilder()
            .setPulled(write(stability.pulled()))
            .setStable(write(stability.stable()));
    if (stability.completeUpTo() != Stability.COMPLETE) {
      out.setCompleteUpTo(stability.completeUpTo());
    }
    return out.build();
  }

  private static Stability read(PurgeProto.Stability stability) {
    return new Stability(
        read(stability.getPulled()),
        read(stability.getStable()),
        stability.hasCompleteUpTo() ? stability.getCompleteUpTo() : Stability.COMPLETE);
  }

  private static PurgeProto.Level write(Level level) {
    return PurgeProto.Level.newBuilder()
        .setFloor(level.floor())
        .setEra(level.era())
        .setSettled(level.settled())
        .build();
  }

  private static Level read(PurgeProto.Level level) {
    return new Level(level.getFloor(), level.getEra(), level.getSettled());
  }

  private static PeerProto.Presence write(Presence presence) {
    var out =
        PeerProto.Presence.newBuilder()
            .setLife(presence.life())
            .setFenced(presence.fenced())
            .setReachesReceiver(presence.reachesReceiver())
            .setSetAside(presence.setAside())
            .setUnheard(presence.unheard())
            .setProven(presence.proven())
            .setPulsesHeard(presence.pulsesHeard())
            .setShortOfRoom(presence.shortOfRoom());
    Acceptance acceptance = presence.acceptance();
    if (acceptance.mark() > 0) {
      out.setAcceptance(write(acceptance));
    }
    return out.build();
  }

  static PeerProto.Acceptance write(Acceptance acceptance) {
    return PeerProto.Acceptance.newBuilder()
        .setMark(acceptance.mark())
        .setOwnDisk(acceptance.ownDisk())
        .addAllRemoved(acceptance.removed())
        .addAllKeepers(acceptance.keepers())
        .build();
  }

  static Acceptance read(PeerProto.Acceptance acceptance) {
    return new Acceptance(
        acceptance.getMark(),
        acceptance.getOwnDisk(),
        acceptance.getRemovedList(),
        acceptance.getKeepersList());
  }

  private static Presence read(PeerProto.Presence presence) {
    return new Presence(
        presence.getLife(),
        presence.getFenced(),
        presence.getReachesReceiver(),
        presence.getSetAside(),
        presence.getUnheard(),
        presence.getProven(),
        presence.hasAcceptance() ? read(presence.getAcceptance()) : Acceptance.NONE,
        presence.getPulsesHeard(),
        presence.getShortOfRoom());
  }
}
