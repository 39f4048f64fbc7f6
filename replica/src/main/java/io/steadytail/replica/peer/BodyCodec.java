package io.steadytail.replica.peer;

import static io.steadytail.protocol.net.Protobuf.twin;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Digest;
import io.steadytail.engine.Entry;
import io.steadytail.engine.NextPart;
import io.steadytail.protocol.net.Wire;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.proto.ChainProto;
import io.steadytail.replica.proto.PeerProto;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of an exchange's body. Its fields are in {@code peer.proto}. Its bulk, which is keys,
 * entries and items, is written by hand after the message, so that values are copied only once.
 */
final class BodyCodec {
  private static final PeerProto.Plain PLAIN = PeerProto.Plain.getDefaultInstance();

  private BodyCodec() {}

  static PeerProto.Exchange.Builder withFields(PeerProto.Exchange.Builder head, Body body) {
    return switch (body) {
      case Body.Hello _ -> head.setHello(PLAIN);
      case Body.News _ -> head.setNews(PLAIN);
      case Body.Farewell _ -> head.setFarewell(PLAIN);
      case Body.Noted _ -> head.setNoted(PLAIN);
      case Body.ListVersions _ -> head.setListVersions(PLAIN);
      case Body.Versions found ->
          head.setVersions(PeerProto.Versions.newBuilder().setPurgedUpTo(found.purgedUpTo()));
      case Body.ListChanges list -> head.setListChanges(write(list));
      case Body.Listing listing -> head.setListing(write(listing));
      case Body.ListToShip list ->
          head.setListToShip(
              PeerProto.ListToShip.newBuilder()
                  .setLeg(list.leg())
                  .setAfter(Protos.write(list.after()))
                  .setUpTo(list.upTo())
                  .setLimit(list.limit()));
      case Body.Ticketed page ->
          head.setTicketed(
              PeerProto.Ticketed.newBuilder()
                  .setListing(write(page.listing()))
                  .setFirstTicket(page.firstTicket()));
      case Body.Ship ship -> head.setShip(PeerProto.Ship.newBuilder().setLeg(ship.leg()));
      case Body.Shipment sent ->
          head.setShipment(PeerProto.Shipment.newBuilder().setEnd(sent.isEnd()));
      case Body.Fetch fetch ->
          head.setFetch(
              PeerProto.Fetch.newBuilder()
                  .setWork(write(fetch.work()))
                  .setCachedOnly(fetch.cachedOnly()));
      case Body.Items items ->
          head.setItems(PeerProto.Fetched.newBuilder().setComplete(items.complete()));
      case Body.FetchPart fetch ->
          head.setFetchPart(
              PeerProto.FetchPart.newBuilder()
                  .setAsk(write(fetch.ask()))
                  .setWork(write(fetch.work())));
      case Body.FoundPart(NextPart.Part(_, NextPart.Ask next)) ->
          head.setFoundPart(
              next == null
                  ? PeerProto.FoundPart.newBuilder()
                  : PeerProto.FoundPart.newBuilder().setNext(write(next)));
      case Body.FetchIntent fetch -> head.setFetchIntent(ChainProtos.write(fetch.claim()));
      case Body.FoundIntent found -> head.setFoundIntent(ChainProtos.write(found.intent()));
      case Body.CloseClaims close ->
          head.setCloseClaims(
              ChainProto.OpenClaims.newBuilder().addAllClaims(ChainProtos.write(close.claims())));
      case Body.AskPositions ask ->
          head.setAskPositions(ChainProto.SlotNumbers.newBuilder().addAllSlots(ask.slots()));
      case Body.Positions held ->
          head.setPositions(
              ChainProto.SlotPositions.newBuilder().addAllPositions(held.positions()));
      case Body.Bundle bundle ->
          head.setBundle(
              ChainProto.Bundle.newBuilder().setSlot(bundle.slot()).setPosition(bundle.position()));
      case Body.FetchRecords fetch ->
          head.setFetchRecords(PeerProto.Fetch.newBuilder().setWork(write(fetch.work())));
      case Body.Copies copies ->
          head.setCopies(PeerProto.Fetched.newBuilder().setComplete(copies.complete()));
      case Body.Prepare prepare ->
          head.setPrepare(
              PeerProto.Prepare.newBuilder()
                  .setFenceRank(prepare.ballot().fenceRank())
                  .setEpoch(prepare.ballot().epoch())
                  .setNumber(prepare.ballot().number())
                  .setForUnread(prepare.forUnread()));
      case Body.Accept accept ->
          head.setAccept(
              PeerProto.Accept.newBuilder().setEra(accept.era()).setSettled(accept.settled()));
      case Body.Commit commit ->
          head.setCommit(
              PeerProto.Commit.newBuilder().setEra(commit.era()).setFence(commit.fence()));
      case Body.Promise promise ->
          head.setPromise(
              PeerProto.Promise.newBuilder()
                  .setStamp(write(promise.stamp()))
                  .setEras(Protos.write(promise.eras()))
                  .setMillis(promise.time().millis())
                  .setTimeSettled(promise.time().settled())
                  .setBare(promise.bare())
                  .setIsClear(promise.clear()));
      case Body.Voted voted ->
          head.setVoted(PeerProto.Voted.newBuilder().setStamp(write(voted.stamp())));
      case Body.Outbid outbid ->
          head.setOutbid(PeerProto.Outbid.newBuilder().setNumber(outbid.number()));
    };
  }

