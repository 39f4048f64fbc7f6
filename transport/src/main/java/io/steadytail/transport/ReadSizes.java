package io.steadytail.transport;

import io.netty.channel.Channel;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.internal.AdaptiveCalculator;
import java.util.function.BooleanSupplier;

/**
 * How much one connection reads at a time. Netty reads each socket that is ready at least once in a
 * turn, so only a small buffer can bound what thousands of them bring.
 */
public final class ReadSizes extends DefaultMaxMessagesRecvByteBufAllocator {
  public static final int LEAST_BYTES = 4 << 10;
  public static final int MOST_BYTES = 64 << 10;

  /** A few, so that one bulk sender can't hold up the others. */
  private static final int READS_A_TURN = 4;

  private BooleanSupplier least = () -> false;

  ReadSizes() {
    super(READS_A_TURN);
  }

  /** Call it on the channel's loop, where the condition is asked before each read. */
  public static void keepLeastWhile(Channel channel, BooleanSupplier condition) {
    channel.config().<ReadSizes>getRecvByteBufAllocator().least = condition;
  }

  @Override
  public ExtendedHandle newHandle() {
    var sizes = new AdaptiveCalculator(LEAST_BYTES, LEAST_BYTES, MOST_BYTES);
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return least.getAsBoolean() ? LEAST_BYTES : sizes.nextSize();
      }

      @Override
      public void lastBytesRead(int bytes) {
        if (bytes == attemptedBytesRead()) {
          sizes.record(bytes);
        }
        super.lastBytesRead(bytes);
      }

      @Override
      public void readComplete() {
        sizes.record(totalBytesRead());
      }
    };
  }
}
