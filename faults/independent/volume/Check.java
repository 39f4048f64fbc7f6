import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Judges a record, and then doctored copies of it, which must all fail. */
public final class Check {
  private static final Set<Entry.Kind> CALLS =
      Set.of(Entry.Kind.WRITE, Entry.Kind.READ, Entry.Kind.APPEND, Entry.Kind.LOOK);

  private Check() {}

  public static void main(String[] args) throws IOException {
    Map<Integer, List<Entry>> groups = new HashMap<>();
    Map<String, Integer> counts = new TreeMap<>();
    Map<Long, Integer> perSecond = new TreeMap<>();
    try (var in =
        new DataInputStream(new BufferedInputStream(new FileInputStream(args[0]), 1 << 20))) {
      while (true) {
        Entry entry = Entry.read(in);
        groups.computeIfAbsent(entry.group(), _ -> new ArrayList<>()).add(entry);
        counts.merge(entry.kind() + " " + entry.outcome(), 1, Integer::sum);
        if (CALLS.contains(entry.kind())) {
          counts.merge("calls " + entry.outcome(), 1, Integer::sum);
          if (entry.outcome() == Entry.Outcome.OK) {
            counts.merge("route " + entry.route(), 1, Integer::sum);
            counts.merge(OwnedCheck.shape(entry), 1, Integer::sum);
            perSecond.merge(entry.end() / 1_000_000, 1, Integer::sum);
          }
        }
      }
    } catch (EOFException e) {
      List<Integer> rates = perSecond.values().stream().sorted().toList();
      System.out.printf(
          "%s%n%d groups. Answers a second: median %d, peak %d, in %d s%n",
          counts, groups.size(), rates.get(rates.size() / 2), rates.getLast(), rates.size());
    }
    List<String> broken =
        groups.values().parallelStream().map(Check::judge).filter(Objects::nonNull).toList();
    broken.stream().limit(15).forEach(found -> System.out.println("BROKEN " + found));
    System.out.println(broken.size() + " groups broke a promise");
    boolean noticesAll = broken.isEmpty() && Doctor.noticesAll(groups.values());
    System.exit(noticesAll ? 0 : 1);
  }

  /** Returns the first breach in one group's entries, or null. */
  static String judge(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.outcome() == Entry.Outcome.ERROR) {
        return "an unexpected error: " + entry;
      }
    }
    boolean isShared = entries.getFirst().kind().compareTo(Entry.Kind.APPEND) >= 0;
    return isShared ? SharedCheck.judge(entries) : OwnedCheck.judge(entries);
  }
}
