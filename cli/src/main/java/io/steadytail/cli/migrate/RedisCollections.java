package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.collection.Table;
import io.steadytail.protocol.collection.WholeValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Protocol.Command;

/** Reads the hashes, sets and sorted sets among a Redis server's keys. */
final class RedisCollections {
  /** For a collection whose memory the server does not tell. */
  private static final long GUESSED_BYTES = 16 << 20;

  /** A scan may give a member twice, so only this much shows that a collection can't fit. */
  private static final long FAR_TOO_MANY_BYTES = 2L * Limits.MAX_PAGED_BYTES;

  /** A number that takes two bytes of memory is spelt out in a reply, and framed. */
  private static final int REPLY_BYTES_PER_WORD = 32;

  private static final long LASTING = -1;
  private static final long GONE = -2;

  private final Connection connection;
  private final RedisSource.Sink sink;
  private final SourceRoom room;
  private final List<byte[]> changed;

  private record Key(byte[] name, ValueType type) {
    Command choose(Command forHash, Command forSet, Command forSortedSet) {
      return switch (type) {
        case HASH -> forHash;
        case SET -> forSet;
        default -> forSortedSet;
      };
    }
  }

  private record Sized(Key key, long members, long memoryBytes) {
    long replyBytes() {
      long words = key.type() == ValueType.SET ? members : 2 * members;
      return memoryBytes + words * REPLY_BYTES_PER_WORD + RedisSource.REPLY_BYTES_PER_KEY;
    }
  }

  private record Copy(Key key, List<byte[]> words, RedisSource.Life life) {}

  /** Keys that change under the reading, and so must be read again, are added to the list. */
  RedisCollections(
      Connection connection, RedisSource.Sink sink, SourceRoom room, List<byte[]> changed) {
    this.changed = changed;
    this.connection = connection;
    this.sink = sink;
    this.room = room;
  }

  /** Sizes come first, so that no more is asked for than the source has room for. */
  void read(List<byte[]> names) {
    List<Sized> readable = new ArrayList<>();
    for (Sized each : sizesOf(collectionsAmong(names))) {
      byte[] name = each.key().name();
      if (name.length > Limits.MAX_KEY_BYTES) {
        sink.leftOut(name, Omission.TOO_LARGE);
      } else if (!room.takes(each.replyBytes())) {
        sink.leftOut(name, Omission.NO_ROOM);
      } else if (each.memoryBytes() > FAR_TOO_MANY_BYTES && provesTooLarge(each)) {
        sink.leftOut(name, Omission.TOO_LARGE);
      } else {
        readable.add(each);
      }
    }
    for (List<Sized> batch : room.batches(readable, Sized::replyBytes)) {
      copy(batch.stream().map(Sized::key).toList());
    }
  }

