package io.steadytail.replica.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.protocol.net.Wire;
import io.steadytail.replica.peer.SlotListing.Head;
import io.steadytail.replica.peer.SlotListing.OpenClaim;
import io.steadytail.replica.proto.ChainProto;
import java.util.List;
import java.util.function.Consumer;

/** Converts between the messages of {@code chain.proto} and their records. */
public final class ChainProtos {
  private ChainProtos() {}

  static ByteString write(Intent intent) {
    return bytesOf(out -> ChainCodec.writeIntent(out, intent));
  }

  static Intent readIntent(ByteString intent) {
    return ChainCodec.readIntent(bufferOf(intent));
  }

  public static ChainProto.SlotMark write(SlotMark mark) {
    var out =
        ChainProto.SlotMark.newBuilder()
            .setPosition(mark.position())
            .setIsSwitched(mark.isSwitched());
    Unshared unshared = mark.unshared();
    if (unshared != null) {
      out.setUnsharedPosition(unshared.position())
          .setUnsharedAfterSequence(unshared.afterSequence());
    }
    return out.build();
  }

  public static SlotMark read(ChainProto.SlotMark mark) {
    return new SlotMark(
        mark.getPosition(),
        mark.getIsSwitched(),
        mark.getUnsharedPosition() == 0
            ? null
            : new Unshared(mark.getUnsharedPosition(), mark.getUnsharedAfterSequence()));
  }

  static ChainProto.SlotListing write(SlotListing listing) {
    var out = ChainProto.SlotListing.newBuilder().addAllClaims(write(listing.claims()));
    listing.heads().forEach(head -> out.addHeads(write(head)));
    return out.build();
  }

  static SlotListing read(ChainProto.SlotListing listing) {
    return new SlotListing(
        listing.getHeadsList().stream().map(ChainProtos::read).toList(),
        read(listing.getClaimsList()));
  }

  static List<ChainProto.OpenClaim> write(List<OpenClaim> claims) {
    return claims.stream().map(ChainProtos::write).toList();
  }

  static List<OpenClaim> read(List<ChainProto.OpenClaim> claims) {
    return claims.stream().map(ChainProtos::read).toList();
  }

  static ChainProto.OpenClaim write(OpenClaim claim) {
    return ChainProto.OpenClaim.newBuilder()
        .setSlot(claim.slot())
        .setPosition(claim.position())
        .setEra(claim.era())
        .setHasIntent(claim.hasIntent())
        .setJoint(claim.joint())
        .build();
  }

  static OpenClaim read(ChainProto.OpenClaim claim) {
    return new OpenClaim(
        ChainCodec.checkSlot(claim.getSlot()),
        claim.getPosition(),
        claim.getEra(),
        claim.getHasIntent(),
        claim.getJoint());
  }

  private static ChainProto.SlotListing.Head write(Head head) {
    var out =
        ChainProto.SlotListing.Head.newBuilder()
            .setSlot(head.slot())
            .setMark(write(head.mark()))
            .setReceiptsFrom(head.receiptsFrom());
    if (!head.receipts().isEmpty()) {
      out.setReceipts(bytesOf(to -> Wire.writeList(to, head.receipts(), ChainCodec::writeKept)));
    }
    return out.build();
  }

  private static Head read(ChainProto.SlotListing.Head head) {
    return new Head(
        ChainCodec.checkSlot(head.getSlot()),
        read(head.getMark()),
        head.getReceiptsFrom(),
        head.getReceipts().isEmpty()
            ? List.of()
            : Wire.readList(bufferOf(head.getReceipts()), ChainCodec::readKept));
  }

  private static ByteString bytesOf(Consumer<ByteBuf> writer) {
    ByteBuf out = Unpooled.buffer();
    writer.accept(out);
    return UnsafeByteOperations.unsafeWrap(out.nioBuffer());
  }

  private static ByteBuf bufferOf(ByteString bytes) {
    return Unpooled.wrappedBuffer(bytes.asReadOnlyByteBuffer());
  }
}
