import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks shared lists for strict serializability. The last reads give the order of each list's
 * appends. With the sights, that makes a graph, in which each call needs a moment of its own span.
 */
final class SharedCheck {
  private static final class Step {
    final Entry call;
    final List<Step> next = new ArrayList<>();
    int waits;
    long moment;

    Step(Entry call) {
      this.call = call;
      moment = call.start();
    }

    void precedes(Step later) {
      next.add(later);
      later.waits++;
    }
  }

  private final long[][] lists = new long[Shared.LISTS][];
  private final long[][] digests = new long[Shared.LISTS][];
  private final List<Map<Long, Integer>> places = new ArrayList<>();
  private final Map<Long, Step> byToken = new HashMap<>();
  private final List<Step> steps = new ArrayList<>();

  static String judge(List<Entry> entries) {
    var check = new SharedCheck();
    String found = check.take(entries);
    for (Step step : check.steps) {
      found = found != null ? found : check.link(step);
    }
    return found != null ? found : check.schedule();
  }

  private String take(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.kind() == Entry.Kind.LIST) {
        int list = (int) entry.data()[0];
        long[] tokens = Arrays.copyOfRange(entry.data(), 1, entry.data().length);
        if (lists[list] != null && !Arrays.equals(lists[list], tokens)) {
          return "copies differ at the end: " + entry;
        }
        lists[list] = tokens;
      } else if (entry.kind() == Entry.Kind.APPEND || entry.outcome() == Entry.Outcome.OK) {
        steps.add(new Step(entry));
        byToken.put(entry.data()[0], steps.getLast());
      }
    }
    for (int list = 0; list < lists.length; list++) {
      if (lists[list] == null) {
        return "not read at the end: " + entries.getFirst();
      }
      places.add(new HashMap<>());
      digests[list] = new long[lists[list].length + 1];
      for (int i = 0; i < lists[list].length; i++) {
        long token = lists[list][i];
        digests[list][i + 1] = Entry.mix(digests[list][i], token);
        if (places.get(list).put(token, i) != null || !byToken.containsKey(token)) {
          return "token " + token + " is repeated, or was never sent: " + entries.getFirst();
        }
      }
    }
    return null;
  }

  private Step at(int list, int place) {
    return byToken.get(lists[list][place]);
  }

  private String link(Step step) {
    Entry call = step.call;
    long[] data = call.data();
    int sights = 2 + 2 * (int) data[1];
    int applied = 0;
    int settled = 0;
    for (int i = 2; i < sights; i += 2) {
      int list = (int) data[i];
      if (places.get(list).get(data[0]) instanceof Integer place) {
        applied++;
        settled +=
            call.outcome() == Entry.Outcome.UNCERTAIN && followsLater(call, list, place) ? 1 : 0;
        if (data[i + 1] != 0 && data[i + 1] != place + 1) {
          return "a wrong length: " + call;
        } else if (place > 0) {
          at(list, place - 1).precedes(step);
        }
      }
    }
    if (applied < data[1] && (applied > 0 || call.outcome() == Entry.Outcome.OK)) {
      return "lost, or applied in part: " + call;
    } else if (applied > 0 && (call.outcome() == Entry.Outcome.REFUSED || settled == applied)) {
      return "applied though refused or settled: " + call;
    }
    for (int i = sights; i < data.length; i += 3) {
      int list = (int) data[i];
      int length = (int) data[i + 1];
      if (length > lists[list].length || digests[list][length] != data[i + 2]) {
        return "saw no prefix of the list: " + call;
      }
      if (length > 0) {
        at(list, length - 1).precedes(step);
      }
      if (length < lists[list].length) {
        step.precedes(at(list, length));
      }
    }
    return null;
  }

  private boolean followsLater(Entry failed, int list, int place) {
    for (int i = 0; i < place; i++) {
      Entry earlier = at(list, i).call;
      if (earlier.outcome() == Entry.Outcome.OK && earlier.start() > failed.end()) {
        return true;
      }
    }
    return false;
  }

  private String schedule() {
    var ready = new ArrayDeque<>(steps.stream().filter(step -> step.waits == 0).toList());
    for (Step step; (step = ready.poll()) != null; ) {
      if (step.call.outcome() == Entry.Outcome.OK && step.moment > step.call.end()) {
        return "must follow a call that began at " + step.moment + ": " + step.call;
      }
      for (Step later : step.next) {
        later.moment = Math.max(later.moment, step.moment);
        if (--later.waits == 0) {
          ready.add(later);
        }
      }
    }
    return steps.stream()
        .filter(s -> s.waits > 0)
        .map(s -> "a cycle before " + s.call)
        .findFirst()
        .orElse(null);
  }
}
