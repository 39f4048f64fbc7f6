package io.steadytail.faults.check;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One node's writes and syncs, as printed by {@code strace -ff -ttt -T -y}. Times are Unix µs. */
public final class SyncTrace {
  private static final Pattern CALL =
      Pattern.compile("^([0-9.]+) (\\w+)\\(\\d+<([^>]+)>.* = \\d+.* <([0-9.]+)>$");
  private static final Pattern PROBE = Pattern.compile("probe-\\d+-end");

  private record Call(String file, long start, long end) {}

  private final Map<String, List<Call>> writesByProbe = new HashMap<>();
  private final List<Call> syncs = new ArrayList<>();

  /** A value that can be recognised in a trace. */
  public static String probe(int number) {
    return "probe-" + number + "-end";
  }

  public void read(Stream<String> lines) {
    lines
        .map(CALL::matcher)
        .filter(Matcher::matches)
        .forEach(
            line -> {
              long start = micros(line.group(1));
              var call = new Call(line.group(3), start, start + micros(line.group(4)));
              if (line.group(2).endsWith("sync")) {
                syncs.add(call);
              } else {
                PROBE
                    .matcher(line.group())
                    .results()
                    .forEach(
                        probe ->
                            writesByProbe
                                .computeIfAbsent(probe.group(), _ -> new ArrayList<>())
                                .add(call));
              }
            });
  }

  /** Whether the value was written, and a sync of that file then began and ended, all by then. */
  public boolean syncedBy(String probe, long time) {
    return writesByProbe.getOrDefault(probe, List.of()).stream()
        .anyMatch(
            write ->
                syncs.stream()
                    .anyMatch(
                        sync ->
                            sync.file().equals(write.file())
                                && sync.start() >= write.end()
                                && sync.end() <= time));
  }

  private static long micros(String seconds) {
    return new BigDecimal(seconds).movePointRight(6).longValue();
  }
}
