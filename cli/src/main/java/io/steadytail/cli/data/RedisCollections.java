package io.steadytail.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Command.Typed;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.collection.Table;
import io.steadytail.protocol.collection.Verb;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Protocol.Command;

/** Reads the hashes, sets and sorted sets among a Redis server's keys. */
final class RedisCollections {
  /** Redis takes less memory than this for any collection that is within the limits. */
  private static final long MAX_MEMORY_BYTES = 16 << 20;

  private final Connection connection;
  private final RedisSource.Sink sink;

  private record Key(byte[] name, ValueType type) {}

  private record Copy(Key key, List<byte[]> words, RedisSource.Life life) {}

  RedisCollections(Connection connection, RedisSource.Sink sink) {
    this.connection = connection;
    this.sink = sink;
  }

  /** Sizes come first, so that about {@code mostBytes} are asked for at once. */
  void read(List<byte[]> names, long mostBytes) {
    List<Key> keys = fewEnough(collectionsAmong(names));
    keys.forEach(
        key ->
            connection.sendCommand(
                Command.MEMORY, ascii("USAGE"), key.name(), ascii("SAMPLES"), ascii(0)));
    List<Object> sizes = connection.getMany(keys.size());
    List<Key> batch = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < keys.size(); i++) {
      // Some hosts turn MEMORY off.
      long size = sizes.get(i) instanceof Long known ? known : MAX_MEMORY_BYTES;
      if (size > MAX_MEMORY_BYTES) {
        sink.tooLarge(keys.get(i).name());
      } else {
        batch.add(keys.get(i));
        bytes += size;
      }
      if (bytes >= mostBytes || i + 1 == keys.size()) {
        handOver(fetch(batch));
        batch.clear();
        bytes = 0;
      }
    }
  }

  private List<Key> collectionsAmong(List<byte[]> names) {
    names.forEach(name -> connection.sendCommand(Command.TYPE, name));
    List<Object> types = connection.getMany(names.size());
    List<Key> keys = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      String word = new String((byte[]) RedisSource.checked(types.get(i)), UTF_8);
      ValueType type = ValueType.ofRedisName(word);
      if (type != null && type != ValueType.STRING) {
        keys.add(new Key(names.get(i), type));
      } else if (!word.equals("none")) {
        sink.otherType(names.get(i));
      }
    }
    return keys;
  }

  private List<Key> fewEnough(List<Key> keys) {
    for (Key key : keys) {
      connection.sendCommand(
          switch (key.type()) {
            case HASH -> Command.HLEN;
            case SET -> Command.SCARD;
            default -> Command.ZCARD;
          },
          key.name());
    }
    List<Object> counts = connection.getMany(keys.size());
    List<Key> kept = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      if (RedisSource.isWrongType(counts.get(i))) {
        sink.otherType(key.name());
      } else if (key.name().length > Limits.MAX_KEY_BYTES
          || (Long) counts.get(i) > Table.MAX_SIZE) {
        sink.tooLarge(key.name());
      } else {
        kept.add(key);
      }
    }
    return kept;
  }

  /** A transaction for each key, so that a value never gets the expiry of another. */
  private List<Copy> fetch(List<Key> keys) {
    for (Key key : keys) {
      connection.sendCommand(Command.MULTI);
      switch (key.type()) {
        case HASH -> connection.sendCommand(Command.HGETALL, key.name());
        case SET -> connection.sendCommand(Command.SMEMBERS, key.name());
        default ->
            connection.sendCommand(
                Command.ZRANGE, key.name(), ascii(0), ascii(-1), ascii("WITHSCORES"));
      }
      connection.sendCommand(Command.PTTL, key.name());
      connection.sendCommand(Command.EXEC);
    }
    List<Object> replies = connection.getMany(4 * keys.size());
    long heardNanos = System.nanoTime();
    replies.forEach(RedisSource::checked);
    List<Copy> copies = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      List<?> found = (List<?>) replies.get(4 * i + 3);
      long ttlMillis = (Long) RedisSource.checked(found.getLast());
      if (RedisSource.isWrongType(found.getFirst())) {
        sink.otherType(keys.get(i).name());
      } else if (ttlMillis != -2) {
        copies.add(
            new Copy(
                keys.get(i),
                wordsOf(found.getFirst()).toList(),
                new RedisSource.Life(ttlMillis, heardNanos)));
      }
    }
    return copies;
  }

  /** A hash whose fields expire is left out, since here they never would. */
  private void handOver(List<Copy> copies) {
    List<Copy> hashes =
        copies.stream().filter(copy -> copy.key().type() == ValueType.HASH).toList();
    for (Copy hash : hashes) {
      int fields = hash.words().size() / 2;
      Stream<byte[]> names = IntStream.range(0, fields).mapToObj(i -> hash.words().get(2 * i));
      connection.sendCommand(
          Command.HPTTL,
          Stream.concat(Stream.of(hash.key().name(), ascii("FIELDS"), ascii(fields)), names)
              .toArray(byte[][]::new));
    }
    // A server that doesn't know the command has no such fields.
    Iterator<Object> lives = connection.getMany(hashes.size()).iterator();
    for (Copy copy : copies) {
      if (copy.key().type() == ValueType.HASH
          && lives.next() instanceof List<?> each
          && each.stream().anyMatch(millis -> (Long) millis >= 0)) {
        sink.otherType(copy.key().name());
      } else if (!copy.words().isEmpty()) {
        encode(copy);
      }
    }
  }

  private void encode(Copy copy) {
    List<byte[]> words = copy.words();
    Typed add =
        switch (copy.key().type()) {
          case HASH -> new Typed(Verb.HSET, words, 0);
          case SET -> new Typed(Verb.SADD, words, 0);
          // ZADD takes each score before its member.
          default ->
              new Typed(
                  Verb.ZADD,
                  IntStream.range(0, words.size()).mapToObj(i -> words.get(i ^ 1)).toList(),
                  0);
        };
    byte[] value = Commands.apply(List.of(add), Content.ABSENT, 0).result().value();
    if (value == null) {
      sink.tooLarge(copy.key().name());
    } else {
      sink.value(copy.key().name(), copy.key().type(), value, copy.life());
    }
  }

  /** Flattens a reply in either version of the protocol. */
  private static Stream<byte[]> wordsOf(Object reply) {
    return switch (reply) {
      case byte[] word -> Stream.of(word);
      case List<?> items -> items.stream().flatMap(RedisCollections::wordsOf);
      case Map.Entry<?, ?> pair -> wordsOf(List.of(pair.getKey(), pair.getValue()));
      default -> Stream.of(ascii(reply));
    };
  }

  private static byte[] ascii(Object word) {
    return word.toString().getBytes(UTF_8);
  }
}
