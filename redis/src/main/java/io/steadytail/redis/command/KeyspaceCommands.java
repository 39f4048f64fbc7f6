package io.steadytail.redis.command;

import static io.steadytail.protocol.net.Rights.ADMIN;
import static io.steadytail.protocol.net.Rights.READ;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.redis.command.Command.Keys;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.Failures;
import io.steadytail.redis.pipeline.KeyFilter;
import io.steadytail.redis.pipeline.WalkCall;
import io.steadytail.redis.pipeline.WalkCall.Purpose;
import io.steadytail.redis.resp.Resp;
import java.util.List;

/** The commands that visit every key of the cluster. */
final class KeyspaceCommands {
  private KeyspaceCommands() {}

  static void register(Registry table) {
    table.add(new Command("keys", 2, Keys.NONE, READ, KeyspaceCommands::keys));
    table.add(new Command("dbsize", 1, Keys.NONE, READ, (session, _) -> count(session)));
    table.add(new Command("flushdb", -1, Keys.NONE, ADMIN, KeyspaceCommands::flush));
    table.add(new Command("flushall", -1, Keys.NONE, ADMIN, KeyspaceCommands::flush));
    table.local("randomkey", 1, (_, _) -> Resp.error("ERR RANDOMKEY is not supported; use SCAN"));

    table.refuse("sorting by command; use a sorted set", "sort sort_ro");
    table.refuse("dumps, encodings or times of access", "dump restore migrate object touch");
    table.refuse("other databases", "move swapdb");
  }

  private static Call keys(Session session, Arguments words) {
    return walk(session, Purpose.LIST, ReadCommands.patternOf(words.bytes(1)));
  }

  private static Call count(Session session) {
    return walk(session, Purpose.COUNT, KeyFilter.ALL);
  }

  /** {@code ASYNC} waits too: in Redis the keys are gone by the reply either way. */
  private static Call flush(Session session, Arguments words) {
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
