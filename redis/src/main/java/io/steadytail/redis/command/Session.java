package io.steadytail.redis.command;

import io.steadytail.core.Limits;
import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.Failures;
import io.steadytail.redis.pipeline.JointCall;
import io.steadytail.redis.pipeline.SlowLog;
import io.steadytail.redis.pipeline.Traffic;
import io.steadytail.redis.pubsub.Post;
import io.steadytail.redis.pubsub.Subscriptions;
import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.topology.ClientFinder;
import io.steadytail.redis.topology.IoredisSlots;
import io.steadytail.redis.topology.Topology;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Visitor;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one connection has said about itself. It turns requests into calls, in their order. */
public final class Session {
  private static final Set<String> HEARD_IN_TRANSACTION =
      Set.of("multi", "exec", "discard", "quit", "reset", "watch");

  /** How a web page's request begins. Its body could be read as inline commands. */
  private static final Set<String> HTTP_WORDS = Set.of("post", "host:");

  private static final Resp BUSY = Resp.error(Failures.refused("too many logins are waiting"));

  private static final String NO_POST = "ERR this port has no publish and subscribe";
  private static final String ANYBODY = "default";

  final Host host;
  final long id;
  final InetSocketAddress local;
  String user = ANYBODY;
  boolean resp3;
  byte @Nullable [] name;
  byte @Nullable [] libraryVersion;

  private final Visitor visitor;
  private volatile @Nullable Rights rights;
  private volatile BooleanSupplier standing = () -> true;
  private @Nullable Transaction transaction;
  private @Nullable Watching watching;
  private String identity;
  private @Nullable Subscriptions subscriptions;
  private Runnable onMessages = () -> {};
  private boolean readOnly;
  private boolean ended;

  public Session(Host host, long id, InetSocketAddress local, Visitor visitor) {
    this.host = host;
    this.id = id;
    this.local = local;
    this.visitor = visitor;
    identity = IoredisSlots.identify(visitor.address(), null, null);
    this.rights = host.authenticator().anonymous();
  }

  public Call plan(byte[][] words) {
    try {
      return dispatch(new Arguments(words));
    } catch (Rejected rejected) {
      return reject(rejected.reply());
    }
  }

  /** Answers a command that can't run. Its transaction must not run without it. */
  public Call reject(Resp error) {
    abortTransaction(Transaction.DISCARDED);
    return Call.answered(error);
  }

  /** Frees an open transaction's memory. Its {@code EXEC} gets the reply. */
  public void abortTransaction(Resp reply) {
    if (transaction != null) {
      transaction.abort(reply);
    }
  }

  public boolean isInTransaction() {
    return transaction != null;
  }

  /** Whether its client counts on a watch, which a new connection would lack. */
  public boolean isWatching() {
    return watching != null && watching.isReliedOn();
  }

  /** As in Redis, it is -1 outside a transaction. */
  int queuedCommands() {
    return transaction == null ? -1 : transaction.size();
  }

  /** What an open transaction holds. */
  public int heldBytes() {
    return transaction == null ? 0 : transaction.heldBytes();
  }

  public void logSlow(SlowLog.Command command, InetSocketAddress client) {
    host.part().whole().slowLog().add(command, host.loop().wallMillis(), client, name);
  }

  public Traffic traffic() {
    return host.part().traffic();
  }

  public boolean speaksResp3() {
    return resp3;
  }

  public boolean isAnonymous() {
    return rights == null;
  }

  boolean mayWrite() {
    return rights != null && rights.include(Rights.WRITE);
  }

  /** Whether nothing more that the client sends is to be run. */
  public boolean hasEnded() {
    return ended;
  }

  public void end() {
    ended = true;
  }

  private Call dispatch(Arguments words) {
    Command command = host.commands().find(words);
    String keyword = command == null ? words.keyword(0) : command.name();
    if (command == null) {
      ended |= HTTP_WORDS.contains(keyword);
      throw words.unknownCommand();
    } else if (!command.accepts(words.count())) {
      if (keyword.equals("exec")) {
        transaction = null;
        watching = null;
        throw new Rejected(
            "EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command");
      }
      throw Rejected.wrongCount(keyword);
    }
    Call instead = !resp3 && isSubscribed() ? PubSubCommands.whileSubscribed(command, words) : null;
    if (instead != null) {
      return instead;
    }
    Rights needed = command.needs();
    if (needed != null) {
      require(needed, keyword);
    }
    Transaction open = transaction;
    if (open != null && !HEARD_IN_TRANSACTION.contains(keyword)) {
      return Call.answered(open.queue(command, this, words));
    }
    return plan(command, words).named(command.name());
  }

  Call plan(Command command, Arguments words) {
    Call call;
    try {
      call = command.handler().plan(this, words);
    } catch (Rejected rejected) {
      throw KeysCommands.isAcrossSlots(rejected) && !host.hasTransactions()
          ? Unsupported.refusal(Unsupported.SEVERAL_KEYS, words)
          : rejected;
    }
    if (!call.isJoint()) {
      return call;
    } else if (!host.hasTransactions() && call instanceof JointCall) {
      throw Unsupported.refusal(Unsupported.SEVERAL_KEYS, words);
    } else if (!host.hasTransactions()) {
      return call.jointlyIfPossible(null);
    } else if (call.writes() && !command.writes()) {
      require(Rights.WRITE, command.name()); // It is an option that makes it a write.
    }
    return call;
  }

