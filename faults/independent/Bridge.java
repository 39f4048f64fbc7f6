import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.Expiry;
import io.steadytail.client.Hashes;
import io.steadytail.client.Op;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.RefusedException;
import io.steadytail.client.Sets;
import io.steadytail.client.SortedSets;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.UncertainException;
import io.steadytail.transport.Access;
import io.steadytail.transport.Tls;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Makes one call of the Java client for each line that it reads, and answers in RESP. */
public final class Bridge {
  private final SteadytailClient store;
  private Watched watched;

  private Bridge(SteadytailClient store) {
    this.store = store;
  }

  /** Takes a port, the seeds, and for TLS the authority's file and the password's. */
  public static void main(String[] args) throws IOException {
    var settings = ClientSettings.of(args[1].split(","));
    if (args.length > 2) {
      Tls tls = Tls.trusting(Path.of(args[2]));
      settings = settings.withSecurity(Access.withPasswordFile(tls, "ops", Path.of(args[3])));
    }
    var store = SteadytailClient.connect(settings);
    var server = new ServerSocket(Integer.parseInt(args[0]), 200, InetAddress.getLoopbackAddress());
    while (true) {
      Socket socket = server.accept();
      new Thread(() -> new Bridge(store).serve(socket)).start();
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
      for (String line; (line = in.readLine()) != null && line.endsWith(" ."); ) {
        socket.getOutputStream().write(bytes(answer(line.split(" "))));
      }
    } catch (IOException e) {
      // The caller has recorded its call as unanswered.
    }
  }

  private String answer(String[] words) {
    try {
      return resp(call(words));
    } catch (RefusedException e) {
      return "-REFUSED\r\n";
    } catch (UncertainException e) {
      return "-UNCERTAIN\r\n";
    } catch (RuntimeException e) {
      return "-ERR " + e.toString().replace('\n', ' ') + "\r\n";
    }
  }

  private Object call(String[] w) {
    byte[] key = bytes(w[1]);
    return switch (w[0]) {
      case "get" -> store.get(key);
      case "set" -> put(key, w[2], Expiry.NEVER);
      case "setpx" -> put(key, w[2], new Expiry.After(Long.parseLong(w[3])));
      case "setat" -> put(key, w[2], new Expiry.At(Long.parseLong(w[3])));
      case "del" -> store.delete(key);
      case "setnx" -> store.putIfAbsent(key, bytes(w[2]), Expiry.NEVER);
      case "setxx" -> ok(store.putIfPresent(key, bytes(w[2]), Expiry.NEVER));
      case "cas" -> ok(store.compareAndSet(key, bytes(w[3]), bytes(w[2]), Expiry.NEVER));
      case "delifeq" -> store.compareAndDelete(key, bytes(w[2]));
      case "getset" -> store.getAndPut(key, bytes(w[2]), Expiry.NEVER);
      case "getdel" -> store.getAndDelete(key);
      case "append" -> store.append(key, bytes(w[2]));
      case "incrby" -> store.increment(key, Long.parseLong(w[2]));
      case "pexpire" -> store.expire(key, new Expiry.After(Long.parseLong(w[2])));
      case "hset" -> store.run(key, Hashes.put(bytes(w[2]), bytes(w[3])));
      case "hdel" -> store.run(key, Hashes.remove(bytes(w[2])));
      case "hincrby" -> store.run(key, Hashes.increment(bytes(w[2]), Long.parseLong(w[3])));
      case "hgetall" -> store.run(key, Hashes.getAll());
      case "sadd" -> store.run(key, Sets.add(bytes(w[2])));
      case "srem" -> store.run(key, Sets.remove(bytes(w[2])));
      case "smembers" -> store.run(key, Sets.members());
      case "zadd" -> store.run(key, SortedSets.put(bytes(w[3]), Long.parseLong(w[2])));
      case "zincrby" -> store.run(key, SortedSets.increment(bytes(w[3]), Long.parseLong(w[2])));
      case "zpopmin" -> store.run(key, SortedSets.popLowest(1));
      case "zrange" -> store.run(key, SortedSets.range(0, -1));
      case "watch" -> {
        watched = store.watch(key);
        yield "OK";
      }
      case "exec" ->
          ok(store.run(key, Op.put(bytes(w[2]), Expiry.NEVER).ifUnchanged(watched)).isPresent());
      default -> throw new IllegalArgumentException(w[0]);
    };
  }

  private String put(byte[] key, String value, Expiry expiry) {
    store.put(key, bytes(value), expiry);
    return "OK";
  }

  private static String ok(boolean applied) {
    return applied ? "OK" : null;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  private static String resp(Object result) {
    return switch (result) {
      case null -> "$-1\r\n";
      case String text -> "$" + text.length() + "\r\n" + text + "\r\n";
      case byte[] value -> resp(new String(value, ISO_8859_1));
      case Boolean yes -> resp(yes ? 1 : 0);
      case Double score -> resp(Long.toString(score.longValue()));
      case Number number -> ":" + number + "\r\n";
      case Hashes.Field field -> resp(List.of(field.name(), field.value()));
      case SortedSets.Scored scored -> resp(List.of(scored.member(), scored.score()));
      case List<?> all ->
          "*" + all.size() + "\r\n" + all.stream().map(Bridge::resp).collect(Collectors.joining());
      default -> throw new IllegalArgumentException(result.toString());
    };
  }
}
