package io.steadytail.cluster.lease;

import io.steadytail.protocol.map.Member;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Whom a node asks for its lease. They are few and kept for long, so that its links stay few. They
 * are drawn at random, so that news reaches every node in a few steps.
 */
final class Partners {
  private static final int COUNT = 4;

  private final RandomGenerator random;

  /** Longest kept first. */
  private final List<Member> chosen = new ArrayList<>();

  private final Set<Integer> owing = new HashSet<>();
  private List<Member> others = List.of();
  private int turn;

  Partners(RandomGenerator random) {
    this.random = random;
  }

  void chooseAmong(List<Member> nodes) {
    others = nodes;
    chosen.retainAll(nodes);
    fill();
  }

  List<Member> all() {
    return chosen;
  }

  /** One in turn, if there is any. It is replaced unless it is heard before the next. */
  List<Member> next() {
    chosen.removeIf(node -> owing.contains(node.id()));
    owing.clear();
    fill();
    if (chosen.isEmpty()) {
      return List.of();
    }
    turn = (turn + 1) % chosen.size();
    owing.add(chosen.get(turn).id());
    return List.of(chosen.get(turn));
  }

  /** Partners that answer may still know only each other, as they do after a split. */
  void replaceOldest() {
    if (others.size() > COUNT) {
      chosen.removeFirst();
      fill();
    }
  }

  void noteHeard(int node) {
    owing.remove(node);
  }

  private void fill() {
    while (chosen.size() < Math.min(COUNT, others.size())) {
      Member drawn = others.get(random.nextInt(others.size()));
      if (!chosen.contains(drawn)) {
        chosen.add(drawn);
      }
    }
  }
}