  void require(Rights needed, String command) {
    if (!standing.getAsBoolean()) {
      signOut();
      // Clients sign in only as they connect, so a pool would keep a useless connection for ever.
      ended |= rights == null;
    }
    if (rights == null) {
      throw new Rejected("NOAUTH Authentication required.");
    } else if (!rights.include(needed)) {
      throw new Rejected(
          "NOPERM this user has no permissions to run the '" + command + "' command");
    } else if (!host.ownRights().get().include(needed)) {
      // Replicas can't tell: FLUSHDB reaches them as deletes, and some commands never do.
      throw new Rejected(
          "NOPERM this gateway's user has no permissions to run the '" + command + "' command");
    }
  }

  /** Names who is to hear that its subscriptions have news. */
  public void onMessages(Runnable wake) {
    onMessages = wake;
  }

  /** Null unless it has ever sent a command about them. */
  public @Nullable Subscriptions subscriptions() {
    return subscriptions;
  }

  Subscriptions openSubscriptions() {
    subscriptions = subscriptions == null ? new Subscriptions(post(), onMessages) : subscriptions;
    return subscriptions;
  }

  boolean isSubscribed() {
    return subscriptions != null && !subscriptions.isEmpty();
  }

  /** A subscriber may never send another command, by which its rights would be checked. */
  public boolean hasLostItsUser() {
    return rights == null ? isSubscribed() : !standing.getAsBoolean();
  }

  public void publish(Resp.Unsent.Message message, Consumer<Resp> reply) {
    Post post = host.part().post;
    if (post == null) {
      host.loop().execute(() -> reply.accept(Resp.error(NO_POST)));
    } else {
      post.publish(message, reply);
    }
  }

  Post post() {
    Post post = host.part().post;
    if (post == null) {
      throw Rejected.unlikeRedis(NO_POST);
    }
    return post;
  }

  Call slots() {
    return IoredisSlots.isAskedBy(name)
        ? Call.inquiry(this::tellSlots)
        : Call.answered(topology().slots());
  }

  private void tellSlots(Consumer<Resp> reply) {
    Topology topology = topology();
    Instance server = host.part().whole();
    ClientFinder finder =
        (node, client) ->
            host.topologies().isSelf(node)
                ? server.portsUsedBy(client)
                : server.otherNodes.portsUsedAt(node, client);
    var slots = new IoredisSlots(visitor.address(), name, libraryVersion);
    var _ =
        slots
            .answer(topology, host.topologies(), finder)
            .thenAcceptAsync(reply, host.loop()::execute);
  }

  /** Whether this is a connection of that client's, and not to what it takes for a replica. */
  boolean takesWritesOf(String client) {
    return !readOnly && !ended && identity.equals(client);
  }

  void rename(byte @Nullable [] newName, byte @Nullable [] newLibraryVersion) {
    name = newName;
    libraryVersion = newLibraryVersion;
    identity = IoredisSlots.identify(visitor.address(), name, libraryVersion);
  }

  Resp setReadOnly(boolean on) {
    readOnly = on;
    return Resp.OK;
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
                  .authenticate(credentials, visitor)
                  .whenCompleteAsync(
                      (granted, busy) ->
                          reply.accept(busy == null ? admit(credentials, granted, welcome) : BUSY),
                      host.loop()::execute);
        });
  }

  private Resp admit(Credentials credentials, Optional<Rights> granted, Supplier<Resp> welcome) {
    if (granted.isEmpty()) {
      return Resp.error("WRONGPASS invalid username-password pair or user is disabled.");
    }
    rights = granted.get();
    user = credentials.user();
    standing = host.authenticator().standing(credentials, granted.get());
    if (visitor.place().holdWhile(() -> !isAnonymous() && standing.getAsBoolean())) {
      return welcome.get();
    }
    signOut();
    end();
    return Resp.error(Visitor.NO_PLACE);
  }

  private void signOut() {
    user = ANYBODY;
    rights = host.authenticator().anonymous();
    standing = () -> true;
  }

  Call watch(Arguments words) {
    if (transaction != null) {
      throw new Rejected("ERR Command 'watch' not allowed inside a transaction");
    }
    // Pools send no UNWATCH after a WATCH that failed, so that one must not hold the place.
    if (watching == null || !watching.hasBegun()) {
      // A key that is too long is refused next, and must leave a watch that has failed.
      byte[] key = words.bytes(1).length > Limits.MAX_KEY_BYTES ? new byte[0] : words.bytes(1);
      watching = new Watching(key, watching != null);
    }
    return watching.plan(words.keys(), host.hasTransactions());
  }

  Resp unwatch() {
    watching = null;
    return Resp.OK;
  }

  Resp beginTransaction() {
    if (transaction != null) {
      return Resp.error("ERR MULTI calls can not be nested");
    }
    transaction = new Transaction(watching, host.hasTransactions());
    watching = null;
    return Resp.OK;
  }

  Call exec() {
    Transaction ending = endTransaction("EXEC");
    if (ending.writes()) {
      require(Rights.WRITE, "exec"); // The user may have lost the right since.
    }
    return ending.exec(host);
  }

  Resp discard() {
    endTransaction("DISCARD");
    return Resp.OK;
  }

  private Transaction endTransaction(String command) {
    Transaction ending = transaction;
    if (ending == null) {
      throw new Rejected("ERR " + command + " without MULTI");
    }
    transaction = null;
    return ending;
  }

  Resp quit() {
    end();
    return Resp.OK;
  }

  Call planReset() {
    Subscriptions own = subscriptions;
    return own == null || own.isEmpty()
        ? Call.answered(reset())
        : Call.first(0, reply -> own.forsake(() -> reply.accept(reset())));
  }

  private Resp reset() {
    resp3 = false;
    readOnly = false;
    rename(null, libraryVersion);
    transaction = null;
    watching = null;
    signOut();
    return new Resp.Status("RESET");
  }
}
