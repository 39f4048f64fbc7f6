package io.steadytail.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The socket option that deals a port's datagrams among the sockets that share it. */
public final class ReusePort {
  public static final int SOL_SOCKET = 1;
  public static final int SO_ATTACH_REUSEPORT_CBPF = 51;

  /** Two instructions of classic BPF: load the datagram's first 16 bits, and return them. */
  private static final long[] CHOOSE_BY_LANE = {0x28, 0x16};

  private static final MemorySegment PROGRAM =
      Arena.global()
          .allocate((long) CHOOSE_BY_LANE.length * Long.BYTES, JAVA_LONG.byteAlignment())
          .copyFrom(MemorySegment.ofArray(CHOOSE_BY_LANE));

  private ReusePort() {}

  /** The option's value, a {@code struct sock_fprog}. */
  public static ByteBuffer chooseByLane() {
    return ByteBuffer.allocate(2 * Long.BYTES)
        .order(ByteOrder.nativeOrder())
        .putShort(0, (short) CHOOSE_BY_LANE.length)
        .putLong(Long.BYTES, PROGRAM.address());
  }
}
