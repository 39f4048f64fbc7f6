package io.steadytail.protocol.collection;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** {@code GEOSEARCH}, and the older {@code GEORADIUS} commands that it replaces. */
final class GeoSearch {
  /** Each is tested against each member nearby, on a loop. */
  private static final int MAX_CORNERS = 256;

  /** So many cost about as much as measuring the distance to every member of a full set. */
  private static final int MAX_CORNER_TESTS = 1_000_000;

  private enum From {
    NOWHERE,
    MEMBER,
    POINT
  }

  private enum By {
    NOTHING,
    RADIUS,
    BOX,
    POLYGON
  }

  private record Match(int place, Point point, double meters) {}

  private final Run run;
  private final Rows rows;
  private final boolean stores;
  private boolean storesDistance;
  private From from = From.NOWHERE;
  private By by = By.NOTHING;
  private Point origin = new Point(0, 0);
  private Function<Point, Area> around = center -> new Area.Circle(center, 0);
  private double metersPerUnit = 1;
  private boolean withDistance;
  private boolean withHash;
  private boolean withPoint;
  private boolean any;
  private long count;
  private int cornerTests;

  /** 1 for the nearest first, -1 for the farthest, and 0 for any order. */
  private int order;

  private GeoSearch(Run run, boolean stores) {
    this.run = run;
    this.stores = stores;
    this.rows = run.rows();
  }

  static Result run(Run run) {
    var search = new GeoSearch(run, false);
    return search.show(search.readAndFind());
  }

  /** Puts the matches in a table, scored by their places or distances. */
  static void store(Run run, Table table) {
    var search = new GeoSearch(run, true);
    for (Match match : search.readAndFind()) {
      double score =
          search.storesDistance
              ? match.meters() / search.metersPerUnit
              : search.rows.score(match.place());
      table.put(search.rows.name(match.place()), Scores.payloadOf(score));
    }
  }

  private List<Match> readAndFind() {
    int next =
        switch (run.verb) {
          case GEORADIUS, GEORADIUS_RO -> readRadius(readPoint(0));
          case GEORADIUSBYMEMBER, GEORADIUSBYMEMBER_RO ->
              rows.count() == 0 ? 3 : readRadius(readMember(0));
          default -> 0;
        };
    while (next < run.count()) {
      next = readOption(next);
    }
    check();
    return find();
  }

  /** Like the others that read words, it returns the index of the next. */
  private int readOption(int index) {
    switch (run.keyword(index)) {
      case "withdist" -> withDistance = true;
      case "withhash" -> withHash = true;
      case "withcoord" -> withPoint = true;
      case "any" -> any = true;
      case "asc" -> order = 1;
      case "desc" -> order = -1;
      default -> {
        return readOperands(run.keyword(index), index + 1);
      }
    }
    return index + 1;
  }

  private int readOperands(String option, int index) {
    int left = run.count() - index;
    if (option.equals("count") && left >= 1) {
      count = run.integer(index);
      if (count <= 0) {
        throw new Objection("ERR COUNT must be > 0");
      }
      return index + 1;
    } else if (stores && run.verb == Verb.GEOSEARCH && option.equals("storedist")) {
      storesDistance = true;
      return index;
    } else if (run.verb != Verb.GEOSEARCH) {
      boolean namesAKey =
          (option.equals("store") || option.equals("storedist"))
              && left >= 1
              && (run.verb == Verb.GEORADIUS || run.verb == Verb.GEORADIUSBYMEMBER);
      if (namesAKey && stores) {
        storesDistance = option.equals("storedist");
        return index + 1;
      }
      throw namesAKey
          ? new OverLimit(
              "ERR STORE is not supported: Steadytail has no atomic commands on several keys")
          : Objection.syntax();
    } else if (option.equals("frommember") && left >= 1 && from != From.POINT && by != By.POLYGON) {
      return readMember(index);
    } else if (option.equals("fromlonlat")
        && left >= 2
        && from != From.MEMBER
        && by != By.POLYGON) {
      return readPoint(index);
    } else if (option.equals("byradius") && left >= 2 && mayBe(By.RADIUS)) {
      return readRadius(index);
    } else if (option.equals("bybox") && left >= 3 && mayBe(By.BOX)) {
      return readBox(index);
    } else if (option.equals("bypolygon")
        && left >= 2
        && mayBe(By.POLYGON)
        && from == From.NOWHERE) {
      return readPolygon(index);
    }
    throw Objection.syntax();
  }

  private boolean mayBe(By shape) {
    return by == By.NOTHING || by == shape;
  }

  private int readPoint(int index) {
    from = From.POINT;
    origin = Point.parse(run, index);
    return index + 2;
  }

  private int readMember(int index) {
    from = From.MEMBER;
    Point point = Geo.pointOf(run.table(), run.word(index));
    if (point != null) {
      origin = point;
    } else if (rows.count() > 0) {
      throw new Objection("ERR member " + run.quoted(index).split("\0", -1)[0] + " does not exist");
    }
    return index + 1;
  }

  private int readRadius(int index) {
    double radius = run.number(index, "ERR need numeric radius");
    if (radius < 0) {
      throw new Objection("ERR radius cannot be negative");
    }
    by = By.RADIUS;
    metersPerUnit = Geo.metersPerUnit(run, index + 1);
    around = center -> new Area.Circle(center, radius * metersPerUnit);
    return index + 2;
  }

