package io.steadytail.replica.peer;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.core.Version;
import io.steadytail.engine.Position;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.proto.FieldsProto;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Converts the records that messages and saved state share to and from {@code fields.proto}. */
public final class Protos {
  private Protos() {}

  public static FieldsProto.Version write(Version version) {
    return FieldsProto.Version.newBuilder()
        .setCounter(version.counter())
        .setWriter(version.writer())
        .setStep(version.step())
        .build();
  }

  public static Version read(FieldsProto.Version version) {
    return new Version(version.getCounter(), version.getWriter(), version.getStep());
  }

  public static FieldsProto.Position write(Position position) {
    return FieldsProto.Position.newBuilder()
        .setOpening(position.opening())
        .setSequence(position.sequence())
        .build();
  }

  public static Position read(FieldsProto.Position position) {
    return new Position(position.getOpening(), position.getSequence());
  }

  public static FieldsProto.Cursor write(Cursor cursor) {
    return FieldsProto.Cursor.newBuilder()
        .setPosition(write(cursor.position()))
        .setFenceRank(cursor.fenceRank())
        .build();
  }

  public static Cursor read(FieldsProto.Cursor cursor) {
    return new Cursor(read(cursor.getPosition()), cursor.getFenceRank());
  }

  public static FieldsProto.Fence write(Fence fence) {
    return FieldsProto.Fence.newBuilder()
        .setTerm(fence.term())
        .setRestarts(fence.restarts())
        .setOut(fence.out())
        .build();
  }

  public static Fence read(FieldsProto.Fence fence) {
    return new Fence(fence.getTerm(), fence.getRestarts(), fence.getOut());
  }

  public static FieldsProto.Participation write(Participation part) {
    var out =
        FieldsProto.Participation.newBuilder()
            .setBadSinceRank(part.badSinceRank())
            .setHoldsTermsBelow(part.holdsTermsBelow());
    if (part.last() instanceof Participation.Vote(int term, long savedRank, int without)) {
      out.setLast(
          FieldsProto.Participation.Vote.newBuilder()
              .setTerm(term)
              .setSavedRank(savedRank)
              .setWithout(without));
    }
    return out.build();
  }

  public static Participation read(FieldsProto.Participation part) {
    FieldsProto.Participation.Vote last = part.getLast();
    return new Participation(
        part.hasLast()
            ? new Participation.Vote(last.getTerm(), last.getSavedRank(), last.getWithout())
            : null,
        part.getBadSinceRank(),
        part.getHoldsTermsBelow());
  }

  public static FieldsProto.Eras write(Eras eras) {
    return FieldsProto.Eras.newBuilder()
        .setSpared(eras.spared())
        .setAdmission(eras.admission())
        .setClean(eras.clean())
        .setPurged(eras.purged())
        .setFloor(eras.floor())
        .setSettled(eras.settled())
        .setForgotten(eras.forgotten())
        .build();
  }

  public static Eras read(FieldsProto.Eras eras) {
    return new Eras(
        eras.getSpared(),
        eras.getAdmission(),
        eras.getClean(),
        eras.getPurged(),
        eras.getFloor(),
        eras.getSettled(),
        eras.getForgotten());
  }

  public static FieldsProto.AcceptedLoss write(AcceptedLoss loss) {
    var out =
        FieldsProto.AcceptedLoss.newBuilder()
            .setMark(loss.mark())
            .setName(loss.name())
            .setGoesByName(loss.goesByName());
    loss.used().forEach(position -> out.addUsed(write(position)));
    for (AcceptedLoss.Trace each : loss.past()) {
      out.addPastBuilder().setMark(each.mark()).setOpening(each.opening());
    }
    return out.build();
  }

  public static AcceptedLoss read(FieldsProto.AcceptedLoss loss) {
    return new AcceptedLoss(
        loss.getMark(),
        loss.getUsedCount() == 0
            ? List.of()
            : loss.getUsedList().stream().map(Protos::read).toList(),
        loss.getName(),
        loss.getGoesByName(),
        loss.getPastCount() == 0
            ? List.of()
            : loss.getPastList().stream()
                .map(each -> new AcceptedLoss.Trace(each.getMark(), each.getOpening()))
                .toList());
  }

  public static FieldsProto.Watermarks write(Watermarks watermarks) {
    var out = FieldsProto.Watermarks.newBuilder();
    if (!watermarks.consumers().equals(Consumers.NONE)) {
      out.setConsumers(write(watermarks.consumers()));
    }
    if (!watermarks.gate().equals(WriteGate.FIRST)) {
      ByteBuf gate = Unpooled.buffer();
      watermarks.gate().write(gate);
      out.setGate(ByteString.copyFrom(gate.nioBuffer()));
    }
    return out.setCeiling(watermarks.ceiling())
        .setLapsed(watermarks.lapsed())
        .setLoss(write(watermarks.loss()))
        .build();
  }

