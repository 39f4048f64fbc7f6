import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** Plants one wrong answer at a time in a real record, to show that the check notices it. */
final class Doctor {
  /** Gives a wrong entry in place of a right one, or null if this one doesn't suit. */
  private interface Plant extends BiFunction<List<Entry>, Entry, Entry> {}

  private static final int TRIES = 200;

  private Doctor() {}

  static Entry with(Entry e, long[] data) {
    return new Entry(
        e.group(), e.kind(), e.outcome(), e.route(), e.rank(), e.start(), e.end(), data);
  }

  static Entry timed(Entry e, long start, long end) {
    return new Entry(e.group(), e.kind(), e.outcome(), e.route(), e.rank(), start, end, e.data());
  }

  private static Entry ending(Entry e, Entry.Outcome how) {
    return new Entry(e.group(), e.kind(), how, e.route(), e.rank(), e.start(), e.end(), e.data());
  }

  private static boolean isOk(Entry entry, Entry.Kind kind) {
    return entry.kind() == kind && entry.outcome() == Entry.Outcome.OK;
  }

  private static Entry last(List<Entry> all, Entry.Kind kind, Predicate<Entry> test) {
    return all.reversed().stream()
        .filter(e -> isOk(e, kind) && test.test(e))
        .findFirst()
        .orElse(null);
  }

  /**
   * Gives a read of a string the value that an earlier one of its kind had already seen replaced.
   */
  private static Plant older(Entry.Kind kind, int keys) {
    return (all, read) -> {
      if (!isOk(read, kind) || read.data().length != 2 * keys || !isText(all, read)) {
        return null;
      }
      Predicate<Entry> alike = e -> e.data()[0] == read.data()[0] && e.data()[1] != Entry.ABSENT;
      long since = kind == Entry.Kind.EVENT ? read.end() : read.start();
      Entry newer = last(all, kind, alike.and(e -> e.end() < since));
      Entry old =
          newer == null
              ? null
              : last(
                  all,
                  kind,
                  alike.and(
                      e ->
                          e.data()[1] != newer.data()[1]
                              && e.end()
                                  < (kind == Entry.Kind.EVENT ? newer.end() : newer.start())));
      long[] data = read.data().clone();
      data[1] = old == null ? 0 : old.data()[1];
      return old == null ? null : with(read, data);
    };
  }

  /** Whether its first key is a string, whose values, unlike a collection's, never come again. */
  private static boolean isText(List<Entry> all, Entry read) {
    int size = (int) read.data()[0] / Entry.VIEWS * Entry.VIEWS + 2;
    return last(all, Entry.Kind.WRITE, write -> write.data()[size] != 0) == null;
  }

  private static Plant altered(Entry.Kind kind, int word) {
    return (_, entry) -> {
      if (!isOk(entry, kind) || entry.data().length <= word) {
        return null;
      }
      long[] data = entry.data().clone();
      data[word] += 1_000_000_007;
      return with(entry, data);
    };
  }

  static boolean noticesAll(Collection<List<Entry>> groups) {
    Map<String, Plant> plants = new LinkedHashMap<>();
    plants.put("a stale read", older(Entry.Kind.READ, 1));
    plants.put("one stale key of two", older(Entry.Kind.READ, 2));
    plants.put("a standby that goes back", older(Entry.Kind.STANDBY, 1));
    plants.put("events out of order", older(Entry.Kind.EVENT, 1));
    plants.put("a value never written", altered(Entry.Kind.READ, 1));
    plants.put("a wrong count", altered(Entry.Kind.REPLY, 1));
    plants.put("a missed event", altered(Entry.Kind.COPY, 1));
    plants.put("a list that never was", altered(Entry.Kind.LOOK, 4));
    plants.put(
        "a refused write that is read",
        (all, write) ->
            isOk(write, Entry.Kind.WRITE)
                    && write.data().length == Entry.VIEWS
                    && write.data()[0] != 0
                    && write.data()[2] == 0
                    && last(all, Entry.Kind.READ, read -> read.data()[1] == write.data()[0]) != null
                ? ending(write, Entry.Outcome.REFUSED)
                : null);
    plants.put(
        "an expired key that returns",
        (all, read) -> {
          Entry expiry =
              isOk(read, Entry.Kind.READ)
                  ? last(all, Entry.Kind.EXPIRY, e -> e.end() < read.start())
                  : null;
          return expiry == null
              ? null
              : with(
                  read,
                  new long[] {
                    0, last(all, Entry.Kind.WRITE, w -> w.rank() < expiry.rank()).data()[0]
                  });
        });
    plants.put(
        "a refused append that applies",
        (_, e) -> isOk(e, Entry.Kind.APPEND) ? ending(e, Entry.Outcome.REFUSED) : null);
    plants.put(
        "a lost append",
        (_, e) ->
            isOk(e, Entry.Kind.LIST) && e.data().length > 1
                ? with(e, Arrays.copyOf(e.data(), e.data().length - 1))
                : null);
    plants.put(
        "a stale list",
        (all, look) -> {
          Entry later =
              !isOk(look, Entry.Kind.LOOK)
                  ? null
                  : last(
                      all,
                      Entry.Kind.LOOK,
                      e -> e.data()[2] == look.data()[2] && e.data()[3] > look.data()[3]);
          return later == null ? null : timed(look, later.end() + 1, later.end() + 2);
        });
    boolean noticesAll = true;
    for (var plant : plants.entrySet()) {
      int planted = 0;
      int noticed = 0;
      for (List<Entry> entries : groups) {
        for (int i = 0; i < 5 && planted < TRIES; i++) {
          int at = Caller.below(entries.size());
          if (plant.getValue().apply(entries, entries.get(at)) instanceof Entry wrong) {
            var doctored = new ArrayList<>(entries);
            doctored.set(at, wrong);
            planted++;
            noticed += Check.judge(doctored) == null ? 0 : 1;
          }
        }
      }
      System.out.println("planted " + plant.getKey() + ": noticed " + noticed + " of " + planted);
      noticesAll &= noticed == planted;
    }
    return noticesAll;
  }
}
