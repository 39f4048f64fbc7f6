package io.steadytail.sim.model.plain;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** Time, chance and the network of one run. Faults end at the horizon. */
final class Schedule {
  static final int EVERYONE = -1;

  final int horizon;

  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<Cut> cuts = new ArrayList<>();
  private final int latePercent;
  private final int lostPercent;
  private int now;
  private int planned;
  private int step;

  private record Event(int time, int number, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return time != other.time ? time - other.time : number - other.number;
    }
  }

  private record Cut(int from, int to, int start, int end) {
    boolean holds(int sender, int receiver, int time) {
      return time >= start
          && time < end
          && (to == EVERYONE
              ? from == sender || from == receiver
              : from == sender && to == receiver);
    }
  }

  Schedule(long seed) {
    random = new SplittableRandom(seed).split();
    horizon = oneOf(150, 300, 600, 1000);
    latePercent = oneOf(2, 6, 15, 30);
    lostPercent = oneOf(0, 0, 3, 12);
  }

  int now() {
    return now;
  }

  /** Rises with each event, so it orders those of one moment. */
  int step() {
    return step;
  }

  boolean isCalm() {
    return now > horizon;
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  boolean oneIn(int cases) {
    return below(cases) == 0;
  }

  boolean percent(int chance) {
    return below(100) < chance;
  }

  int oneOf(int... choices) {
    return choices[below(choices.length)];
  }

  void after(int delay, Runnable task) {
    events.add(new Event(now + delay, planned++, task));
  }

  /** Holds back the messages from one host to another for a time. */
  void cut(int from, int to, int start, int length) {
    cuts.add(new Cut(from, to, start, start + length));
  }

  void send(int from, int to, Runnable delivery) {
    if (isCalm()) {
      after(1 + below(4), delivery);
    } else if (!percent(lostPercent)) {
      for (int copies = percent(6) ? 2 : 1; copies > 0; copies--) {
        after(arrival(from, to) - now, delivery);
      }
    }
  }

  void runUntil(int end) {
    for (Event next = events.poll(); next != null && next.time <= end; next = events.poll()) {
      now = next.time;
      step++;
      next.task.run();
    }
  }

  private int arrival(int from, int to) {
    int time = now + 1 + below(4) + (percent(latePercent) ? below(oneOf(30, 150, horizon)) : 0);
    for (Cut cut : cuts) {
      time = cut.holds(from, to, time) ? cut.end + below(40) : time;
    }
    return Math.min(time, horizon + 50 + below(50));
  }
}
