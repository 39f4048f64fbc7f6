package io.steadytail.cluster.wire;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import io.microraft.RaftEndpoint;
import io.microraft.model.impl.groupop.DefaultUpdateRaftGroupMembersOpOrBuilder;
import io.microraft.model.impl.log.DefaultLogEntryOrBuilder;
import io.microraft.model.impl.log.DefaultRaftGroupMembersViewOrBuilder;
import io.microraft.model.impl.log.DefaultSnapshotChunkOrBuilder;
import io.microraft.model.impl.message.DefaultAppendEntriesFailureResponseOrBuilder;
import io.microraft.model.impl.message.DefaultAppendEntriesRequestOrBuilder;
import io.microraft.model.impl.message.DefaultAppendEntriesSuccessResponseOrBuilder;
import io.microraft.model.impl.message.DefaultInstallSnapshotRequestOrBuilder;
import io.microraft.model.impl.message.DefaultInstallSnapshotResponseOrBuilder;
import io.microraft.model.impl.message.DefaultPreVoteRequestOrBuilder;
import io.microraft.model.impl.message.DefaultPreVoteResponseOrBuilder;
import io.microraft.model.impl.message.DefaultTriggerLeaderElectionRequestOrBuilder;
import io.microraft.model.impl.message.DefaultVoteRequestOrBuilder;
import io.microraft.model.impl.message.DefaultVoteResponseOrBuilder;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.RaftMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapCodec;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.MapHeader;
import io.steadytail.protocol.map.MemberTraits;
import io.steadytail.protocol.net.Protobuf;
import io.steadytail.protocol.proto.MapProto;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.deser.std.StdConvertingDeserializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.StdConvertingSerializer;
import tools.jackson.databind.util.StdConverter;

/**
 * JSON for control messages and files. Maps keep their compact binary form inside it.
 *
 * <p>A reader passes over fields that it doesn't know, and refuses a message that lacks one that it
 * does. So a field that is added after a release is {@code @JsonSetter(nulls = Nulls.SET)}.
 */
public final class Json {
  private static final JsonMapper MAPPER = mapper(MapCodec::readDelta);

  private Json() {}

  private static JsonMapper mapper(Function<ByteBuf, MapDelta> readDelta) {
    return JsonMapper.builder()
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
        .changeDefaultPropertyInclusion(old -> old.withValueInclusion(JsonInclude.Include.NON_NULL))
        .addModule(maps(readDelta))
        .addModule(raft())
        .build();
  }

