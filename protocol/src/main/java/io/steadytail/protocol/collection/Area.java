package io.steadytail.protocol.collection;

import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/** Where a search looks. */
sealed interface Area {
  /** Distances are counted from it. */
  Point center();

  boolean contains(Point point, double metersFromCenter);

  /** Nothing outside it is in the area. */
  Frame frame();

  /** In degrees. Longitudes run past 180 where the area crosses that meridian. */
  record Frame(double west, double south, double east, double north) {
    /** Covers rounding, here and in a point's score. */
    private static final double MARGIN = 1e-5;

    /** Of all that is within so many meters of the center, across and along the meridians. */
    static Frame around(Point center, double across, double along) {
      double height = Math.toDegrees(along / Point.EARTH_RADIUS_METERS);
      double farthest = Math.min(Math.abs(center.latitude()) + height, Point.MAX_LATITUDE);
      double halfAngle = Math.min(across / Point.EARTH_RADIUS_METERS, Math.PI) / 2;
      double sine = Math.sin(halfAngle) / Math.cos(Math.toRadians(farthest));
      double width = Math.toDegrees(2 * Math.asin(Math.min(1, sine)));
      return new Frame(
          center.longitude() - width,
          center.latitude() - height,
          center.longitude() + width,
          center.latitude() + height);
    }

    double heightMeters() {
      return Math.toRadians(north - south) * Point.EARTH_RADIUS_METERS;
    }

    /** The rows in a few squares of the grid that cover it. */
    BitSet candidates(Rows rows) {
      long last = (1L << Point.GRID_BITS) - 1;
      long left = Point.cellOf(west - MARGIN, Point.MAX_LONGITUDE);
      long right = Point.cellOf(east + MARGIN, Point.MAX_LONGITUDE);
      long bottom = Math.clamp(Point.cellOf(south - MARGIN, Point.MAX_LATITUDE), 0, last);
      long top = Math.clamp(Point.cellOf(north + MARGIN, Point.MAX_LATITUDE), 0, last);
      // At most five squares each way.
      int shift = Long.SIZE - Long.numberOfLeadingZeros(Math.max(right - left, top - bottom) / 4);
      var places = new BitSet();
      for (long column = left >> shift; column <= right >> shift; column++) {
        for (long row = bottom >> shift; row <= top >> shift; row++) {
          long least = Point.scoreOf((column << shift) & last, row << shift);
          places.set(rowsBelow(rows, least), rowsBelow(rows, least + (1L << (2 * shift))));
        }
      }
      // Points on the map's eastern or northern edge lie past the grid.
      places.set(rowsBelow(rows, 1L << (2 * Point.GRID_BITS)), rows.count());
      return places;
    }

    private static int rowsBelow(Rows rows, long score) {
      return rows.first(place -> rows.score(place) >= (double) score);
    }
  }

  record Circle(Point center, double radius) implements Area {
    @Override
    public boolean contains(Point point, double metersFromCenter) {
      return metersFromCenter <= radius;
    }

    @Override
    public Frame frame() {
      return Frame.around(center, radius, radius);
    }
  }

  /** Its width is measured at each point's own latitude. */
  record Box(Point center, double width, double height) implements Area {
    @Override
    public boolean contains(Point point, double metersFromCenter) {
      var corner = new Point(center.longitude(), point.latitude());
      return corner.metersTo(center) <= height / 2 && point.metersTo(corner) <= width / 2;
    }

    @Override
    public Frame frame() {
      return Frame.around(center, width / 2, height / 2);
    }
  }

  /** Its edges are straight in degrees. */
  record Polygon(List<Point> corners) implements Area {
    /** The mean of its corners, as directions from the Earth's center. */
    @Override
    public Point center() {
      double x = 0;
      double y = 0;
      double z = 0;
      for (Point corner : corners) {
        double latitude = Math.toRadians(corner.latitude());
        x += Math.cos(latitude) * Math.cos(Math.toRadians(corner.longitude()));
        y += Math.cos(latitude) * Math.sin(Math.toRadians(corner.longitude()));
        z += Math.sin(latitude);
      }
      return new Point(
          Math.toDegrees(Math.atan2(y, x)), Math.toDegrees(Math.atan2(z, Math.hypot(x, y))));
    }

    /** A ray from a point inside crosses an odd number of edges. */
    @Override
    public boolean contains(Point point, double metersFromCenter) {
      boolean inside = false;
      Point from = corners.getLast();
      for (Point to : corners) {
        if ((to.latitude() > point.latitude()) != (from.latitude() > point.latitude())) {
          double share = (point.latitude() - to.latitude()) / (from.latitude() - to.latitude());
          inside ^=
              point.longitude() < to.longitude() + share * (from.longitude() - to.longitude());
        }
        from = to;
      }
      return inside;
    }

    @Override
    public Frame frame() {
      DoubleSummaryStatistics across =
          corners.stream().mapToDouble(Point::longitude).summaryStatistics();
      DoubleSummaryStatistics along =
          corners.stream().mapToDouble(Point::latitude).summaryStatistics();
      return new Frame(across.getMin(), along.getMin(), across.getMax(), along.getMax());
    }
  }
}