  private static PeerProto.PartAsk.Builder write(NextPart.Ask ask) {
    return PeerProto.PartAsk.newBuilder()
        .setKey(ByteString.copyFrom(ask.key()))
        .setSince(Protos.write(ask.since()))
        .setAfter(Protos.write(ask.after()))
        .setBank(ask.bank())
        .setFirstStep(ask.firstStep());
  }

  private static NextPart.Ask read(PeerProto.PartAsk ask) {
    return new NextPart.Ask(
        ask.getKey().toByteArray(),
        Protos.read(ask.getSince()),
        Protos.read(ask.getAfter()),
        ask.getBank(),
        ask.getFirstStep());
  }

  static void writeBulk(ByteBuf out, Body body) {
    switch (body) {
      case Body.ListVersions list -> Wire.writeList(out, list.keys(), Wire::writeKey);
      case Body.Versions found -> Wire.writeList(out, found.entries(), BodyCodec::writeEntry);
      case Body.Listing listing -> {
        Wire.writeList(out, listing.entries(), BodyCodec::writeEntry);
        Wire.writeList(out, listing.records(), BodyCodec::writeEntry);
      }
      case Body.Ticketed page -> writeBulk(out, page.listing());
      case Body.Shipment sent -> writeShipment(out, sent);
      case Body.Fetch fetch -> Wire.writeList(out, fetch.keys(), Wire::writeKey);
      case Body.Items items -> Wire.writeList(out, items.items(), Wire::writeItem);
      case Body.Bundle bundle -> Wire.writeList(out, bundle.items(), Wire::writeItem);
      case Body.FoundPart found -> Wire.writeItem(out, found.part().item());
      case Body.FetchRecords fetch -> Wire.writeList(out, fetch.keys(), Wire::writeKey);
      case Body.Copies copies -> Wire.writeList(out, copies.copies(), BodyCodec::writeCopy);
      case Body.Prepare prepare -> {
        Wire.writeKey(out, prepare.key());
        Wire.writeVersion(out, prepare.version());
        Wire.writeVersion(out, prepare.rank());
      }
      case Body.Accept accept -> Wire.writeItem(out, accept.record());
      case Body.Commit commit -> writeCopy(out, commit.copy());
      case Body.Promise promise -> writeCopy(out, promise.copy());
      default -> {}
    }
  }

