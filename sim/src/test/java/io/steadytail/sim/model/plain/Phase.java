package io.steadytail.sim.model.plain;

import java.util.List;

/** How far the one move has come. Replicas 0 and 1 stay. */
enum Phase {
  BEFORE,
  SWAPPED,
  PROMOTED;

  static final int LEAVER = 2;
  static final int NEWCOMER = 3;
  static final List<Integer> HOLDERS = List.of(0, 1, LEAVER, NEWCOMER);

  List<Integer> members() {
    return List.of(0, 1, this == BEFORE ? LEAVER : NEWCOMER);
  }

  boolean isAfter(Phase other) {
    return compareTo(other) > 0;
  }

  boolean hasMembersOf(Phase other) {
    return (this == BEFORE) == (other == BEFORE);
  }
}
