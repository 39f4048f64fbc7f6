package io.steadytail.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.Operations.Found;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.Verb;
import java.time.Duration;
import java.util.List;

/** Keeps each value in one field of a hash, whose expiry every write renews, as live state is. */
final class AsHashes {
  private static final byte[] FIELD = "state".getBytes(UTF_8);
  private static final Command.Typed GET_ALL = new Command.Typed(Verb.HGETALL, List.of(), 0);

  /** Outlasts any run. */
  private static final long LONG_LIFE_MILLIS = Duration.ofDays(30).toMillis();

  private AsHashes() {}

  static List<Command> write(byte[] value, long ttlMillis) {
    return List.of(
        new Command.Typed(Verb.HSET, List.of(FIELD, value), 0),
        new Command.Expire(Life.after(ttlMillis == 0 ? LONG_LIFE_MILLIS : ttlMillis), 0, false));
  }

  static byte[] read(Found found) {
    var all = (Result.Many) GET_ALL.lookAt(found.content());
    return ((Result.Bytes) all.items().get(1)).value();
  }
}