  static Body read(PeerProto.Exchange head, ByteBuf bulk) {
    return switch (head.getBodyCase()) {
      case HELLO -> new Body.Hello();
      case NEWS -> new Body.News();
      case FAREWELL -> new Body.Farewell();
      case NOTED -> new Body.Noted();
      case LIST_VERSIONS -> new Body.ListVersions(Wire.readList(bulk, Wire::readKey));
      case VERSIONS ->
          new Body.Versions(
              Wire.readList(bulk, BodyCodec::readEntry), head.getVersions().getPurgedUpTo());
      case LIST_CHANGES -> read(head.getListChanges());
      case LISTING -> read(head.getListing(), bulk);
      case LIST_TO_SHIP -> {
        PeerProto.ListToShip list = head.getListToShip();
        yield new Body.ListToShip(
            list.getLeg(), Protos.read(list.getAfter()), list.getUpTo(), list.getLimit());
      }
      case TICKETED ->
          new Body.Ticketed(
              read(head.getTicketed().getListing(), bulk), head.getTicketed().getFirstTicket());
      case SHIP -> new Body.Ship(head.getShip().getLeg());
      case SHIPMENT -> readShipment(bulk, head.getShipment().getEnd());
      case FETCH ->
          new Body.Fetch(
              Wire.readList(bulk, Wire::readKey),
              read(head.getFetch().getWork()),
              head.getFetch().getCachedOnly());
      case ITEMS ->
          new Body.Items(Wire.readList(bulk, Wire::readItem), head.getItems().getComplete());
      case FETCH_PART ->
          new Body.FetchPart(
              read(head.getFetchPart().getAsk()), read(head.getFetchPart().getWork()));
      case FOUND_PART ->
          new Body.FoundPart(
              new NextPart.Part(
                  Wire.readItem(bulk),
                  head.getFoundPart().hasNext() ? read(head.getFoundPart().getNext()) : null));
      case FETCH_INTENT -> new Body.FetchIntent(ChainProtos.read(head.getFetchIntent()));
      case FOUND_INTENT -> new Body.FoundIntent(ChainProtos.readIntent(head.getFoundIntent()));
      case CLOSE_CLAIMS ->
          new Body.CloseClaims(ChainProtos.read(head.getCloseClaims().getClaimsList()));
      case ASK_POSITIONS ->
          new Body.AskPositions(
              head.getAskPositions().getSlotsList().stream().map(ChainCodec::checkSlot).toList());
      case POSITIONS -> new Body.Positions(head.getPositions().getPositionsList());
      case BUNDLE ->
          new Body.Bundle(
              ChainCodec.checkSlot(head.getBundle().getSlot()),
              head.getBundle().getPosition(),
              Wire.readList(bulk, Wire::readItem));
      case FETCH_RECORDS ->
          new Body.FetchRecords(
              Wire.readList(bulk, Wire::readKey), read(head.getFetchRecords().getWork()));
      case COPIES ->
          new Body.Copies(Wire.readList(bulk, BodyCodec::readCopy), head.getCopies().getComplete());
      case PREPARE -> {
        PeerProto.Prepare prepare = head.getPrepare();
        yield new Body.Prepare(
            Wire.readKey(bulk),
            new Ballot(prepare.getFenceRank(), prepare.getEpoch(), prepare.getNumber()),
            Wire.readVersion(bulk),
            Wire.readVersion(bulk),
            prepare.getForUnread());
      }
      case ACCEPT ->
          new Body.Accept(
              Wire.readItem(bulk), head.getAccept().getEra(), head.getAccept().getSettled());
      case COMMIT ->
          new Body.Commit(readCopy(bulk), head.getCommit().getEra(), head.getCommit().getFence());
      case PROMISE -> {
        PeerProto.Promise promise = head.getPromise();
        yield new Body.Promise(
            read(promise.getStamp()),
            Protos.read(promise.getEras()),
            readCopy(bulk),
            new Time(promise.getMillis(), promise.getTimeSettled()),
            promise.getBare(),
            promise.getIsClear());
      }
      case VOTED -> new Body.Voted(read(head.getVoted().getStamp()));
      case OUTBID -> new Body.Outbid(head.getOutbid().getNumber());
      case BODY_NOT_SET -> throw new IllegalArgumentException("an exchange of an unknown kind");
    };
  }

  private static PeerProto.Listing write(Body.Listing listing) {
    var out =
        PeerProto.Listing.newBuilder()
            .setStranded(Protos.write(listing.stranded()))
            .setNext(Protos.write(listing.next()))
            .setLast(listing.last());
    if (!listing.slots().equals(SlotListing.NONE)) {
      out.setSlots(ChainProtos.write(listing.slots()));
    }
    return out.build();
  }

  private static void writeShipment(ByteBuf out, Body.Shipment sent) {
    int bytes = Integer.BYTES;
    for (byte[] value : sent.values()) {
      bytes += Integer.BYTES + value.length + Long.BYTES;
    }
    out.ensureWritable(bytes); // Growing on the way would copy the values again.
    Wire.writeList(out, sent.values(), Wire::writeValue);
    for (long ticket : sent.tickets()) {
      out.writeLong(ticket);
    }
  }

