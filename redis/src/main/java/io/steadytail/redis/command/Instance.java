package io.steadytail.redis.command;

import io.netty.channel.Channel;
import io.steadytail.client.latency.Latencies;
import io.steadytail.client.pubsub.Messenger;
import io.steadytail.core.Loop;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.SlowLog;
import io.steadytail.redis.pipeline.Traffic;
import io.steadytail.redis.pubsub.Post;
import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.script.ScriptCache;
import io.steadytail.redis.script.WideScripts;
import io.steadytail.redis.topology.ClientFinder;
import io.steadytail.redis.topology.Topology;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What Redis clients take for one server: all the loops of a node or a gateway. Thread-safe. */
public final class Instance {
  private static final long ANSWER_SECONDS = 2;

  final long startedNanos = System.nanoTime();
  final Interpreter interpreter;
  final WideScripts wideScripts = new WideScripts();
  final ClientFinder otherNodes;
  final ScriptCache scripts = new ScriptCache();
  private final SlowLog slowLog = new SlowLog();
  private final List<Part> parts = new CopyOnWriteArrayList<>();
  private final AtomicLong lastClientId = new AtomicLong();

  public Instance(Interpreter interpreter) {
    this(interpreter, ClientFinder.NONE);
  }

  public Instance(Interpreter interpreter, ClientFinder otherNodes) {
    this.otherNodes = otherNodes;
    this.interpreter = interpreter;
  }

  /** The copies that one shard holds, and the memory that they take. */
  public record Stored(
      long keys, long expiringKeys, long indexBytes, long cacheBytes, long diskBytes) {}

  /** The memory that a connection holds. */
  public interface Buffers {
    /** Input that has yet to run. */
    long queuedBytes();

    long unsentBytes();

    /** Those two, and the commands under way. */
    long totalBytes();
  }

  /** A connection. */
  record Client(Session session, Channel channel, Buffers buffers) {}

  /** One loop's part of it, for that loop alone. */
  public final class Part {
    final Set<Client> clients = new LinkedHashSet<>();
    final Supplier<@Nullable Stored> stored;
    private final Loop loop;
    private final Traffic traffic = new Traffic();
    @Nullable Post post;

    private Part(Loop loop, Supplier<@Nullable Stored> stored) {
      this.loop = loop;
      this.stored = stored;
    }

    /** Call it before the first connection. */
    public Part publishingBy(Messenger messenger) {
      post = new Post(loop, messenger);
      return this;
    }

    public Traffic traffic() {
      return traffic;
    }

    public long newClientId() {
      return lastClientId.incrementAndGet();
    }

    /** Lists a connection until it closes. */
    public void add(Session session, Channel channel, Buffers buffers) {
      var client = new Client(session, channel, buffers);
      traffic.count(Traffic.Event.CONNECTIONS);
      clients.add(client);
      channel.closeFuture().addListener(_ -> clients.remove(client));
    }

    private List<Integer> portsUsedBy(String client) {
      return clients.stream()
          .map(Client::session)
          .filter(session -> session.takesWritesOf(client))
          .map(session -> session.host.topologies().seenFrom(session.local))
          .filter(Objects::nonNull)
          .map(Topology::ownNumber)
          .toList();
    }

    Instance whole() {
      return Instance.this;
    }

    /** A command that puts a question to each loop, and makes its reply of their answers. */
    <T> Call askAll(Function<Part, T> question, Function<List<T>, Resp> format) {
      return Call.inquiry(
          reply -> {
            var _ =
                askEach(question)
                    .thenApplyAsync(format, loop::execute)
                    .orTimeout(ANSWER_SECONDS, TimeUnit.SECONDS)
                    .whenCompleteAsync(
                        (answer, failure) ->
                            reply.accept(
                                failure == null
                                    ? answer
                                    : Resp.error(
                                        "ERR one of this server's loops has not answered: "
                                            + failure)),
                        loop::execute);
          });
    }
  }

  /** {@code stored} is asked on that loop, and gives null if it holds no data. */
  public Part join(Loop loop, Supplier<@Nullable Stored> stored) {
    var part = new Part(loop, stored);
    parts.add(part);
    return part;
  }

  /** This server's part of a {@link ClientFinder}. */
  public CompletableFuture<List<Integer>> portsUsedBy(String client) {
    return askEach(part -> part.portsUsedBy(client))
        .thenApply(ofLoops -> ofLoops.stream().flatMap(List::stream).distinct().toList());
  }

  private <T> CompletableFuture<List<T>> askEach(Function<Part, T> question) {
    List<CompletableFuture<T>> answers =
        parts.stream()
            .map(
                part ->
                    CompletableFuture.supplyAsync(() -> question.apply(part), part.loop::execute))
            .toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .thenApply(_ -> answers.stream().map(CompletableFuture::join).toList());
  }

  public SlowLog slowLog() {
    return slowLog;
  }

  public Latencies latencies() {
    return parts.stream()
        .map(part -> part.traffic.latencies())
        .reduce(Latencies.NONE, Latencies::plus);
  }
}
