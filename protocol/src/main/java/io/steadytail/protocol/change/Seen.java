package io.steadytail.protocol.change;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a request found when it was applied. Its answers all follow from that, so a reply and a
 * receipt (C6) are as small for a thousand commands as for one.
 *
 * @param asRead whether it is what the coordinator read itself, so that the value is left out
 */
public record Seen(Content content, long nowMillis, boolean asRead) {
  /** Receipts are written again with every round. */
  private static final int RECEIPT_VALUE_BYTES = 256;

  /**
   * {@code isMark} says that the content is that of the request's mark, unchanged and unexpired.
   */
  public static Seen of(List<Command> commands, Content content, long nowMillis, boolean isMark) {
    boolean carries = !isMark && Commands.readValue(commands);
    return new Seen(carries ? content : content.withValue(null), nowMillis, isMark);
  }

  /** Without a large value. A repeat that needs it is then uncertain, but is not applied again. */
  public Seen forReceipt() {
    return content.valueBytes() > RECEIPT_VALUE_BYTES ? withValue(null) : this;
  }

  public Seen withValue(byte @Nullable [] value) {
    return new Seen(content.withValue(value), nowMillis, asRead);
  }
}
