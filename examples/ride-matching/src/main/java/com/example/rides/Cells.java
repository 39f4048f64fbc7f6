package com.example.rides;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.Geo.Place;
import java.util.ArrayList;
import java.util.List;

/** Divides the map into cells, so that no key holds more than a few thousand drivers. */
final class Cells {
  private static final double CELL_DEGREES = 0.1;
  private static final double METERS_PER_DEGREE = 111_000;

  private Cells() {}

  static byte[] of(Place place) {
    return key(index(place.longitude()), index(place.latitude()));
  }

  /** The cells that a circle reaches. It must not cross the 180th meridian. */
  static List<byte[]> around(Place center, double meters) {
    double height = meters / METERS_PER_DEGREE;
    double width = height / Math.cos(Math.toRadians(center.latitude()));
    List<byte[]> keys = new ArrayList<>();
    for (int x = index(center.longitude() - width); x <= index(center.longitude() + width); x++) {
      for (int y = index(center.latitude() - height); y <= index(center.latitude() + height); y++) {
        keys.add(key(x, y));
      }
    }
    return keys;
  }

  private static int index(double degrees) {
    return (int) Math.floor(degrees / CELL_DEGREES);
  }

  private static byte[] key(int x, int y) {
    return ("cell/" + x + "/" + y).getBytes(UTF_8);
  }
}
