package io.steadytail.replica.catchup;

import io.steadytail.replica.ShardStatus.Stage;
import java.util.List;
import java.util.Map;

/** What {@link Recovery} tells a replica that has no fence to do: pull from some, or wait. */
sealed interface Decision {
  /** Count a restart in the current term, and pull from one sealed peer. */
  record ThroughSeal(int source) implements Decision {}

  /**
   * Have every holder reserve a new term, open it, and pull from the other members.
   *
   * @param trustees as in a {@link Plan}
   */
  record NewTerm(List<Integer> sources, Map<Integer, Long> trustees) implements Decision {}

  /** Begin with no fence and no pull, as a founder of a partition that has no past. */
  record Found() implements Decision {}

  /** Stay out, since the others go on without it, and give up what they have deleted (R12). */
  record MakeRoom() implements Decision {}

  /** Ask every node whether it holds the partition, before an accepted loss is acted on (R11). */
  record Canvass(Wait meanwhile) implements Decision {}

  /**
   * Try again later.
   *
   * @param nodes those that it waits for, or whose loss needs accepting
   * @param endsByRemoval it waits for one silent member, and would go on without it at no loss
   */
  record Wait(Stage stage, List<Integer> nodes, boolean endsByRemoval) implements Decision {
    Wait(Stage stage, List<Integer> nodes) {
      this(stage, nodes, false);
    }

    static Wait forPeers(List<Integer> nodes) {
      return new Wait(Stage.WAITING_FOR_PEERS, nodes);
    }
  }
}
