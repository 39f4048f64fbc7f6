package io.steadytail.scheduler;

import io.steadytail.core.pace.Work;
import io.steadytail.scheduler.SchedulerStats.Event;
import io.steadytail.scheduler.SchedulerStats.WorkStats;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Puts the controller's state into figures and words. */
record Reporter(
    SchedulerSettings settings, Demand demand, Tally total, Rates allowed, DeviceModel device) {
  SchedulerStats stats(Shedding shedding, String explanation) {
    Map<Resource, Long> ceilings = each(Resource.class, r -> Math.round(allowed.get(r)));
    ceilings.values().removeIf(rate -> rate >= Buckets.UNLIMITED);
    return new SchedulerStats(
        shedding,
        explanation,
        each(Work.class, this::workStats),
        ceilings,
        device.limits(false),
        each(Event.class, total::counted),
        each(Wait.class, total::buckets));
  }

  String explain(Shedding shedding, @Nullable Wait suffering, boolean held, Planner planner) {
    String cause = suffering == null ? "" : " (" + words(suffering) + " is high)";
    return switch (shedding) {
      case READS -> "overloaded: refusing some reads" + cause;
      case WRITES -> "overloaded: refusing some writes" + cause;
      case HEDGES -> "busy: hedges dropped, background work at its floor" + cause;
      case BACKGROUND -> "busy: background work at its floor" + cause;
      case NOTHING -> held ? "compaction is held on request" : explainPacing(suffering, planner);
    };
  }

  private String explainPacing(@Nullable Wait suffering, Planner planner) {
    String waiting =
        Tally.WORKS.stream()
            .filter(work -> demand.waitingSlices[work.ordinal()] > 0)
            .map(work -> work == Work.FOREGROUND ? "log upkeep" : words(work))
            .collect(Collectors.joining(", "))
            .replaceFirst(", ([^,]*)$", " and $1");
    if (waiting.isEmpty()) {
      return "nothing held back";
    }
    if (suffering != null) {
      return "slowing " + waiting + ": " + words(suffering) + " is high";
    }
    List<Resource> near = Resource.DISK.stream().filter(planner::isHeldByDevice).toList();
    if (!near.isEmpty()) {
      return "keeping " + waiting + " below the disk's limit on " + words(near.getFirst());
    }
    return "pacing " + waiting + (settings.fixedBytesPerSecond() > 0 ? " at a fixed rate" : "");
  }

  private WorkStats workStats(Work work) {
    return new WorkStats(
        demand.urgency(work),
        demand.waitingSlices[work.ordinal()],
        each(Resource.class, resource -> total.used(work, resource)));
  }

  private static String words(Enum<?> constant) {
    String words = constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    return constant instanceof Wait wait && wait != Wait.LOOP_LAG ? words + " latency" : words;
  }

  private static <K extends Enum<K>, V> Map<K, V> each(Class<K> keys, Function<K, V> value) {
    Map<K, V> map = new EnumMap<>(keys);
    for (K key : keys.getEnumConstants()) {
      map.put(key, value.apply(key));
    }
    return map;
  }
}
