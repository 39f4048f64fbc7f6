package io.steadytail.linux;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Linux's {@code sockaddr_in} and {@code sockaddr_in6}, as bytes. */
public final class RawAddress {
  public static final int BYTES = 28;

  private static final short INET = 2;
  private static final short INET6 = 10;
  private static final byte[] MAPPED = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, -1, -1};

  private RawAddress() {}

  /** A socket of either family can send to an IPv4 one. */
  public static byte[] of(InetSocketAddress address) {
    ByteBuffer raw = ByteBuffer.allocate(BYTES).putShort(2, (short) address.getPort());
    raw.order(ByteOrder.nativeOrder());
    return address.getAddress() instanceof Inet6Address six
        ? raw.putShort(0, INET6).put(8, six.getAddress()).putInt(24, six.getScopeId()).array()
        : raw.putShort(0, INET).put(4, address.getAddress().getAddress()).array();
  }

  public static boolean isOn(byte[] raw, InetAddress host) {
    byte[] wanted = host.getAddress();
    if (ByteBuffer.wrap(raw).order(ByteOrder.nativeOrder()).getShort(0) == INET) {
      return Arrays.equals(raw, 4, 8, wanted, 0, wanted.length);
    }
    int from = Arrays.equals(raw, 8, 20, MAPPED, 0, MAPPED.length) ? 20 : 8;
    return Arrays.equals(raw, from, 24, wanted, 0, wanted.length);
  }
}
