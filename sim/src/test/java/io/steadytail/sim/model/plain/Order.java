package io.steadytail.sim.model.plain;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Searches for an order of the operations that explains every read, and sees no versions. A failed
 * write may take effect late, but not after an acknowledged write that began after its end.
 */
final class Order {
  private final List<Operation> operations;
  private final Set<State> tried = new HashSet<>();

  /**
   * @param settled a bit for each operation that has taken effect, or never can
   */
  private record State(int settled, int value, boolean expires) {}

  private Order(List<Operation> operations) {
    this.operations = operations;
  }

  static boolean exists(List<Operation> all) {
    List<Operation> effective =
        all.stream()
            .filter(each -> each.succeeded || (each instanceof Write && each.hasSent()))
            .toList();
    return new Order(effective).extend(new State(0, Copy.NO_VALUE, false));
  }

  private boolean extend(State state) {
    int firstEnd = Operation.NEVER;
    for (int i = 0; i < operations.size(); i++) {
      if ((state.settled & 1 << i) == 0 && operations.get(i).succeeded) {
        firstEnd = Math.min(firstEnd, operations.get(i).end);
      }
    }
    if (firstEnd == Operation.NEVER) {
      return true;
    }
    if (!tried.add(state)) {
      return false;
    }
    for (int i = 0; i < operations.size(); i++) {
      if ((state.settled & 1 << i) == 0 && operations.get(i).start <= firstEnd && place(state, i)) {
        return true;
      }
    }
    return false;
  }

  private boolean place(State state, int index) {
    int settled = state.settled | 1 << index;
    if (operations.get(index) instanceof Write write) {
      return extend(new State(settled | overruledBy(write), write.value, write.expires));
    }
    int read = ((Read) operations.get(index)).value;
    if (read == state.value) {
      return extend(new State(settled, read, state.expires));
    }
    return state.expires && read == Copy.NO_VALUE && extend(new State(settled, read, false));
  }

  private int overruledBy(Write write) {
    int set = 0;
    for (int i = 0; i < operations.size(); i++) {
      set |= write.succeeded && operations.get(i).end < write.start ? 1 << i : 0;
    }
    return set;
  }
}
