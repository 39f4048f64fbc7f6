package io.steadytail.protocol.collection;

import java.util.Locale;

/**
 * A place on Redis's spherical Earth. Its score is its cell in a grid of 2^26 columns and rows,
 * with their bits interleaved, so each square of the grid is a range of scores.
 */
record Point(double longitude, double latitude) {
  static final int GRID_BITS = 26;
  static final double EARTH_RADIUS_METERS = 6372797.560856;
  static final double MAX_LONGITUDE = 180;
  static final double MAX_LATITUDE = 85.05112878;

  private static final String BASE_32 = "0123456789bcdefghjkmnpqrstuvwxyz";
  private static final long ROW_BITS = 0x5555_5555_5555_5555L;
  private static final double CELLS = 1 << GRID_BITS;

  static Point parse(Run run, int index) {
    double longitude = run.number(index, Run.NOT_A_FLOAT);
    double latitude = run.number(index + 1, Run.NOT_A_FLOAT);
    if (Math.abs(longitude) > MAX_LONGITUDE || Math.abs(latitude) > MAX_LATITUDE) {
      throw new Objection(
          String.format(
                  Locale.ROOT, "ERR invalid longitude,latitude pair %f,%f", longitude, latitude)
              .replace("Infinity", "inf"));
    }
    return new Point(longitude, latitude);
  }

  /** The middle of the score's cell. */
  static Point ofScore(double score) {
    long bits = (long) score;
    return new Point(
        middle(Long.compress(bits, ~ROW_BITS), MAX_LONGITUDE),
        middle(Long.compress(bits, ROW_BITS), MAX_LATITUDE));
  }

  static long scoreOf(long column, long row) {
    return Long.expand(column, ~ROW_BITS) | Long.expand(row, ROW_BITS);
  }

  /** The very edge, {@code most} itself, is one past the grid. */
  static long cellOf(double degrees, double most) {
    return (long) Math.floor((degrees + most) / (2 * most) * CELLS);
  }

  private static double middle(long cell, double most) {
    double low = -most + (double) cell / CELLS * (2 * most);
    double high = -most + (double) (cell + 1) / CELLS * (2 * most);
    return Math.clamp((low + high) / 2, -most, most);
  }

  double score() {
    return (double) scoreOf(cellOf(longitude, MAX_LONGITUDE), cellOf(latitude, MAX_LATITUDE));
  }

  /** The standard geohash, whose grid reaches the poles. Only ten of its letters are known. */
  String geohash() {
    long bits = scoreOf(cellOf(longitude, MAX_LONGITUDE), cellOf(latitude, 90));
    var letters = new StringBuilder();
    for (int shift = 2 * GRID_BITS - 5; shift >= 0; shift -= 5) {
      letters.append(BASE_32.charAt((int) (bits >>> shift) & 31));
    }
    return letters.append('0').toString();
  }

  /** By the haversine formula. */
  double metersTo(Point other) {
    double from = Math.toRadians(latitude);
    double to = Math.toRadians(other.latitude);
    double across = Math.sin((Math.toRadians(other.longitude) - Math.toRadians(longitude)) / 2);
    if (across == 0) {
      return EARTH_RADIUS_METERS * Math.abs(to - from);
    }
    double along = Math.sin((to - from) / 2);
    double haversine = along * along + Math.cos(from) * Math.cos(to) * across * across;
    return 2 * EARTH_RADIUS_METERS * Math.asin(Math.sqrt(Math.min(1, haversine)));
  }
}
