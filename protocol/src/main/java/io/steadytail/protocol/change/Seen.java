package io.steadytail.protocol.change;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a request found when it was applied. Its answers all follow from that, so a reply and a
 * receipt (C6) are as small for a thousand commands as for one.
 *
 * @param asRead whether it is what the coordinator read itself, so that the value is left out
 * @param digest the SHA-256 of a value that was too large for a receipt
 */
public record Seen(Content content, long nowMillis, boolean asRead, byte @Nullable [] digest) {
  /** Receipts are written again with every round. */
  private static final int RECEIPT_VALUE_BYTES = 256;

  /**
   * {@code isMark} says that the content is that of the request's mark, unchanged and unexpired.
   */
  public static Seen of(List<Command> commands, Content content, long nowMillis, boolean isMark) {
    boolean carries = !isMark && Commands.readValue(commands);
    return new Seen(carries ? content : content.withValue(null), nowMillis, isMark, null);
  }

  /** With a digest in place of a large value. */
  public Seen forReceipt() {
    byte[] value = content.value();
    return value == null || value.length <= RECEIPT_VALUE_BYTES
        ? this
        : new Seen(content.withValue(null), nowMillis, asRead, digestOf(value));
  }

  /** The value, if these commands' answers need more of it than {@link #forReceipt} keeps. */
  public byte @Nullable [] neededBesideReceipt(List<Command> commands) {
    byte[] value = content.value();
    boolean isLarge = value != null && value.length > RECEIPT_VALUE_BYTES;
    return isLarge && !commands.stream().allMatch(Seen::atMostCompares) ? value : null;
  }

  public Seen withValue(byte[] value) {
    return new Seen(content.withValue(value), nowMillis, asRead, digest);
  }

  /**
   * The content on which the commands give the answers that they gave the proposer.
   *
   * @param read the value that the coordinator read before it sent them
   * @param shown the values that proposers showed it when they asked for a confirmation
   * @return null if they need a value that only the receipt's digest is left of
   */
  public @Nullable Content recall(
      List<Command> commands, byte @Nullable [] read, List<byte[]> shown) {
    if (asRead || digest == null) {
      return asRead ? content.withValue(read) : content;
    }
    List<byte @Nullable []> known = new ArrayList<>(shown);
    known.add(read);
    commands.forEach(command -> known.add(command.expected()));
    for (byte[] value : known) {
      if (value != null
          && value.length == content.valueBytes()
          && Arrays.equals(digestOf(value), digest)) {
        return content.withValue(value);
      }
    }
    // It is none of the expected values, and that is all that a comparison needs to know.
    return commands.stream().allMatch(Seen::atMostCompares) ? content : null;
  }

  private static boolean atMostCompares(Command command) {
    return switch (command) {
      case Command.Put put -> !put.returnsOld();
      case Command.Delete delete -> !delete.returnsOld();
      case Command.Append append -> false;
      default -> !command.readsValue();
    };
  }

  private static byte[] digestOf(byte[] value) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(value);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }
}
