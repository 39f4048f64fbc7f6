package io.steadytail.cli.rehearsal;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.server.process.Gateway;
import io.steadytail.transport.Listener;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * What happens in a rehearsal: under load, a node crashes, is sealed out and catches up, and then
 * another joins. Those come first, so that code is compiled with them in its profile.
 */
final class Play {
  private static final int VICTIM = 2;
  private static final long STEP_MILLIS = 50;
  private static final int REQUESTS_AN_ACT = 2000;

  private final Cast cast;
  private final BooleanSupplier isTimeUp;
  private final CompletableFuture<Throwable> fault;
  private final ScratchLoad load = new ScratchLoad();
  private final Deque<Runnable> closers = new ArrayDeque<>();
  private final List<String> acts = new ArrayList<>();

  /** What it got through. */
  record Outcome(long requests, List<String> acts, boolean isComplete) {}

  /** {@code fault} ends it too. */
  Play(Cast cast, BooleanSupplier isTimeUp, CompletableFuture<Throwable> fault) {
    this.cast = cast;
    this.isTimeUp = isTimeUp;
    this.fault = fault;
  }

  /** After the last act it goes on until so many requests have been answered. */
  Outcome perform(Path folder, int requests)
      throws IOException, GeneralSecurityException, InterruptedException {
    try {
      boolean isComplete = act(folder, requests);
      return new Outcome(load.answered(), acts, isComplete);
    } finally {
      load.close();
      closers.forEach(Runnable::run);
    }
  }

  private boolean act(Path folder, int requests)
      throws IOException, GeneralSecurityException, InterruptedException {
    var security = ScratchSecurity.of(cast, folder);
    var cluster = new ScratchCluster(folder, cast, security, fault::complete);
    closers.push(cluster::close);
    cluster.found();
    if (!await(cluster::isSettled)) {
      return false;
    }
    cluster.monitor();
    startLoad(cluster.seeds(), security);
    if (!underLoad("a founding", () -> true)) {
      return false;
    }
    cluster.crash(VICTIM);
    if (!underLoad("a seal", cluster::isSealed)) {
      return false;
    }
    cluster.restart(VICTIM);
    if (!underLoad("a catch-up", cluster::isSettled)) {
      return false;
    }
    cluster.addNode();
    return underLoad("a move", cluster::hasMovedAPartition)
        && underLoad("a calm", () -> load.answered() >= requests);
  }

  private void startLoad(List<Endpoint> seeds, ScratchSecurity security) throws IOException {
    ClientSettings settings = ClientSettings.of(seeds).withSecurity(security.access());
    SteadytailClient sparse = connect(settings);
    load.add(new JavaCaller(sparse, JavaCaller.READS, 6));
    load.add(new JavaCaller(sparse, JavaCaller.WRITES, 8));
    if (cast.isGateway()) {
      int port = startGateway(connect(settings.withLoops(cast.gatewayLoops())), security);
      addRedisCallers(List.of(port, port), security);
      return;
    }
    load.add(new JavaCaller(sparse, JavaCaller.READS, 6));
    load.add(new JavaCaller(sparse, JavaCaller.CHANGES, 12));
    SteadytailClient dense = connect(settings);
    load.add(new JavaCaller(dense, JavaCaller.READS, 48));
    load.add(new JavaCaller(dense, JavaCaller.WRITES, 32));
    // Not the victim's: while it is down, another program could be given its port.
    addRedisCallers(seeds.subList(0, VICTIM).stream().map(Endpoint::port).toList(), security);
  }

  private int startGateway(SteadytailClient client, ScratchSecurity security) throws IOException {
    Listener listener =
        Listener.open(
            ScratchCluster.loopback(0),
            cast.redisTls() ? security.tls() : null,
            security.authenticator(),
            Map.of(),
            new Gateway(client, security.authenticator(), Interpreter.NONE).doors(),
            fault::complete);
    closers.push(listener::close);
    return listener.port();
  }

  private void addRedisCallers(List<Integer> ports, ScratchSecurity security) {
    for (int port : ports) {
      load.add(new RedisCaller(port, security.redis(), RedisCaller.READS, 1));
      load.add(new RedisCaller(port, security.redis(), RedisCaller.READS, 2));
      load.add(new RedisCaller(port, security.redis(), RedisCaller.READS, 48));
      load.add(new RedisCaller(port, security.redis(), RedisCaller.WRITES, 16));
      load.add(new RedisCaller(port, security.redis(), RedisCaller.WRITES, 96));
      load.add(new RedisCaller(port, security.redis(), RedisCaller.CHANGES, 16));
    }
    load.add(new RedisCaller(ports.getFirst(), security.redis(), RedisCaller.OTHERS, 1));
  }

  private SteadytailClient connect(ClientSettings settings) {
    SteadytailClient client = SteadytailClient.connect(settings);
    closers.push(client::close);
    return client;
  }

  private boolean underLoad(String act, BooleanSupplier isOver)
      throws IOException, InterruptedException {
    long enough = load.answered() + REQUESTS_AN_ACT;
    return await(() -> load.answered() >= enough && isOver.getAsBoolean()) && acts.add(act);
  }

  /** Returns false if the time ran out first. */
  private boolean await(BooleanSupplier condition) throws IOException, InterruptedException {
    while (!isTimeUp.getAsBoolean()) {
      Thread.sleep(STEP_MILLIS);
      if (fault.isDone()) {
        throw new IOException(fault.join());
      } else if (condition.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }
}
