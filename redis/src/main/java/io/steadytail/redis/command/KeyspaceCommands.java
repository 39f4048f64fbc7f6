package io.steadytail.redis.command;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.Failures;
import io.steadytail.redis.pipeline.KeyFilter;
import io.steadytail.redis.pipeline.WalkCall;
import io.steadytail.redis.pipeline.WalkCall.Purpose;
import java.util.List;

/** The commands that visit every key of the cluster. */
final class KeyspaceCommands {
  private KeyspaceCommands() {}

  static Call keys(Session session, Arguments words) {
    return walk(session, Purpose.LIST, ReadCommands.patternOf(words.bytes(1)));
  }

  static Call count(Session session) {
    return walk(session, Purpose.COUNT, KeyFilter.ALL);
  }

  /** {@code ASYNC} waits too: in Redis the keys are gone by the reply either way. */
  static Call flush(Session session, Arguments words) {
    if (words.count() > 2
        || (words.count() == 2 && !List.of("sync", "async").contains(words.keyword(1)))) {
      throw Rejected.syntax();
    }
    return walk(session, Purpose.DELETE, KeyFilter.ALL);
  }

  private static Call walk(Session session, Purpose purpose, KeyFilter wanted) {
    ClusterMap map = session.host.maps().current();
    if (map == null) {
      throw new Rejected(Failures.refused("there is no cluster map yet"));
    }
    return new WalkCall(purpose, wanted, session.host.walks(), map);
  }
}
