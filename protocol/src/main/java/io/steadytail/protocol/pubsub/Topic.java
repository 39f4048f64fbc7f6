package io.steadytail.protocol.pubsub;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.steadytail.core.Limits;
import io.steadytail.protocol.net.Protobuf;
import io.steadytail.protocol.proto.PubSubProto.Name;
import java.util.Arrays;

/** What one can subscribe to. It is comparable, so that names with one hash slow no table. */
public final class Topic implements Comparable<Topic> {
  public static final int MAX_NAME_BYTES = Limits.MAX_KEY_BYTES;

  /** As in Redis, sharded channels have names of their own, which no pattern matches. */
  public enum Kind {
    CHANNEL,
    SHARD_CHANNEL,
    PATTERN
  }

  private final Kind kind;
  private final byte[] name;
  private final int hash;

  /** Nobody may change the name afterwards. */
  public Topic(Kind kind, byte[] name) {
    if (name.length > MAX_NAME_BYTES) {
      throw new IllegalArgumentException(
          "a channel or pattern of " + name.length + " bytes is over the limit of 1 KiB");
    }
    this.kind = kind;
    this.name = name;
    hash = 31 * Arrays.hashCode(name) + kind.name().hashCode();
  }

  /** Throws {@link IllegalArgumentException} if it is too long, or of no known kind. */
  public static Topic of(Name wire) {
    return new Topic(Protobuf.twin(wire.getKind(), Kind::valueOf), wire.getText().toByteArray());
  }

  public Name toWire() {
    ByteString text = UnsafeByteOperations.unsafeWrap(name);
    return Name.newBuilder().setKind(Protobuf.twin(kind, Name.Kind::valueOf)).setText(text).build();
  }

  public Kind kind() {
    return kind;
  }

  public byte[] name() {
    return name;
  }

  /** About the memory that a subscription to it takes. A compiled pattern takes far more. */
  public int heldBytes() {
    return kind == Kind.PATTERN ? 4096 + 128 * name.length : 256 + name.length;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Topic it && kind == it.kind && Arrays.equals(name, it.name);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public int compareTo(Topic other) {
    return kind == other.kind ? Arrays.compare(name, other.name) : kind.compareTo(other.kind);
  }
}