  private int readBox(int index) {
    double width = run.number(index, "ERR need numeric width");
    double height = run.number(index + 1, "ERR need numeric height");
    if (width < 0 || height < 0) {
      throw new Objection("ERR height or width cannot be negative");
    }
    by = By.BOX;
    metersPerUnit = Geo.metersPerUnit(run, index + 2);
    around = center -> new Area.Box(center, width * metersPerUnit, height * metersPerUnit);
    return index + 3;
  }

  private int readPolygon(int index) {
    long size = run.integer(index, Integer.MIN_VALUE, "ERR invalid number of vertices");
    if (size > Integer.MAX_VALUE) {
      throw new Objection("ERR invalid number of vertices");
    } else if (size < 3 || size > (run.count() - index - 1) / 2) {
      throw new Objection("ERR GEOSEARCH BYPOLYGON must have at least 3 vertices");
    } else if (size > MAX_CORNERS) {
      throw new OverLimit("ERR a polygon has at most " + MAX_CORNERS + " vertices");
    }
    List<Point> corners =
        IntStream.range(0, (int) size)
            .mapToObj(nth -> Point.parse(run, index + 1 + 2 * nth))
            .toList();
    by = By.POLYGON;
    around = unused -> new Area.Polygon(corners);
    return index + 1 + 2 * corners.size();
  }

  private void check() {
    String name = stores ? "GEOSEARCHSTORE" : "GEOSEARCH";
    if (stores && (withDistance || withHash || withPoint)) {
      throw new Objection(
          "ERR %s is not compatible with WITHDIST, WITHHASH and WITHCOORD options"
              .formatted(run.verb == Verb.GEOSEARCH ? name : "STORE option in GEORADIUS"));
    } else if (run.verb == Verb.GEOSEARCH && from == From.NOWHERE && by != By.POLYGON) {
      throw new Objection(
          "ERR exactly one of FROMMEMBER or FROMLONLAT can be specified for " + name);
    } else if (run.verb == Verb.GEOSEARCH && by == By.NOTHING) {
      throw new Objection(
          "ERR exactly one of BYRADIUS, BYBOX and BYPOLYGON can be specified for " + name);
    } else if (any && count == 0) {
      throw new Objection("ERR the ANY argument requires COUNT argument");
    }
  }

  private List<Match> find() {
    Area area = around.apply(origin);
    BitSet candidates = area.frame().candidates(rows);
    int sign = order == 0 && count > 0 && !any ? 1 : order;
    List<Match> matches =
        sign > 0 && count > 0 && !any
            ? nearest(area, candidates)
            : within(area, Double.POSITIVE_INFINITY, candidates);
    if (sign != 0) {
      matches.sort(Comparator.comparingDouble(match -> sign * match.meters()));
    }
    return count > 0 && count < matches.size() ? matches.subList(0, (int) count) : matches;
  }

  /** At least the nearest {@code count}. Once a small circle holds so many, no others matter. */
  private List<Match> nearest(Area area, BitSet candidates) {
    double height = area.frame().heightMeters();
    double likely = height * Math.sqrt((double) count / candidates.cardinality());
    int spare = candidates.cardinality() / 3;
    for (double meters = Math.max(1, likely); meters < height / 2; meters *= 2) {
      BitSet near = new Area.Circle(area.center(), meters).frame().candidates(rows);
      spare -= near.cardinality();
      if (spare < 0) {
        break; // A crowd may lie just outside every circle, and be measured for each.
      }
      List<Match> matches = within(area, meters, near);
      if (matches.size() >= count) {
        return matches;
      }
    }
    return within(area, Double.POSITIVE_INFINITY, candidates);
  }

  private List<Match> within(Area area, double mostMeters, BitSet candidates) {
    Point center = area.center();
    List<Match> matches = new ArrayList<>();
    for (int place = candidates.nextSetBit(0);
        place >= 0 && !(any && matches.size() == count);
        place = candidates.nextSetBit(place + 1)) {
      run.work().add(Work.Step.DISTANCE, 1);
      Point point = Point.ofScore(rows.score(place));
      double meters = center.metersTo(point);
      if (meters <= mostMeters && contains(area, point, meters)) {
        matches.add(new Match(place, point, meters));
      }
    }
    return matches;
  }

  private boolean contains(Area area, Point point, double meters) {
    int tests = area instanceof Area.Polygon(List<Point> corners) ? corners.size() : 0;
    run.work().add(Work.Step.CORNER, tests);
    cornerTests += tests;
    if (cornerTests > MAX_CORNER_TESTS) {
      throw new OverLimit(
          "ERR the polygon's vertices times the members near it are over the limit of 1,000,000;"
              + " use fewer vertices or a smaller area");
    }
    return area.contains(point, meters);
  }

  private Result show(List<Match> matches) {
    var items = new Items(run);
    for (Match match : matches) {
      List<Result> parts = new ArrayList<>(List.of(Result.of(rows.name(match.place()))));
      if (withDistance) {
        parts.add(Result.of(Scores.distance(match.meters() / metersPerUnit)));
      }
      if (withHash) {
        parts.add(Result.of((long) rows.score(match.place())));
      }
      if (withPoint) {
        parts.add(Geo.show(match.point()));
      }
      items.add(parts.size() == 1 ? parts.getFirst() : new Result.Many(Result.Shape.LIST, parts));
    }
    return items.as(Result.Shape.LIST);
  }
}
