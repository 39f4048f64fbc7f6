package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import redis.clients.jedis.params.ScanParams;

/** Lists one server's keys. Its cursor stays good on a new connection to the same process. */
final class RedisScan {
  final RedisLink link;

  private final Scope scope;
  private byte[] cursor = ScanParams.SCAN_POINTER_START_BINARY;
  private boolean done;

  RedisScan(RedisLink link, Scope scope) {
    this.link = link;
    this.scope = scope;
  }

  boolean isDone() {
    return done;
  }

  List<byte[]> next() {
    var wanted = new ScanParams().match(scope.pattern().getBytes(UTF_8));
    var page =
        link.call(
            redis -> redis.scan(cursor, wanted.count(RedisServers.roomOf(redis, true).pageKeys())));
    cursor = page.getCursorAsBytes();
    done = page.isCompleteIteration();
    return page.getResult();
  }
}
