package io.steadytail.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.Verb;
import java.util.List;
import java.util.Optional;

/**
 * Operations on a {@link SortedSets sorted set} of places, for {@link SteadytailClient#run}. An
 * absent key counts as an empty one.
 */
public final class Geo {
  /** In degrees. A latitude is within 85.05 of the equator. */
  public record Place(double longitude, double latitude) {}

  /** One member that a search found. */
  public record Nearby(byte[] member, double meters, Place place) {}

  private Geo() {}

  /** Returns whether the member is new. */
  public static Op<Boolean> put(byte[] member, Place place) {
    return Op.command(Verb.GEOADD, List.of(place.longitude(), place.latitude(), member))
        .map(Results::any);
  }

  /** It is kept to within a meter. */
  public static Op<Optional<Place>> placeOf(byte[] member) {
    return Op.command(Verb.GEOPOS, List.of(member))
        .map(result -> Results.items(result).getFirst())
        .map(Results.optional(Geo::place));
  }

  public static Op<Optional<Double>> metersBetween(byte[] one, byte[] other) {
    return Op.command(Verb.GEODIST, List.of(one, other)).map(Results.optional(Geo::meters));
  }

  /** Up to {@code limit} members within so many meters, the nearest first. */
  public static Op<List<Nearby>> nearest(Place center, double meters, int limit) {
    return Op.command(
            Verb.GEOSEARCH,
            List.of(
                "fromlonlat",
                center.longitude(),
                center.latitude(),
                "byradius",
                meters,
                "m",
                "count",
                limit,
                "withdist",
                "withcoord"))
        .map(result -> Results.items(result).stream().map(Geo::nearby).toList());
  }

  private static Nearby nearby(Result result) {
    List<Result> parts = Results.items(result);
    return new Nearby(Results.bytes(parts.get(0)), meters(parts.get(1)), place(parts.get(2)));
  }

  private static double meters(Result result) {
    return Double.parseDouble(new String(Results.bytes(result), ISO_8859_1));
  }

  private static Place place(Result result) {
    List<Result> both = Results.items(result);
    return new Place(
        ((Result.Degrees) both.get(0)).value(), ((Result.Degrees) both.get(1)).value());
  }
}
