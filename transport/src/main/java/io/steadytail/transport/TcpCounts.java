package io.steadytail.transport;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The fields of {@code struct tcp_info} that lie past the end of Netty's own view of it. */
record TcpCounts(long ackedBytes, int segmentsIn, int leastTripMicros) {
  private static final int BYTES_ACKED_AT = 120;
  private static final int SEGMENTS_IN_AT = 140;
  private static final int MIN_RTT_AT = 148;
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("whole TCP_INFO", 6, 11, MIN_RTT_AT + Integer.BYTES);

  static TcpCounts of(EpollSocketChannel socket) {
    ByteBuffer info = socket.config().getOption(TCP_INFO).clear().order(ByteOrder.nativeOrder());
    return new TcpCounts(
        info.getLong(BYTES_ACKED_AT),
        info.getInt(SEGMENTS_IN_AT),
        Math.max(0, info.getInt(MIN_RTT_AT))); // With no sample it is -1.
  }
}