  public static Watermarks read(FieldsProto.Watermarks watermarks) {
    return new Watermarks(
        watermarks.getGate().isEmpty()
            ? WriteGate.FIRST
            : WriteGate.read(Unpooled.wrappedBuffer(watermarks.getGate().toByteArray())),
        watermarks.getCeiling(),
        watermarks.getLapsed(),
        read(watermarks.getLoss()),
        watermarks.hasConsumers() ? read(watermarks.getConsumers()) : Consumers.NONE);
  }

  private static FieldsProto.Consumers write(Consumers consumers) {
    var out = FieldsProto.Consumers.newBuilder().setEndedMillis(consumers.endedMillis());
    for (Consumers.Hold hold : consumers.holds()) {
      out.addHolds(
          FieldsProto.Consumers.Hold.newBuilder()
              .setName(hold.name())
              .setSerial(hold.serial())
              .setEra(hold.era())
              .setAsOfMillis(hold.asOfMillis())
              .setKeepMillis(hold.keepMillis()));
    }
    return out.build();
  }

  private static Consumers read(FieldsProto.Consumers consumers) {
    return new Consumers(
        consumers.getHoldsList().stream().map(Protos::read).toList(), consumers.getEndedMillis());
  }

  private static Consumers.Hold read(FieldsProto.Consumers.Hold hold) {
    return new Consumers.Hold(
        hold.getName(),
        hold.getSerial(),
        hold.getEra(),
        hold.getAsOfMillis(),
        hold.getKeepMillis());
  }

  public static FieldsProto.Escrow write(Escrow escrow) {
    return FieldsProto.Escrow.newBuilder()
        .setWitness(escrow.witness())
        .setLife(escrow.life())
        .setPulled(escrow.pulled())
        .setWaived(escrow.waived())
        .build();
  }

  public static Escrow read(FieldsProto.Escrow escrow) {
    return new Escrow(
        escrow.getWitness(), escrow.getLife(), escrow.getPulled(), escrow.getWaived());
  }

  public static List<FieldsProto.Incarnation> write(Incarnations incarnations) {
    List<FieldsProto.Incarnation> bids = new ArrayList<>();
    incarnations
        .byNode()
        .forEach(
            (node, bid) ->
                bids.add(
                    FieldsProto.Incarnation.newBuilder()
                        .setNode(node)
                        .setDisk(bid.disk())
                        .setNumber(bid.number())
                        .setLife(bid.life())
                        .setFenceCount(bid.fences().count())
                        .setLastFenceBy(bid.fences().lastBy())
                        .build()));
    return bids;
  }

  public static Incarnations readIncarnations(List<FieldsProto.Incarnation> bids) {
    SortedMap<Integer, Incarnation> byNode = new TreeMap<>();
    for (FieldsProto.Incarnation bid : bids) {
      FenceCount fences = new FenceCount(bid.getFenceCount(), bid.getLastFenceBy());
      byNode.put(
          bid.getNode(), new Incarnation(bid.getDisk(), bid.getNumber(), bid.getLife(), fences));
    }
    return new Incarnations(byNode);
  }

  public static FieldsProto.Stranded write(Stranded stranded) {
    var out = FieldsProto.Stranded.newBuilder().setRest(write(stranded.rest()));
    for (Stranded.Write each : stranded.writes()) {
      out.addWrites(
          FieldsProto.Stranded.Write.newBuilder()
              .setKey(ByteString.copyFrom(each.key()))
              .setVersion(write(each.version()))
              .setSoleWriter(each.soleWriter()));
    }
    byte[] restKeys = stranded.restKeys().encode();
    if (restKeys != null) {
      out.setRestKeys(ByteString.copyFrom(restKeys));
    }
    return out.build();
  }

  public static Stranded read(FieldsProto.Stranded stranded) {
    return new Stranded(
        stranded.getWritesList().stream()
            .map(
                each ->
                    new Stranded.Write(
                        each.getKey().toByteArray(), read(each.getVersion()), each.getSoleWriter()))
            .toList(),
        read(stranded.getRest()),
        KeyFilter.decode(stranded.hasRestKeys() ? stranded.getRestKeys().toByteArray() : null));
  }

  public static FieldsProto.Tenure write(Tenure tenure) {
    return FieldsProto.Tenure.newBuilder()
        .setPlacement(write(tenure.placement()))
        .setSince(tenure.since())
        .setPledged(tenure.pledged())
        .build();
  }

  public static Tenure read(FieldsProto.Tenure tenure) {
    return new Tenure(readPlacement(tenure.getPlacement()), tenure.getSince(), tenure.getPledged());
  }

  public static ByteString write(Placement placement) {
    ByteBuf out = Unpooled.wrappedBuffer(new byte[Placement.MAX_BYTES]).clear();
    placement.write(out);
    return ByteString.copyFrom(out.array(), 0, out.writerIndex());
  }

  public static Placement readPlacement(ByteString placement) {
    return Placement.read(Unpooled.wrappedBuffer(placement.toByteArray()));
  }
}
