import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;

/**
 * Checks a group with one writer. Each read takes the lowest rank that explains it and is not below
 * any write or read that had ended when it began. If there is none, no order explains it.
 */
final class OwnedCheck {
  private record Ended(long time, int rank) {}

  private final List<Entry> states = new ArrayList<>();

  private OwnedCheck(List<Entry> entries) {
    states.add(
        new Entry(0, Entry.Kind.WRITE, Entry.Outcome.OK, 0, 0, 0, 0, new long[4 * Entry.VIEWS]));
    for (Entry entry : entries) {
      if (entry.kind().compareTo(Entry.Kind.EXPIRY) <= 0
          && entry.outcome() != Entry.Outcome.REFUSED) {
        states.add(entry);
      }
    }
    states.sort(Comparator.comparingInt(Entry::rank));
  }

  static String shape(Entry call) {
    return switch (call.kind()) {
      case WRITE ->
          call.data().length > Entry.VIEWS
              ? "writes of groups"
              : call.data()[2] == 0
                  ? "other writes"
                  : call.data()[2] > 5000 ? "writes of large collections" : "writes of collections";
      case READ -> call.data().length > 2 ? "reads of several keys" : "reads of one key";
      default -> "calls on shared lists";
    };
  }

  static String judge(List<Entry> entries) {
    List<Entry> answered = entries.stream().filter(e -> e.outcome() == Entry.Outcome.OK).toList();
    var check = new OwnedCheck(entries);
    Map<Long, Long> last = new HashMap<>();
    for (Entry entry : answered) {
      long[] data = entry.data();
      if (entry.kind() == Entry.Kind.REPLY && data[0] != data[1]) {
        return "a wrong reply: " + entry;
      } else if ((entry.kind() == Entry.Kind.FINAL || entry.kind() == Entry.Kind.COPY)
          && last.computeIfAbsent(data[0], _ -> data[1]) != data[1]) {
        return "copies differ at the end: " + entry;
      }
    }
    String found = check.sweep(answered, true, OwnedCheck::isOfPrimary);
    for (long key = 0; found == null && key < 3; key++) {
      long place = key;
      List<Entry> ofKey =
          answered.stream()
              .filter(e -> e.kind() == Entry.Kind.EVENT || e.kind() == Entry.Kind.STANDBY)
              .map(e -> only(e, place))
              .filter(e -> e.data().length > 0)
              .toList();
      // Events came in the order of their ends, and copies go key by key.
      List<Entry> events =
          ofKey.stream()
              .filter(e -> e.kind() == Entry.Kind.EVENT)
              .map(e -> Doctor.timed(e, e.end() + 1, e.end()))
              .toList();
      found = check.sweep(events, false, _ -> true);
      found =
          found != null ? found : check.sweep(ofKey, false, e -> e.kind() == Entry.Kind.STANDBY);
    }
    return found;
  }

  private static boolean isOfPrimary(Entry entry) {
    return switch (entry.kind()) {
      case READ, FOUND, SCAN, EVENT, FINAL -> true;
      default -> false;
    };
  }

  private static Entry only(Entry read, long key) {
    for (int i = 0; i < read.data().length; i += 2) {
      if (read.data()[i] / Entry.VIEWS == key) {
        return Doctor.with(read, new long[] {read.data()[i], read.data()[i + 1]});
      }
    }
    return Doctor.with(read, new long[0]);
  }

  private String sweep(List<Entry> entries, boolean seesWrites, Predicate<Entry> isRead) {
    var ended = new PriorityQueue<>(Comparator.comparingLong(Ended::time));
    for (Entry state : states) {
      if (seesWrites && state.outcome() == Entry.Outcome.OK) {
        ended.add(new Ended(state.end(), state.rank()));
      }
    }
    int floor = 0;
    for (Entry read :
        entries.stream().filter(isRead).sorted(Comparator.comparingLong(Entry::start)).toList()) {
      while (!ended.isEmpty() && ended.peek().time() < read.start()) {
        for (int rank = ended.poll().rank(); states.get(floor).rank() < rank; ) {
          floor++;
        }
      }
      int at = floor;
      while (at < states.size() && !explains(states.get(at), read)) {
        at++;
      }
      if (at == states.size()) {
        List<Entry> near = states.subList(Math.max(0, floor - 1), Math.min(at, floor + 3));
        return "no state explains " + read + "; near it are " + near;
      }
      ended.add(new Ended(read.end(), states.get(at).rank()));
    }
    return null;
  }

  private static boolean explains(Entry state, Entry read) {
    long[] seen = read.data();
    for (int i = 0; i < seen.length; i += 2) {
      long held = state.data()[(int) seen[i]];
      if (seen[i + 1]
          != (read.kind() == Entry.Kind.SCAN && held != Entry.ABSENT ? Entry.PRESENT : held)) {
        return false;
      }
    }
    return state.start() <= read.end() && state.rank() < read.rank();
  }
}
