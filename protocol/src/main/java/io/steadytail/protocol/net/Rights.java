package io.steadytail.protocol.net;

/** What the other end of a link has proved that it may do. Each includes those before it. */
public enum Rights {
  READ,
  WRITE,
  ADMIN,
  NODE;

  public boolean include(Rights needed) {
    return compareTo(needed) >= 0;
  }
}
