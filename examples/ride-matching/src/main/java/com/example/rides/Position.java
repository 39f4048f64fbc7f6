package com.example.rides;

import java.nio.ByteBuffer;

/** A place in the city, in metres east and north of its centre. */
public record Position(int east, int north) {
  static Position decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    return new Position(in.getInt(), in.getInt());
  }

  byte[] encode() {
    return ByteBuffer.allocate(2 * Integer.BYTES).putInt(east).putInt(north).array();
  }

  double metresTo(Position other) {
    return Math.hypot((double) east - other.east, (double) north - other.north);
  }
}