  private static Body.Shipment readShipment(ByteBuf bulk, boolean isEnd) {
    List<byte[]> values = Wire.readList(bulk, BodyCodec::readShipped);
    long[] tickets = new long[values.size()];
    for (int i = 0; i < tickets.length; i++) {
      tickets[i] = bulk.readLong();
    }
    return new Body.Shipment(tickets, values, isEnd);
  }

  private static byte[] readShipped(ByteBuf in) {
    byte[] value = Wire.readValue(in);
    if (value == null) {
      throw new IllegalArgumentException("a shipment lacks a value");
    }
    return value;
  }

  private static Body.Listing read(PeerProto.Listing listing, ByteBuf bulk) {
    return new Body.Listing(
        Wire.readList(bulk, BodyCodec::readEntry),
        Wire.readList(bulk, BodyCodec::readEntry),
        Protos.read(listing.getStranded()),
        ChainProtos.read(listing.getSlots()),
        Protos.read(listing.getNext()),
        listing.getLast());
  }

  private static PeerProto.ListChanges write(Body.ListChanges list) {
    var out =
        PeerProto.ListChanges.newBuilder()
            .setAfter(Protos.write(list.after()))
            .setWork(write(list.work()))
            .setPurpose(twin(list.purpose(), PeerProto.ListChanges.Purpose::valueOf));
    Digest held = list.held();
    if (held != null) {
      var digest = PeerProto.Digest.newBuilder().setSalt(held.salt());
      for (long sum : held.sums()) {
        digest.addSums(sum);
      }
      if (held.range() instanceof Digest.Range(long from, long to)) {
        digest.setFromPlace(from).setToPlace(to);
      }
      out.setHeld(digest);
    }
    return out.build();
  }

  private static Body.ListChanges read(PeerProto.ListChanges list) {
    return new Body.ListChanges(
        Protos.read(list.getAfter()),
        read(list.getWork()),
        twin(list.getPurpose(), Body.Purpose::valueOf),
        list.hasHeld() ? read(list.getHeld()) : null);
  }

  private static Digest read(PeerProto.Digest digest) {
    long[] sums = new long[digest.getSumsCount()];
    Arrays.setAll(sums, digest::getSums);
    return new Digest(
        digest.getSalt(),
        sums,
        digest.getToPlace() == 0
            ? null
            : new Digest.Range(digest.getFromPlace(), digest.getToPlace()));
  }

  private static PeerProto.Work write(Work work) {
    return twin(work, PeerProto.Work::valueOf);
  }

  private static Work read(PeerProto.Work work) {
    return twin(work, Work::valueOf);
  }

  private static PeerProto.Stamp write(Stamp stamp) {
    return PeerProto.Stamp.newBuilder()
        .setEpoch(stamp.epoch())
        .setFence(stamp.fence())
        .setEra(stamp.era())
        .setLoss(stamp.loss())
        .build();
  }

  private static Stamp read(PeerProto.Stamp stamp) {
    return new Stamp(stamp.getEpoch(), stamp.getFence(), stamp.getEra(), stamp.getLoss());
  }

  private static void writeEntry(ByteBuf out, Entry entry) {
    Wire.writeKey(out, entry.key());
    Wire.writeVersion(out, entry.version());
    out.writeLong(entry.expiresAtMillis()).writeInt(entry.type().pack(entry.valueBytes()));
  }

  private static Entry readEntry(ByteBuf in) {
    byte[] key = Wire.readKey(in);
    Version version = Wire.readVersion(in);
    long expiresAtMillis = in.readLong();
    int packed = in.readInt();
    return new Entry(
        key, version, expiresAtMillis, ValueType.lengthOf(packed), ValueType.of(packed));
  }

  private static void writeCopy(ByteBuf out, KeyCopy copy) {
    writeIfAny(out, copy.item());
    writeIfAny(out, copy.record());
  }

  private static KeyCopy readCopy(ByteBuf in) {
    return new KeyCopy(readIfAny(in), readIfAny(in));
  }

  private static void writeIfAny(ByteBuf out, @Nullable Item item) {
    out.writeBoolean(item != null);
    if (item != null) {
      Wire.writeItem(out, item);
    }
  }

  private static @Nullable Item readIfAny(ByteBuf in) {
    return in.readBoolean() ? Wire.readItem(in) : null;
  }
}
