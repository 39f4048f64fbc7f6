package io.steadytail.bench.driver;

import io.steadytail.cli.Steadytail;
import io.steadytail.client.ClientSettings;
import io.steadytail.transport.NettyLoop;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Many independent clients. Each request goes to one drawn at random, so each client's arrivals are
 * Poisson too, any client uses any key, and a read checks the writes of all the others.
 */
final class Crowd implements Target {
  /** A client, and where it must be called. */
  private record Member(Executor thread, Target client) {}

  private final List<Member> members = new ArrayList<>();
  private final List<NettyLoop> loops;

  private Crowd(List<NettyLoop> loops) {
    this.loops = loops;
  }

  static Crowd onSharedThreads(
      int clients, int threads, Supplier<ClientSettings> settings, boolean hashes) {
    Crowd crowd =
        new Crowd(
            IntStream.range(0, threads)
                .mapToObj(i -> new NettyLoop("crowd-" + i, Steadytail::halt))
                .toList());
    List<Ticks> ticks = crowd.loops.stream().map(Ticks::new).toList();
    for (int i = 0; i < clients; i++) {
      NettyLoop loop = crowd.loops.get(i % threads);
      crowd.members.add(
          new Member(ticks.get(i % threads), LodgedClient.connect(loop, settings.get(), hashes)));
    }
    return crowd;
  }

  static Crowd onOwnThreads(int clients, Supplier<Target> client) {
    Crowd crowd = new Crowd(List.of());
    for (int i = 0; i < clients; i++) {
      crowd.members.add(new Member(Runnable::run, client.get()));
    }
    return crowd;
  }

  /** Plain clients are spread evenly over the addresses. */
  static Crowd ofRedis(
      int clients, RedisThreads threads, List<InetSocketAddress> seeds, boolean cluster) {
    Crowd crowd = new Crowd(List.of());
    for (int i = 0; i < clients; i++) {
      List<InetSocketAddress> own = new ArrayList<>(seeds);
      Collections.rotate(own, -i);
      RedisTarget client = new RedisTarget(threads.only(i / seeds.size()), own, cluster);
      crowd.members.add(new Member(Runnable::run, client));
    }
    return crowd;
  }

  @Override
  public void get(byte[] key, Answer<byte @Nullable []> answer) {
    Member member = draw();
    member.thread().execute(() -> member.client().get(key, answer));
  }

  @Override
  public void getAll(List<byte[]> keys, Answer<List<byte @Nullable []>> answer) {
    Member member = draw();
    member.thread().execute(() -> member.client().getAll(keys, answer));
  }

  @Override
  public void put(byte[] key, byte[] value, long ttlMillis, Answer<@Nullable Object> answer) {
    Member member = draw();
    member.thread().execute(() -> member.client().put(key, value, ttlMillis, answer));
  }

  @Override
  public void delete(byte[] key, Answer<@Nullable Object> answer) {
    Member member = draw();
    member.thread().execute(() -> member.client().delete(key, answer));
  }

  @Override
  public Map<String, Long> counters() {
    Map<String, Long> sums = new TreeMap<>();
    for (Member member : members) {
      member.client().counters().forEach((name, count) -> sums.merge(name, count, Long::sum));
    }
    return sums;
  }

  @Override
  public boolean keepsData() {
    return members.getFirst().client().keepsData();
  }

  @Override
  public void close() {
    members.forEach(member -> member.thread().execute(member.client()::close));
    loops.forEach(NettyLoop::close);
  }

  private Member draw() {
    return members.get(ThreadLocalRandom.current().nextInt(members.size()));
  }
}
