import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.steadytail.client.RefusedException;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.UncertainException;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Sends Redis commands as one call: through a Java client, a gateway or a node's Redis port. */
final class Caller {
  static final int JAVA = 0;
  static final int GATEWAY = 1;
  static final int NODE = 2;
  private static final String RUN_ALL =
      "local r, i = {}, 1 while ARGV[i] do local n = tonumber(ARGV[i])"
          + " r[#r + 1] = redis.call(unpack(ARGV, i + 1, i + n)) i = i + n + 1 end return r";

  /** Each reply is null, a string, a Long or a list of those. */
  record Result(Entry.Outcome outcome, int route, long start, long end, List<?> replies) {
    boolean isOk() {
      return outcome == Entry.Outcome.OK;
    }
  }

  private record Failure(String text) {}

  private record Link(Socket socket, InputStream in) {}

  private final List<SteadytailClient> clients;
  private final int firstPort;
  private final Map<Integer, Link> links = new HashMap<>();

  Caller(List<SteadytailClient> clients, int firstPort) {
    this.clients = clients;
    this.firstPort = firstPort;
  }

  static boolean chance(double share) {
    return ThreadLocalRandom.current().nextDouble() < share;
  }

  static int below(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  Result call(int route, boolean asScript, List<List<String>> commands) {
    int port = firstPort + (route == GATEWAY ? 50 : below(5));
    Link link = route == JAVA ? null : linkTo(port);
    long start = Load.now();
    if (link == null && route != JAVA) {
      return call(GATEWAY, asScript, commands);
    } else if (link == null) {
      SteadytailClient store = clients.get(below(clients.size()));
      return resultOf(commands, start, () -> JavaCalls.run(store, commands));
    }
    try {
      List<?> replies = exchange(link, asScript, commands);
      for (Object reply : replies) {
        if (reply instanceof Failure(String text)) {
          return new Result(outcomeOf(text, commands), route, start, Load.now(), List.of());
        }
      }
      return new Result(Entry.Outcome.OK, route, start, Load.now(), replies);
    } catch (IOException e) {
      try (var _ = links.remove(port).socket()) {
        return new Result(Entry.Outcome.UNANSWERED, route, start, Load.now(), List.of());
      } catch (IOException again) {
        throw new IllegalStateException(again);
      }
    }
  }

  /** Starts a plain GET or SET, so that one thread can have many under way. */
  CompletableFuture<Result> start(List<String> words) {
    SteadytailClient store = clients.get(below(clients.size()));
    byte[] key = JavaCalls.bytes(words.get(1));
    long start = Load.now();
    CompletableFuture<?> call =
        words.size() == 2
            ? store.getAsync(key)
            : store.putAsync(key, JavaCalls.bytes(words.get(2)));
    return call.handle(
        (reply, failure) ->
            resultOf(
                List.of(words),
                start,
                () -> {
                  if (failure != null) {
                    throw (RuntimeException) failure;
                  }
                  return Collections.singletonList(JavaCalls.plain(reply));
                }));
  }

  private static Result resultOf(List<List<String>> commands, long start, Supplier<List<?>> call) {
    Entry.Outcome outcome;
    try {
      List<?> replies = call.get();
      return new Result(Entry.Outcome.OK, JAVA, start, Load.now(), replies);
    } catch (RefusedException e) {
      outcome = Entry.Outcome.REFUSED;
    } catch (UncertainException e) {
      outcome = Entry.Outcome.UNCERTAIN;
    } catch (RuntimeException e) {
      outcome = outcomeOf(e.toString(), commands);
    }
    return new Result(outcome, JAVA, start, Load.now(), List.of());
  }

  private static Entry.Outcome outcomeOf(String error, List<List<String>> commands) {
    if (error.startsWith("REFUSED") || error.startsWith("UNCERTAIN")) {
      return Entry.Outcome.valueOf(error.split(" ")[0]);
    }
    System.out.println("unexpected: " + error + " for " + commands.getFirst().subList(0, 2));
    return Entry.Outcome.ERROR;
  }

  private Link linkTo(int port) {
    return links.computeIfAbsent(
        port,
        _ -> {
          try {
            var socket = new Socket();
            socket.connect(new InetSocketAddress("127.0.0.1", port), 500);
            socket.setSoTimeout(10_000);
            socket.setTcpNoDelay(true);
            return new Link(socket, new BufferedInputStream(socket.getInputStream()));
          } catch (IOException e) {
            return null;
          }
        });
  }

  private static List<?> exchange(Link link, boolean asScript, List<List<String>> commands)
      throws IOException {
    List<List<String>> sent = new ArrayList<>(commands);
    boolean isOneMget = commands.size() > 1 && !asScript && JavaCalls.all(commands, "GET");
    boolean isOneMset = commands.size() > 1 && !asScript && JavaCalls.all(commands, "SET");
    if (asScript) {
      var words = new ArrayList<>(List.of("EVAL", RUN_ALL, "1", commands.getFirst().get(1)));
      for (List<String> command : commands) {
        words.add(Integer.toString(command.size()));
        words.addAll(command);
      }
      sent = List.of(words);
    } else if (isOneMget || isOneMset) {
      var words = new ArrayList<>(List.of(isOneMget ? "MGET" : "MSET"));
      commands.forEach(command -> words.addAll(command.subList(1, command.size())));
      sent = List.of(words);
    } else if (commands.size() > 1) {
      sent.addFirst(List.of("MULTI"));
      sent.addLast(List.of("EXEC"));
    }
    var out = new StringBuilder();
    for (List<String> words : sent) {
      out.append('*').append(words.size()).append("\r\n");
      words.forEach(
          w -> out.append('$').append(w.length()).append("\r\n").append(w).append("\r\n"));
    }
    link.socket.getOutputStream().write(out.toString().getBytes(ISO_8859_1));
    Object reply = null;
    for (int i = 0; i < sent.size(); i++) {
      Object next = read(link.in);
      reply = reply instanceof Failure ? reply : next;
    }
    boolean isJoint = (asScript || commands.size() > 1) && reply instanceof List;
    return isJoint ? (List<?>) reply : Collections.nCopies(commands.size(), reply);
  }

  private static Object read(InputStream in) throws IOException {
    var line = new StringBuilder();
    for (int next; (next = in.read()) != '\n'; line.append((char) next)) {
      if (next < 0) {
        throw new EOFException();
      }
    }
    String rest = line.substring(1, line.length() - 1);
    return switch (line.charAt(0)) {
      case '+' -> rest;
      case '-' -> new Failure(rest);
      case ':' -> Long.valueOf(rest);
      case '$' -> rest.equals("-1") ? null : readText(in, Integer.parseInt(rest));
      default -> {
        List<Object> all = new ArrayList<>();
        for (int i = Integer.parseInt(rest); i > 0; i--) {
          all.add(read(in));
        }
        yield all;
      }
    };
  }

  private static String readText(InputStream in, int length) throws IOException {
    byte[] bytes = in.readNBytes(length + 2);
    if (bytes.length < length + 2) {
      throw new EOFException();
    }
    return new String(bytes, 0, length, ISO_8859_1);
  }
}
