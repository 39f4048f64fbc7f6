package io.steadytail.server.config;

import io.steadytail.protocol.net.Endpoint;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Values as people type them. A wrong one is an {@link IllegalArgumentException} that says why. */
public final class Values {
  /** "1.500" and "1,500" each mean two things, so neither is taken. */
  private static final String NUMBER = "([0-9]{1,13}(?:\\.[0-9]{1,2})?)";

  private static final Pattern SIZE = Pattern.compile(NUMBER + " ?(?:([kmgt])(i?b?)|b)");
  private static final Pattern SPAN = Pattern.compile("\\G" + NUMBER + " ?([a-z]+) ?");
  private static final Pattern ADDRESS =
      Pattern.compile("(?:\\[([0-9a-fA-F:.]+)]|([\\w.-]+)):([0-9]+)");

  private Values() {}

  /** Units are binary: 1G, 1GB and 1GiB are all 2^30 bytes. */
  public static long size(String text) {
    Matcher size = SIZE.matcher(text.toLowerCase(Locale.ROOT));
    if (!size.matches()) {
      throw new IllegalArgumentException("expected a size with a unit, such as 512MiB or 1.5GB");
    }
    int power = size.group(2) == null ? 0 : "kmgt".indexOf(size.group(2)) + 1;
    return scale(size.group(1), 1L << (10 * power));
  }

  public static Duration duration(String text) {
    Matcher span = SPAN.matcher(text.toLowerCase(Locale.ROOT));
    long millis = 0;
    int end = 0;
    while (span.find()) {
      millis += scale(span.group(1), unitMillis(span.group(2)));
      end = span.end();
    }
    if (end == 0 || end != text.length()) {
      throw notADuration();
    }
    return Duration.ofMillis(millis);
  }

  private static long unitMillis(String unit) {
    return switch (unit) {
      case "ms" -> 1;
      case "s", "sec", "secs", "second", "seconds" -> 1000;
      case "m", "min", "mins", "minute", "minutes" -> 60_000;
      case "h", "hr", "hrs", "hour", "hours" -> 3_600_000;
      case "d", "day", "days" -> 86_400_000;
      default -> throw notADuration();
    };
  }

  private static IllegalArgumentException notADuration() {
    return new IllegalArgumentException("expected a duration with a unit, such as 90s or 1h 30m");
  }

  private static long scale(String number, long unit) {
    var scaled = new BigDecimal(number).multiply(BigDecimal.valueOf(unit)).toBigInteger();
    if (scaled.bitLength() > 43) {
      throw new IllegalArgumentException("that is too large");
    }
    return scaled.longValue();
  }

  public static int whole(String text, int least, int most) {
    if (text.matches("[0-9]{1,9}")) {
      int number = Integer.parseInt(text);
      if (number >= least && number <= most) {
        return number;
      }
    }
    throw new IllegalArgumentException("expected a whole number from " + least + " to " + most);
  }

  public static int port(String text) {
    return whole(text, 1, 65_535);
  }

  public static boolean flag(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }

  public static <E extends Enum<E>> E choice(String text, Class<E> choices) {
    List<String> names =
        Arrays.stream(choices.getEnumConstants())
            .map(choice -> choice.name().toLowerCase(Locale.ROOT).replace('_', '-'))
            .toList();
    int index = names.indexOf(text.toLowerCase(Locale.ROOT));
    if (index < 0) {
      throw new IllegalArgumentException("expected one of " + String.join(", ", names));
    }
    return choices.getEnumConstants()[index];
  }

  /** The name of a node or a zone. */
  public static String name(String text) {
    if (!text.matches("[\\w.-]{1,63}")) {
      throw new IllegalArgumentException("expected up to 63 letters, digits and ._-");
    }
    return text;
  }

  public static String host(String text) {
    if (!text.matches("[\\w.-]{1,253}|[0-9a-fA-F.]*:[0-9a-fA-F.]*:[0-9a-fA-F:.]*")) {
      throw new IllegalArgumentException("expected a host name or an address, without a port");
    }
    return text;
  }

  /** The control lanes of a list of HOST:PORT. */
  public static List<Endpoint> seeds(String text) {
    String[] seeds = text.strip().split("[,\\s]+", 0);
    if (seeds.length == 0) {
      throw new IllegalArgumentException("expected at least one HOST:PORT");
    }
    return Arrays.stream(seeds).map(Values::seed).distinct().toList();
  }

  private static Endpoint seed(String text) {
    Matcher address = ADDRESS.matcher(text);
    if (!address.matches()) {
      throw new IllegalArgumentException("expected HOST:PORT for a seed, not '" + text + "'");
    }
    String host = address.group(1) == null ? address.group(2) : address.group(1);
    return new Endpoint(host, port(address.group(3)), Endpoint.CONTROL);
  }
}
