package io.steadytail.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Room for the datagrams of one {@code recvmmsg} or {@code sendmmsg}, on 64-bit Linux.
 *
 * <p>Netty's datagram channel makes the same calls, but allocates a buffer, a packet, two addresses
 * and a promise for each datagram.
 */
public final class PacketVector {
  public static final int PACKETS = 64;

  /** Fits a jumbo frame. */
  public static final int PACKET_BYTES = 8896;

  // struct mmsghdr, and struct iovec.
  private static final long HEADER_BYTES = 64;
  private static final long NAME_LENGTH = 8;
  private static final long IOV = 16;
  private static final long IOV_COUNT = 24;
  private static final long RECEIVED_LENGTH = 56;
  private static final long IOVEC_BYTES = 16;
  private static final long IOVEC_LENGTH = 8;
  private static final int DONT_WAIT = 0x40;

  private static final MethodHandle RECEIVE =
      Libc.function(
          "recvmmsg",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle SEND =
      Libc.function(
          "sendmmsg", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT));

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment headers = arena.allocate(PACKETS * HEADER_BYTES, 64);
  private final MemorySegment iovecs = arena.allocate(PACKETS * IOVEC_BYTES, 64);
  private final MemorySegment names = arena.allocate((long) PACKETS * RawAddress.BYTES, 64);
  private final MemorySegment bodies = arena.allocate((long) PACKETS * PACKET_BYTES, 64);

  // With a server's compiler flags, each copy between a segment and an array calls into the JVM.
  private final ByteBuffer nameBytes = names.asByteBuffer();
  private final ByteBuffer bodyBytes = bodies.asByteBuffer();

  /** Datagrams to send lie end to end, so that they take few pages. */
  private int putBytes;

  public PacketVector() {
    for (long i = 0; i < PACKETS; i++) {
      headers.set(JAVA_LONG, i * HEADER_BYTES, names.address() + i * RawAddress.BYTES);
      headers.set(JAVA_INT, i * HEADER_BYTES + NAME_LENGTH, RawAddress.BYTES);
      headers.set(JAVA_LONG, i * HEADER_BYTES + IOV, iovecs.address() + i * IOVEC_BYTES);
      headers.set(JAVA_LONG, i * HEADER_BYTES + IOV_COUNT, 1);
      iovecs.set(JAVA_LONG, i * IOVEC_BYTES, bodies.address() + i * PACKET_BYTES);
      iovecs.set(JAVA_LONG, i * IOVEC_BYTES + IOVEC_LENGTH, PACKET_BYTES);
    }
  }

  /** Returns how many datagrams have come. */
  public int receive(int socket) {
    try {
      return Math.max(
          0, (int) RECEIVE.invokeExact(socket, headers.address(), PACKETS, DONT_WAIT, 0L));
    } catch (Throwable cause) {
      throw new AssertionError("a downcall throws nothing", cause);
    }
  }

  /** Copies out a datagram that has come and its sender's address, and returns its length. */
  public int take(int index, byte[] packet, byte[] sender) {
    int length = headers.get(JAVA_INT, index * HEADER_BYTES + RECEIVED_LENGTH);
    bodyBytes.get(index * PACKET_BYTES, packet, 0, length);
    nameBytes.get(index * RawAddress.BYTES, sender);
    headers.set(JAVA_INT, index * HEADER_BYTES + NAME_LENGTH, RawAddress.BYTES);
    return length;
  }

  /** Indexes rise from zero. A vector that is used for this can't receive. */
  public void put(int index, byte[] packet, int length, byte[] receiver) {
    int start = index == 0 ? 0 : putBytes;
    putBytes = start + length;
    bodyBytes.put(start, packet, 0, length);
    nameBytes.put(index * RawAddress.BYTES, receiver);
    iovecs.set(JAVA_LONG, index * IOVEC_BYTES, bodies.address() + start);
    iovecs.set(JAVA_LONG, index * IOVEC_BYTES + IOVEC_LENGTH, length);
  }

  /** Sends what was put. One that the kernel won't take is lost, as on the wire. */
  public void send(int socket, int count) {
    try {
      for (int next = 0; next < count; ) {
        long at = headers.address() + next * HEADER_BYTES;
        next += Math.max(1, (int) SEND.invokeExact(socket, at, count - next, DONT_WAIT));
      }
    } catch (Throwable cause) {
      throw new AssertionError("a downcall throws nothing", cause);
    }
  }
}
