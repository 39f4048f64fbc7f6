import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.client.Expiry;
import io.steadytail.client.Hashes;
import io.steadytail.client.Op;
import io.steadytail.client.Sets;
import io.steadytail.client.SortedSets;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Does with the Java client what Redis commands say, and gives the replies that Redis would. */
final class JavaCalls {
  private JavaCalls() {}

  static boolean all(List<List<String>> commands, String verb) {
    return commands.stream().allMatch(command -> command.getFirst().equals(verb));
  }

  static List<?> run(SteadytailClient store, List<List<String>> commands) {
    if (commands.size() == 1) {
      return Collections.singletonList(plain(single(store, commands.getFirst())));
    }
    if (all(commands, "GET")) {
      return (List<?>) plain(store.getAll(commands.stream().map(w -> bytes(w.get(1))).toList()));
    }
    List<Object> replies = new ArrayList<>();
    Transaction<?> whole = null;
    for (List<String> words : commands) {
      Transaction<?> part = op(words).at(bytes(words.get(1)));
      whole = whole == null ? part : whole.with(part, Pair::new);
    }
    Object rest = store.run(whole);
    for (; rest instanceof Pair(Object first, Object second); rest = first) {
      replies.addFirst(plain(second));
    }
    replies.addFirst(plain(rest));
    return replies;
  }

  private record Pair(Object first, Object second) {}

  private static Object single(SteadytailClient store, List<String> w) {
    byte[] key = bytes(w.get(1));
    byte[] value = w.size() > 2 ? bytes(w.get(2)) : null;
    return switch (w.getFirst()) {
      case "GET" -> store.get(key);
      case "DEL" -> store.delete(key);
      case "GETDEL" -> store.getAndDelete(key);
      case "GETSET" -> store.getAndPut(key, value, Expiry.NEVER);
      case "SETNX" -> store.putIfAbsent(key, value, Expiry.NEVER);
      case "APPEND" -> store.append(key, value);
      case "PEXPIRE" -> store.expire(key, new Expiry.After(Long.parseLong(w.get(2))));
      case "SET" -> set(store, key, value, w);
      default -> store.run(key, op(w));
    };
  }

  private static String set(SteadytailClient store, byte[] key, byte[] value, List<String> w) {
    switch (w.size() > 3 ? w.get(3) : "") {
      case "IFEQ" -> {
        return store.compareAndSet(key, bytes(w.get(4)), value, Expiry.NEVER) ? "OK" : null;
      }
      case "PX" -> store.put(key, value, new Expiry.After(Long.parseLong(w.get(4))));
      case "PXAT" -> store.put(key, value, new Expiry.At(Long.parseLong(w.get(4))));
      default -> store.put(key, value);
    }
    return "OK";
  }

  static Op<?> op(List<String> w) {
    byte[][] rest = w.stream().skip(2).map(JavaCalls::bytes).toArray(byte[][]::new);
    return switch (w.getFirst()) {
      case "GET" -> Op.get();
      case "SET" -> Op.put(rest[0], Expiry.NEVER);
      case "DEL" -> Op.delete();
      case "HSET" -> Hashes.putAll(pairs(rest, Hashes.Field::new));
      case "HDEL" -> Hashes.remove(rest);
      case "HGET" -> Hashes.get(rest[0]);
      case "HGETALL" -> Hashes.getAll();
      case "HLEN" -> Hashes.size();
      case "SADD" -> Sets.add(rest);
      case "SREM" -> Sets.remove(rest);
      case "SISMEMBER" -> Sets.contains(rest[0]);
      case "SMEMBERS" -> Sets.members();
      case "SCARD" -> Sets.size();
      case "ZADD" ->
          SortedSets.putAll(pairs(rest, (s, m) -> new SortedSets.Scored(m, Long.valueOf(text(s)))));
      case "ZREM" -> SortedSets.remove(rest);
      case "ZSCORE" -> SortedSets.score(rest[0]);
      case "ZRANGE" -> SortedSets.range(0, Integer.parseInt(w.get(3)));
      case "ZCARD" -> SortedSets.size();
      default -> throw new IllegalArgumentException(w.getFirst());
    };
  }

  private static <T> List<T> pairs(byte[][] words, BiFunction<byte[], byte[], T> pair) {
    return IntStream.range(0, words.length / 2)
        .mapToObj(i -> pair.apply(words[2 * i], words[2 * i + 1]))
        .toList();
  }

  static Object plain(Object result) {
    return switch (result) {
      case null -> null;
      case byte[] value -> text(value);
      case Optional<?> some -> plain(some.orElse(null));
      case Boolean yes -> yes ? 1L : 0L;
      case Double score -> Long.toString(score.longValue());
      case Number number -> number.longValue();
      case List<?> all -> {
        List<Object> flat = new ArrayList<>();
        for (Object each : all) {
          switch (each) {
            case Hashes.Field f -> Collections.addAll(flat, text(f.name()), text(f.value()));
            case SortedSets.Scored s ->
                Collections.addAll(flat, text(s.member()), plain(s.score()));
            case null, default -> flat.add(plain(each));
          }
        }
        yield flat;
      }
      default -> result;
    };
  }

  static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
