package io.steadytail.redis.command;

import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.SlowLog;
import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.topology.Redirects;
import io.steadytail.redis.topology.Topology;
import io.steadytail.transport.Credentials;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one connection has said about itself. It turns requests into calls, in their order. */
public final class Session {
  private static final Set<String> HEARD_IN_TRANSACTION =
      Set.of("multi", "exec", "discard", "quit", "reset");

  /** How a web page's request begins. Its body could be read as inline commands. */
  private static final Set<String> HTTP_WORDS = Set.of("post", "host:");

  private static final Resp BUSY = Resp.error("TRYAGAIN too many logins are waiting");

  final Host host;
  final long id;
  final InetSocketAddress local;
  boolean resp3;
  byte @Nullable [] name;

  private final Redirects redirects;
  private @Nullable Rights rights;
  private BooleanSupplier standing = () -> true;
  private boolean inTransaction;
  private boolean ended;

  public Session(Host host, long id, InetSocketAddress local) {
    this.host = host;
    this.id = id;
    this.local = local;
    this.redirects = new Redirects(host.topologies());
    this.rights = host.authenticator().anonymous();
  }

  public Call plan(byte[][] words) {
    try {
      Call call = dispatch(new Arguments(words));
      byte[] key = call.firstKey();
      Resp moved = key == null ? null : redirects.forKey(key);
      return moved == null ? call : Call.answered(moved);
    } catch (Rejected rejected) {
      return Call.answered(rejected.reply());
    }
  }

  public void logSlow(SlowLog.Command command, InetSocketAddress client) {
    host.slowLog().add(command, host.loop().wallMillis(), client, name);
  }

  public boolean speaksResp3() {
    return resp3;
  }

  public boolean isAnonymous() {
    return rights == null;
  }

  /** Whether nothing more that the client sends is to be run. */
  public boolean hasEnded() {
    return ended;
  }

  public void end() {
    ended = true;
  }

  private Call dispatch(Arguments words) {
    String keyword = words.keyword(0);
    Command command = host.commands().find(keyword);
    if (command == null) {
      ended |= HTTP_WORDS.contains(keyword);
      throw words.unknownCommand();
    } else if (!command.accepts(words.count())) {
      throw Rejected.wrongCount(keyword);
    }
    Rights needed = command.needs();
    if (needed != null) {
      require(needed, keyword);
    }
    if (inTransaction && !HEARD_IN_TRANSACTION.contains(keyword)) {
      throw new Rejected("ERR Steadytail has no transactions, so nothing after MULTI is applied");
    }
    return command.handler().plan(this, words).named(command.name());
  }

  void require(Rights needed, String command) {
    if (!standing.getAsBoolean()) {
      signOut();
    }
    if (rights == null) {
      throw new Rejected("NOAUTH Authentication required.");
    } else if (!rights.include(needed)) {
      throw new Rejected(
          "NOPERM this user has no permissions to run the '" + command + "' command");
    }
  }

  Topology topology() {
    Topology topology = host.topologies().seenFrom(local);
    if (topology == null) {
      throw new Rejected("CLUSTERDOWN this node is not part of a cluster yet");
    }
    return topology;
  }

  /** A failed attempt leaves the connection's rights as they were. */
  Call logIn(Credentials credentials, Supplier<Resp> welcome) {
    return Call.deferred(
        reply -> {
          var _ =
              host.authenticator()
                  .authenticate(credentials)
                  .whenCompleteAsync(
                      (granted, busy) ->
                          reply.accept(
                              busy == null ? admit(credentials.user(), granted, welcome) : BUSY),
                      host.loop()::execute);
        });
  }

  private Resp admit(String user, Optional<Rights> granted, Supplier<Resp> welcome) {
    if (granted.isEmpty()) {
      return Resp.error("WRONGPASS invalid username-password pair or user is disabled.");
    }
    rights = granted.get();
    standing = host.authenticator().standing(user, rights);
    return welcome.get();
  }

  private void signOut() {
    rights = host.authenticator().anonymous();
    standing = () -> true;
  }

  /**
   * Clients send a transaction's commands without waiting to hear about MULTI. Refusing MULTI alone
   * would apply them one by one, so it is they that are refused, as Redis refuses a bad one.
   */
  Resp beginTransaction() {
    if (inTransaction) {
      throw new Rejected("ERR MULTI calls can not be nested");
    }
    inTransaction = true;
    return Resp.OK;
  }

  Resp endTransaction(boolean exec) {
    if (!inTransaction) {
      throw new Rejected("ERR " + (exec ? "EXEC" : "DISCARD") + " without MULTI");
    }
    inTransaction = false;
    return exec ? Resp.error("EXECABORT Steadytail has no transactions; none applied") : Resp.OK;
  }

  Resp quit() {
    end();
    return Resp.OK;
  }

  Resp reset() {
    resp3 = false;
    name = null;
    inTransaction = false;
    signOut();
    return new Resp.Status("RESET");
  }
}