  public static byte[] write(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static String pretty(Object value) {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
  }

  public static JsonNode tree(Object value) {
    return MAPPER.valueToTree(value);
  }

  /** Throws {@link IllegalArgumentException} if the bytes are not of that type. */
  public static <T> T read(byte[] json, Class<T> type) {
    return read(MAPPER, json, type);
  }

  /** As {@link #read}, for a control file whose maps are those of {@link OldMaps}. */
  static <T> T readOld(byte[] json, Class<T> type) {
    return read(mapper(OldMaps::readDelta), json, type);
  }

  private static <T> T read(JsonMapper mapper, byte[] json, Class<T> type) {
    try {
      T value = mapper.readValue(json, type);
      if (value == null) {
        throw new IllegalArgumentException("empty " + type.getSimpleName());
      }
      return value;
    } catch (JacksonException cause) {
      throw new IllegalArgumentException("malformed " + type.getSimpleName(), cause);
    }
  }

  private static SimpleModule maps(Function<ByteBuf, MapDelta> readDelta) {
    SimpleModule module = new SimpleModule("maps");
    Function<byte[], MapDelta> delta = bytes -> readDelta.apply(Unpooled.wrappedBuffer(bytes));
    addBinary(module, MapDelta.class, Json::bytesOf, delta);
    addBinary(
        module,
        ClusterMap.class,
        map -> bytesOf(MapDelta.between(null, map)),
        delta.andThen(Json::wholeMap));
    addBinary(
        module,
        MemberTraits.class,
        traits -> traits.fields().toByteArray(),
        bytes -> new MemberTraits(Protobuf.parse(bytes, MapProto.MemberTraits.parser())));
    addBinary(
        module,
        MapHeader.class,
        header -> header.fields().toByteArray(),
        bytes -> new MapHeader(Protobuf.parse(bytes, MapProto.MapHeader.parser())));
    return module;
  }

  private static byte[] bytesOf(MapDelta delta) {
    ByteBuf out = Unpooled.buffer();
    MapCodec.writeDelta(out, delta);
    return ByteBufUtil.getBytes(out);
  }

  private static ClusterMap wholeMap(MapDelta delta) {
    if (!delta.advances(null)) {
      throw new IllegalArgumentException("not a whole map");
    }
    return delta.applyTo(null);
  }

  private static <T> void addBinary(
      SimpleModule module, Class<T> type, Function<T, byte[]> to, Function<byte[], T> from) {
    var writer =
        new StdConverter<T, byte[]>() {
          @Override
          public byte[] convert(T value) {
            return to.apply(value);
          }
        };
    var reader =
        new StdConverter<byte[], T>() {
          @Override
          public T convert(byte[] bytes) {
            return from.apply(bytes);
          }
        };
    module.addSerializer(type, new StdConvertingSerializer(type, writer));
    module.addDeserializer(type, new StdConvertingDeserializer<>(reader));
  }

  /** MicroRaft leaves serialization to its user, but its models are plain beans. */
  private static SimpleModule raft() {
    return new SimpleModule("raft")
        .setMixInAnnotation(RaftMessage.class, Messages.class)
        .setMixInAnnotation(BaseLogEntry.class, Operations.class)
        .setMixInAnnotation(Seat.class, Seats.class)
        .addAbstractTypeMapping(RaftEndpoint.class, Seat.class)
        .addAbstractTypeMapping(LogEntry.class, DefaultLogEntryOrBuilder.class)
        .addAbstractTypeMapping(SnapshotChunk.class, DefaultSnapshotChunkOrBuilder.class)
        .addAbstractTypeMapping(
            RaftGroupMembersView.class, DefaultRaftGroupMembersViewOrBuilder.class);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes({
    @JsonSubTypes.Type(name = "append", value = DefaultAppendEntriesRequestOrBuilder.class),
    @JsonSubTypes.Type(
        name = "appended",
        value = DefaultAppendEntriesSuccessResponseOrBuilder.class),
    @JsonSubTypes.Type(
        name = "mismatch",
        value = DefaultAppendEntriesFailureResponseOrBuilder.class),
    @JsonSubTypes.Type(name = "snapshot", value = DefaultInstallSnapshotRequestOrBuilder.class),
    @JsonSubTypes.Type(name = "askSnapshot", value = DefaultInstallSnapshotResponseOrBuilder.class),
    @JsonSubTypes.Type(name = "askPreVote", value = DefaultPreVoteRequestOrBuilder.class),
    @JsonSubTypes.Type(name = "preVote", value = DefaultPreVoteResponseOrBuilder.class),
    @JsonSubTypes.Type(name = "askVote", value = DefaultVoteRequestOrBuilder.class),
    @JsonSubTypes.Type(name = "vote", value = DefaultVoteResponseOrBuilder.class),
    @JsonSubTypes.Type(
        name = "takeOver",
        value = DefaultTriggerLeaderElectionRequestOrBuilder.class)
  })
  interface Messages {}

  interface Operations {
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    @JsonSubTypes({
      @JsonSubTypes.Type(name = "map", value = Change.class),
      @JsonSubTypes.Type(name = "seats", value = DefaultUpdateRaftGroupMembersOpOrBuilder.class)
    })
    Object getOperation();
  }

  @JsonIgnoreProperties("id")
  interface Seats {}
}
