package io.steadytail.protocol.change;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a receipt keeps of a request's {@link Answers} (C6): short ones whole, and the SHA-256 of
 * long ones. Their coordinator is shown those before it confirms the request, so the digest need
 * only say which of the rounds that asked was chosen.
 */
public record KeptAnswers(boolean isDigest, byte[] bytes) {
  /** For a receipt of an older release. No answers match it. */
  public static final KeptAnswers LOST = new KeptAnswers(true, new byte[0]);

  /** For a request that asks only whether something is so. */
  public static final KeptAnswers NONE = new KeptAnswers(false, new byte[0]);

  /** Receipts are written again with every round. */
  private static final int MAX_BYTES = 255;

  public static KeptAnswers of(byte[] answers) {
    boolean isLong = answers.length > MAX_BYTES;
    return new KeptAnswers(isLong, isLong ? digestOf(answers) : answers);
  }

  /** Returns null if they are long, and none of those that were {@code shown}. */
  public @Nullable List<Answer> recall(List<byte[]> shown) {
    if (!isDigest) {
      return Answers.decode(bytes);
    }
    return shown.stream()
        .filter(answers -> Arrays.equals(digestOf(answers), bytes))
        .findFirst()
        .map(Answers::decode)
        .orElse(null);
  }

  public void write(ByteBuf out) {
    out.writeBoolean(isDigest).writeByte(bytes.length).writeBytes(bytes);
  }

  public byte[] encode() {
    byte[] encoded = new byte[2 + bytes.length];
    write(Unpooled.wrappedBuffer(encoded).clear());
    return encoded;
  }

  public static KeptAnswers decode(byte[] encoded) {
    return read(Unpooled.wrappedBuffer(encoded));
  }

  public static KeptAnswers read(ByteBuf in) {
    var kept = new KeptAnswers(in.readBoolean(), new byte[in.readUnsignedByte()]);
    in.readBytes(kept.bytes);
    return kept;
  }

  private static byte[] digestOf(byte[] answers) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(answers);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }
}