  private List<Key> collectionsAmong(List<byte[]> names) {
    names.forEach(name -> connection.sendCommand(Command.TYPE, name));
    List<Object> types = connection.getMany(names.size());
    List<Key> keys = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      String word = new String((byte[]) RedisSource.checked(types.get(i)), UTF_8);
      ValueType type = ValueType.ofRedisName(word);
      if (type == ValueType.STRING) {
        changed.add(names.get(i));
      } else if (type != null) {
        keys.add(new Key(names.get(i), type));
      } else if (!word.equals("none")) {
        sink.leftOut(names.get(i), Omission.OTHER_TYPE);
      }
    }
    return keys;
  }

  /** Counts come first, since Redis would stall while it measured millions of members. */
  private List<Sized> sizesOf(List<Key> keys) {
    for (Key key : keys) {
      connection.sendCommand(key.choose(Command.HLEN, Command.SCARD, Command.ZCARD), key.name());
    }
    Iterator<Object> counts = connection.getMany(keys.size()).iterator();
    List<Sized> counted = new ArrayList<>();
    for (Key key : keys) {
      Object members = counts.next();
      if (RedisSource.isWrongType(members)) {
        changed.add(key.name());
      } else if ((Long) members > Table.MAX_PAGED_SIZE) {
        sink.leftOut(key.name(), Omission.TOO_LARGE);
      } else {
        // Some hosts turn MEMORY off.
        counted.add(new Sized(key, (Long) members, GUESSED_BYTES));
      }
    }
    for (Sized each : counted) {
      connection.sendCommand(
          Command.MEMORY, ascii("USAGE"), each.key().name(), ascii("SAMPLES"), ascii(0));
    }
    Iterator<Object> usages = connection.getMany(counted.size()).iterator();
    counted.replaceAll(
        each ->
            usages.next() instanceof Long known
                ? new Sized(each.key(), each.members(), known)
                : each);
    return counted;
  }

  /** Reads in pieces until far too much has come. */
  private boolean provesTooLarge(Sized suspect) {
    Key key = suspect.key();
    Command scan = key.choose(Command.HSCAN, Command.SSCAN, Command.ZSCAN);
    long count = Math.max(1, room.batchBytes() * suspect.members() / suspect.replyBytes());
    byte[] cursor = ascii(0);
    long bytes = 0;
    do {
      connection.sendCommand(scan, key.name(), cursor, ascii("COUNT"), ascii(count));
      Object reply = connection.getMany(1).getFirst();
      if (RedisSource.isWrongType(reply)) {
        return false;
      }
      List<?> page = (List<?>) reply;
      cursor = (byte[]) page.getFirst();
      bytes += wordsOf(page.getLast()).mapToLong(word -> word.length).sum();
    } while (bytes <= FAR_TOO_MANY_BYTES && !Arrays.equals(cursor, ascii(0)));
    return bytes > FAR_TOO_MANY_BYTES;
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
        changed.add(keys.get(i).name());
      } else if (ttlMillis != GONE) {
        copies.add(
            new Copy(
                keys.get(i),
                wordsOf(found.getFirst()).toList(),
                new RedisSource.Life(ttlMillis, heardNanos)));
      }
    }
    return copies;
  }

  private void copy(List<Key> keys) {
    List<Copy> hashes = new ArrayList<>();
    for (Copy copy : fetch(keys)) {
      if (copy.key().type() == ValueType.HASH && !copy.words().isEmpty()) {
        hashes.add(copy);
      } else {
        encode(copy);
      }
    }
    for (Copy hash : hashes) {
      int fields = hash.words().size() / 2;
      Stream<byte[]> names = IntStream.range(0, fields).mapToObj(i -> hash.words().get(2 * i));
      connection.sendCommand(
          Command.HPTTL,
          Stream.concat(Stream.of(hash.key().name(), ascii("FIELDS"), ascii(fields)), names)
              .toArray(byte[][]::new));
    }
    Iterator<Object> replies = connection.getMany(hashes.size()).iterator();
    hashes.forEach(hash -> copyIfLasting(hash, livesIn(replies.next())));
  }

  /**
   * A hash whose fields expire is left out, since here they never would. A field that has gone
   * since it was read may have been such a one.
   */
  private void copyIfLasting(Copy hash, List<Long> lives) {
    if (lives.stream().allMatch(life -> life == LASTING)) {
      encode(hash);
    } else if (lives.stream().anyMatch(life -> life >= 0)) {
      sink.leftOut(hash.key().name(), Omission.EXPIRING_FIELDS);
    } else {
      changed.add(hash.key().name());
    }
  }

  /** A server that doesn't know the command has no fields that expire. */
  private static List<Long> livesIn(Object reply) {
    if (RedisSource.says(reply, "unknown command")) {
      return List.of();
    }
    return RedisSource.isWrongType(reply)
        ? List.of(GONE)
        : ((List<?>) reply).stream().map(Long.class::cast).toList();
  }

  private void encode(Copy copy) {
    List<byte[]> words = copy.words();
    if (words.isEmpty()) {
      return; // All its fields have expired.
    }
    byte[] value = WholeValues.pack(copy.key().type(), words);
    if (value == null) {
      sink.leftOut(copy.key().name(), Omission.TOO_LARGE);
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
