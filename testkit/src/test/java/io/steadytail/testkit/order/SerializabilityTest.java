package io.steadytail.testkit.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.order.Serializability.DeadEnd;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SerializabilityTest {
  private static final int HISTORIES = 20_000;
  private static final long NEVER = Long.MAX_VALUE;
  private static final Held ABSENT = new Held(0, NEVER);

  private record Held(long value, long expiry) {}

  private enum Verb {
    READ,
    PUT,
    PUT_BRIEFLY,
    DELETE,
    PUT_IF_ABSENT,
    ADD,
    /** Each key gets what the next one held. */
    ROTATE
  }

  /** {@code replies} is what it found, or empty if it doesn't say. {@code cut} is 0 for none. */
  private record Request(
      int id,
      Verb verb,
      List<String> keys,
      long start,
      long end,
      boolean succeeded,
      List<Long> replies,
      int cut)
      implements Action<Held> {
    @Override
    public List<Held> run(List<Held> found) {
      return replies.isEmpty() || replies.equals(values(found))
          ? IntStream.range(0, keys.size()).mapToObj(i -> after(found, i)).toList()
          : null;
    }

    private Held after(List<Held> found, int i) {
      Held own = found.get(i);
      return switch (verb) {
        case READ -> own;
        case PUT -> new Held(id, NEVER);
        case PUT_BRIEFLY -> new Held(id, start + 3);
        case DELETE -> ABSENT;
        case PUT_IF_ABSENT -> found.stream().allMatch(ABSENT::equals) ? new Held(id, NEVER) : own;
        case ADD -> new Held(own.value + 1_000_003, own.expiry);
        case ROTATE -> found.get((i + 1) % found.size());
      };
    }

    @Override
    public boolean onlyLooked() {
      return verb == Verb.READ
          || (verb == Verb.PUT_IF_ABSENT && replies.stream().anyMatch(value -> value != 0));
    }

    @Override
    public boolean writes(String key, boolean changed) {
      return verb != Verb.READ;
    }

    @Override
    public Object likeness() {
      return verb == Verb.ADD || verb == Verb.DELETE ? List.of(verb, keys) : this;
    }

    Request answered(List<Long> found) {
      boolean blind = verb == Verb.PUT || verb == Verb.DELETE || !succeeded;
      return new Request(id, verb, keys, start, end, succeeded, blind ? List.of() : found, cut);
    }
  }

  @Test
  void agreesWithBruteForceOnRandomHistories() {
    var random = new Random(1);
    int good = 0;
    for (int i = 0; i < HISTORIES; i++) {
      List<Request> history = shortHistory(random);
      boolean expected = someOrderFits(history, List.of(), Map.of(), 0);
      assertThat(deadEnds(history).isEmpty()).as(history::toString).isEqualTo(expected);
      good += expected ? 1 : 0;
    }
    assertThat(good).isBetween(HISTORIES / 5, HISTORIES * 4 / 5);
  }

  @Test
  void aLongHistoryPassesUntilOneReadOfItIsFractured() {
    List<Request> history = longHistory(new Random(2), 100_000);
    assertThat(deadEnds(history)).isEmpty();

    List<Request> reads =
        history.stream()
            .filter(each -> each.verb == Verb.READ && each.succeeded && each.keys.size() > 1)
            .toList();
    Request victim = reads.get(100);
    List<Long> replies = new ArrayList<>(victim.replies);
    replies.set(0, 1L);
    history.set(history.indexOf(victim), victim.answered(replies));

    assertThat(deadEnds(history))
        .singleElement()
        .satisfies(end -> assertThat(end.gaveUp()).isFalse())
        .satisfies(end -> assertThat(end.action()).isEqualTo(victim.answered(replies)));
  }

  private static List<DeadEnd<Held>> deadEnds(List<Request> history) {
    var search = new Serializability<>(ABSENT, Held::expiry);
    history.stream().filter(request -> request.cut == 0).forEach(search::add);
    history.stream()
        .map(Request::cut)
        .filter(cut -> cut != 0)
        .distinct()
        .forEach(cut -> search.addCut(history.stream().filter(r -> r.cut == cut).toList()));
    return search.deadEnds();
  }

  /** The replies are nearly those of one order, which the times may or may not allow. */
  private static List<Request> shortHistory(Random random) {
    List<Request> history = new ArrayList<>();
    Map<String, Held> held = new HashMap<>();
    List<Map<String, Held>> past = new ArrayList<>(List.of(Map.of()));
    for (int id = 1; id <= 6; id++) {
      long start = id + random.nextLong(4);
      Request request = draw(random, id, 3, start, start + random.nextInt(4), 3);
      history.add(request.answered(values(found(request, held))));
      if (random.nextInt(request.succeeded ? 5 : 2) > 0) {
        held = after(request, held);
      }
      held.replaceAll((_, own) -> own.expiry < NEVER && random.nextInt(4) == 0 ? ABSENT : own);
      past.add(Map.copyOf(held));
    }
    if (random.nextBoolean()) {
      for (String key : someKeys(random, 3, 2)) {
        Held seen = past.get(random.nextInt(2, 6)).getOrDefault(key, ABSENT);
        history.add(new Request(0, Verb.READ, List.of(key), 2, 9, true, List.of(seen.value), 1));
      }
    }
    return history;
  }

  /** About eight requests overlap on four keys, and one in fifty fails. */
  private static List<Request> longHistory(Random random, int length) {
    List<Request> history = new ArrayList<>();
    Map<String, Held> held = Map.of();
    for (int id = 1; id <= length; id++) {
      Request request = draw(random, id, 4, id - random.nextInt(8), id + random.nextInt(8), 50);
      history.add(request.answered(values(found(request, held))));
      if (request.succeeded || random.nextBoolean()) {
        held = after(request, held);
      }
    }
    return history;
  }

  private static Request draw(Random random, int id, int keys, long start, long end, int odds) {
    Verb verb = random.nextInt(4) == 0 ? Verb.READ : Verb.values()[random.nextInt(7)];
    List<String> own = someKeys(random, keys, 1);
    return new Request(id, verb, own, start, end, random.nextInt(odds) > 0, List.of(), 0);
  }

  private static List<String> someKeys(Random random, int keys, int least) {
    List<String> all = new ArrayList<>(List.of("a", "b", "c", "d").subList(0, keys));
    Collections.shuffle(all, random);
    return List.copyOf(all.subList(0, Math.max(least, random.nextInt(4))));
  }

  /** Tries each expiry and each request next, as early as it can be. */
  private static boolean someOrderFits(
      List<Request> left, List<Request> done, Map<String, Held> held, long now) {
    if (left.stream().noneMatch(Request::succeeded)) {
      return true;
    } else if (left.stream().anyMatch(request -> request.succeeded && request.end < now)) {
      return false;
    }
    for (String key : held.keySet()) {
      long expiry = held.get(key).expiry;
      Map<String, Held> without = new HashMap<>(held);
      without.remove(key);
      if (expiry < NEVER && someOrderFits(left, done, without, Math.max(now, expiry))) {
        return true;
      }
    }
    for (Request next : left) {
      if (next.run(found(next, held)) != null
          && !isOverruled(next, done)
          && !dividesTheCut(next, held, done, left)
          && someOrderFits(
              left.stream().filter(other -> !other.equals(next)).toList(),
              concat(done, next),
              after(next, held),
              Math.max(now, next.start))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isOverruled(Request next, List<Request> done) {
    return done.stream()
        .filter(write -> write.succeeded && write.verb != Verb.READ && write.start > next.end)
        .anyMatch(write -> !Collections.disjoint(write.keys, next.keys));
  }

  private static boolean dividesTheCut(
      Request next, Map<String, Held> held, List<Request> done, List<Request> left) {
    Map<String, Held> after = after(next, held);
    List<String> changed =
        next.keys.stream()
            .filter(key -> !after.get(key).equals(held.getOrDefault(key, ABSENT)))
            .toList();
    return List.of(done, left).stream()
        .allMatch(side -> side.stream().anyMatch(r -> r.cut != 0 && changed.containsAll(r.keys)));
  }

  private static List<Request> concat(List<Request> done, Request next) {
    List<Request> more = new ArrayList<>(done);
    more.add(next);
    return more;
  }

  private static List<Held> found(Request request, Map<String, Held> held) {
    return request.keys.stream().map(key -> held.getOrDefault(key, ABSENT)).toList();
  }

  private static Map<String, Held> after(Request request, Map<String, Held> held) {
    List<Held> left = request.run(found(request, held));
    Map<String, Held> after = new HashMap<>(held);
    IntStream.range(0, left.size()).forEach(i -> after.put(request.keys.get(i), left.get(i)));
    return after;
  }

  private static List<Long> values(List<Held> held) {
    return held.stream().map(Held::value).toList();
  }
}
