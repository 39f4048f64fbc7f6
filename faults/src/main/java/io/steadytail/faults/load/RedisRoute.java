package io.steadytail.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.faults.history.Op.Kind;
import io.steadytail.faults.history.Op.Outcome;
import io.steadytail.transport.Credentials;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.DefaultJedisSocketFactory;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.exceptions.JedisAccessControlException;
import redis.clients.jedis.exceptions.JedisClusterException;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisMovedDataException;

/** The Redis protocol, on one bare connection at a time, with the requests pipelined. */
final class RedisRoute implements Route {
  private static final int TIMEOUT_MILLIS = 3_000;

  private final String name;
  private final Supplier<List<String>> addresses;
  private final ToIntFunction<String> withdrawals;
  private final SignIn signIn;
  private boolean mayBeRedirected;
  private boolean usesScripts;
  private String address = "";
  private int withdrawalsBefore;
  private @Nullable Connection connection;
  private @Nullable Credentials signedInAs;

  RedisRoute(String name, Supplier<List<String>> addresses, SignIn signIn) {
    this(name, addresses, _ -> 0, signIn);
  }

  /**
   * As behind a load balancer, a connection ends when its address is withdrawn. A client that was
   * idle until the address came back can tell that only by the count of its {@code withdrawals}.
   */
  RedisRoute(
      String name,
      Supplier<List<String>> addresses,
      ToIntFunction<String> withdrawals,
      SignIn signIn) {
    this.withdrawals = withdrawals;
    this.signIn = signIn;
    this.name = name;
    this.addresses = addresses;
  }

  static RedisRoute toShard(String address, SignIn signIn) {
    var route = new RedisRoute("shard", () -> List.of(address), signIn);
    route.mayBeRedirected = true;
    return route;
  }

  /** The same way, on which calls go as scripts. */
  RedisRoute withScripts() {
    var route = new RedisRoute("script", addresses, withdrawals, signIn);
    route.usesScripts = true;
    return route;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public List<Answer> send(List<Request> requests) {
    Outcome ifBroken = Outcome.REFUSED;
    try {
      Connection open = connect();
      ifBroken = Outcome.UNANSWERED;
      requests.forEach(request -> write(open, request));
      return requests.stream()
          .map(request -> answer(request, verdict(open.getMany(replyCount(request)))))
          .toList();
    } catch (JedisConnectionException e) {
      close();
      return Collections.nCopies(requests.size(), Answer.failed(ifBroken, e));
    }
  }

  /** The last reply, unless it only says that a transaction had an earlier error. */
  private static @Nullable Object verdict(List<Object> replies) {
    return replies.getLast() instanceof JedisDataException last
            && String.valueOf(last.getMessage()).startsWith("EXECABORT")
        ? replies.stream().filter(JedisDataException.class::isInstance).findFirst().orElseThrow()
        : replies.getLast();
  }

  /** Empty if the node can't be reached, or has no map yet. */
  Optional<List<?>> clusterSlots() {
    try {
      Connection open = connect();
      open.sendCommand(Command.CLUSTER, "SLOTS");
      return Optional.of((List<?>) open.getOne());
    } catch (JedisConnectionException | JedisClusterException _) {
      close();
      return Optional.empty();
    }
  }

  /** That of the last {@link #connect}, which may choose another each time. */
  Connection lastConnection() {
    return Objects.requireNonNull(connection);
  }

  Connection connect() {
    List<String> choices = addresses.get();
    var random = ThreadLocalRandom.current();
    // The manual has Redis clients take up a new password before the old one is retired.
    Credentials user = signIn.access().credentials();
    if (connection == null
        || !Objects.equals(user, signedInAs)
        || !choices.contains(address)
        || withdrawals.applyAsInt(address) != withdrawalsBefore
        || random.nextInt(500) == 0) {
      close();
      address = choices.get(random.nextInt(choices.size()));
      withdrawalsBefore = withdrawals.applyAsInt(address);
      connection = new Connection(this::openSocket);
      connection.connect();
      connection.setSoTimeout(TIMEOUT_MILLIS);
      signIn(connection, user);
      signedInAs = user;
    }
    return connection;
  }

  private Socket openSocket() {
    Socket socket = new DefaultJedisSocketFactory(HostAndPort.from(address)).createSocket();
    try {
      return signIn.secure(socket);
    } catch (IOException e) {
      throw new JedisConnectionException(e);
    }
  }

  private void signIn(Connection open, @Nullable Credentials user) {
    if (user != null) {
      open.sendCommand(Command.GET, "before signing in");
      Object early = open.getMany(1).getFirst();
      if (!(early instanceof JedisAccessControlException)) {
        throw new IllegalStateException(address + " answered a stranger with " + early);
      }
      open.sendCommand(Command.AUTH, user.user(), user.password());
      open.getOne();
    }
  }

  private boolean isScript(Request request) {
    return usesScripts && RedisCalls.suitsAScript(request);
  }

  private int replyCount(Request request) {
    return isScript(request) ? 1 : RedisCalls.replyCount(request);
  }

  private void write(Connection connection, Request request) {
    if (isScript(request)) {
      RedisCalls.writeAsScript(connection, request);
      return;
    } else if (request.isCall()) {
      RedisCalls.write(connection, request);
      return;
    }
    List<byte[]> arguments = new ArrayList<>();
    for (int i = 0; i < request.keys().size(); i++) {
      arguments.add(request.key(i));
      if (request.kind() == Kind.PUT) {
        arguments.add(request.value(i));
      }
    }
    if (request.ttlMillis() > 0) {
      arguments.add("PX".getBytes(UTF_8));
      arguments.add(Long.toString(request.ttlMillis()).getBytes(UTF_8));
    }
    boolean one = request.keys().size() == 1;
    Command command =
        switch (request.kind()) {
          case GET -> one ? Command.GET : Command.MGET;
          case PUT -> one ? Command.SET : Command.MSET;
          case DELETE -> Command.DEL;
        };
    connection.sendCommand(command, arguments.toArray(byte[][]::new));
  }

  private Answer answer(Request request, @Nullable Object reply) {
    if (mayBeRedirected && reply instanceof JedisMovedDataException moved) {
      return new Answer(Outcome.MOVED, List.of(), String.valueOf(moved.getMessage()));
    }
    if (reply instanceof JedisDataException error) {
      return switch (String.valueOf(error.getMessage()).split(" ", 2)[0]) {
        // The older build of an upgrade says TRYAGAIN, and only it redirects.
        case "REFUSED", "TRYAGAIN" -> Answer.failed(Outcome.REFUSED, error);
        case "UNCERTAIN" -> Answer.failed(Outcome.UNCERTAIN, error);
        default -> throw new IllegalStateException("an undocumented reply to " + request, error);
      };
    }
    if (request.isCall()) {
      return Answer.replied(RedisCalls.replies(request, reply));
    }
    if (request.kind() != Kind.GET) {
      return Answer.ok(List.of());
    }
    List<?> values = reply instanceof List<?> several ? several : Collections.singletonList(reply);
    return Answer.ok(
        IntStream.range(0, request.keys().size())
            .mapToObj(i -> Values.numberOf(request.keys().get(i), (byte[]) values.get(i)))
            .toList());
  }

  @Override
  public void close() {
    Connection old = connection;
    connection = null;
    try {
      if (old != null) {
        old.close();
      }
    } catch (JedisConnectionException _) {
      // It was broken already, and its requests are recorded as unanswered.
    }
  }
}
