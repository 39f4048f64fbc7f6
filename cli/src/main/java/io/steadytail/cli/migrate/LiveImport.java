package io.steadytail.cli.migrate;

import io.steadytail.protocol.map.Slots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;

/** Keeps one {@link Follower} on each of a Redis's primaries, until a cutover succeeds. */
final class LiveImport {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final Duration LONGEST_DRAIN = Duration.ofSeconds(10);

  private final Primaries primaries;
  private final JedisClientConfig probing;
  private final Follower.Setting setting;
  private final Allowances allowed;
  private final Claim claim;
  private final SparedKeys spared;
  private final List<Follower> followers = new ArrayList<>();
  private final LongAdder written = new LongAdder();

  /** Why some slots may have no follower, or the wrong one. */
  private final Set<String> troubles = new LinkedHashSet<>();

  LiveImport(
      Primaries primaries,
      JedisClientConfig probing,
      Follower.Setting setting,
      Allowances allowed,
      Claim claim,
      SparedKeys spared) {
    this.primaries = primaries;
    this.probing = probing;
    this.setting = setting;
    this.allowed = allowed;
    this.claim = claim;
    this.spared = spared;
  }

  void run(Cutover cutover) {
    do {
      claim.check();
      supervise();
      System.err.println(status());
    } while (!cutover.serveFor(LOOK_EVERY, this::tryToEnd));
  }

  private void supervise() {
    troubles.clear();
    followers.removeIf(LiveImport::hasMadeWay);
    try {
      List<HostAndPort> addresses = primaries.find();
      for (Follower follower : followers) {
        if (!addresses.contains(follower.primary.address())) {
          follower.stop(new RedisFailure(follower.primary.address() + " is no longer a primary"));
        }
      }
      addresses.forEach(address -> follow(address, addresses.size()));
    } catch (RedisFailure failure) {
      troubles.add(failure.reasonIfTemporary());
    }
  }

  private static boolean hasMadeWay(Follower follower) {
    if (!follower.hasFinished()) {
      return false;
    }
    RuntimeException why = Objects.requireNonNull(follower.endedBy());
    if (!(why instanceof RedisFailure failure)) {
      throw why;
    }
    System.err.println(failure.reasonIfTemporary() + "; its keys will be copied again");
    return true;
  }

  private void follow(HostAndPort address, int ofPrimaries) {
    if (followers.stream().anyMatch(follower -> follower.primary.address().equals(address))) {
      return;
    }
    try {
      Primary primary = RedisLink.once(address, probing, redis -> Primary.of(redis, address));
      if (followers.stream().anyMatch(other -> other.primary.slots().intersects(primary.slots()))) {
        troubles.add("slots are passing to " + address);
      } else {
        long backlogBytes = Runtime.getRuntime().maxMemory() / 8 / ofPrimaries;
        followers.add(new Follower(primary, setting, backlogBytes, written));
        followers.getLast().start();
      }
    } catch (RedisFailure failure) {
      troubles.add(failure.reasonIfTemporary());
    }
  }

  /** Why changes may be passing unseen just now. */
  private List<String> gaps() {
    List<String> gaps = new ArrayList<>(troubles);
    int slots = 0;
    for (Follower follower : followers) {
      RuntimeException why = follower.endedBy();
      if (why != null) {
        gaps.add(String.valueOf(why.getMessage()));
      }
      slots += follower.primary.slots().cardinality();
    }
    return gaps.isEmpty() && slots < Slots.COUNT ? List.of("some slots have no primary") : gaps;
  }

  private String status() {
    List<String> gaps = gaps();
    if (!gaps.isEmpty()) {
      return "waiting: " + String.join("; ", gaps);
    }
    double share =
        followers.stream().mapToDouble(each -> each.position().share()).average().orElse(0);
    long leftOut = followers.stream().mapToLong(each -> each.leftOut.count()).sum();
    return "%s: %,d writes, lag %.2f s%s"
        .formatted(
            isCopied() ? "following" : "copying, " + (int) (100 * share) + "%",
            written.sum(),
            lagNanos(System.nanoTime()) / 1e9,
            leftOut == 0 ? "" : ", %,d keys left out".formatted(leftOut));
  }

  private boolean isCopied() {
    return followers.stream().allMatch(follower -> follower.position().copied());
  }

  private long lagNanos(long nowNanos) {
    return followers.stream()
        .mapToLong(each -> nowNanos - each.position().asOfNanos())
        .max()
        .orElse(0);
  }

  /** Returns why the two sides may differ. If there is no reason, it has stopped writing. */
  private List<String> tryToEnd(Cutover.Request request) {
    supervise();
    List<String> problems = new ArrayList<>(gaps());
    if (!isCopied()) {
      problems.add("the copy is not complete yet");
    }
    if (problems.isEmpty()) {
      try {
        problems.addAll(drain(allowed.evictions || request.evictions()));
        problems.addAll(primaries.doubts(request.stoppedServers()));
      } catch (RedisFailure failure) {
        problems.add(failure.reason());
      }
    }
    List<LeftOut> leftOut = followers.stream().map(each -> each.leftOut).toList();
    if (!allowed.omissions && !request.omissions()) {
      problems.addAll(LeftOut.problems(leftOut));
    }
    if (problems.isEmpty()) {
      stopFollowers();
      spared.note(leftOut);
    }
    return problems;
  }

  /**
   * Counters that stand still show that nothing was written after their first reading. The names of
   * changed keys can't show it, since keys go on expiring.
   */
  private List<String> drain(boolean mayEvict) {
    Map<Primary, WriteCounters> before = new HashMap<>();
    for (Follower follower : followers) {
      Primary primary = follower.primary;
      before.put(primary, RedisLink.once(primary.address(), probing, WriteCounters::new));
    }
    long readNanos = System.nanoTime();
    for (long waited = 0;
        waited < (lagNanos(readNanos) > 0 ? LONGEST_DRAIN : Cutover.QUIET).toNanos();
        waited = System.nanoTime() - readNanos) {
      LockSupport.parkNanos(PAUSE.toNanos());
    }
    List<String> problems = new ArrayList<>();
    if (lagNanos(readNanos) > 0) {
      problems.add("the copy is still behind after " + LONGEST_DRAIN.toSeconds() + " s");
    }
    before.forEach((primary, counters) -> problems.addAll(writesSince(primary, counters)));
    if (!mayEvict) {
      try (var redis =
          new RedisDatabase(followers.getFirst().primary.address(), probing, Duration.ZERO)) {
        redis.check();
        problems.addAll(redis.servers.evictions());
      }
    }
    problems.addAll(gaps());
    return problems;
  }

  private List<String> writesSince(Primary primary, WriteCounters before) {
    return RedisLink.once(
        primary.address(),
        probing,
        redis -> {
          primary.check(redis);
          return switch (before.compareWith(redis)) {
            case UNWRITTEN -> List.of();
            case WRITTEN -> List.of(primary.address() + " is still being written");
            case UNKNOWN -> List.of(primary.address() + " does not tell whether it is written");
          };
        });
  }

  /** A write that is still on its way could undo one of the application's. */
  private void stopFollowers() {
    followers.forEach(follower -> follower.stop(new RedisFailure("the import has been cut over")));
    while (!followers.stream().allMatch(Follower::hasFinished)) {
      LockSupport.parkNanos(PAUSE.toNanos());
    }
    for (Follower follower : followers) {
      RuntimeException why = Objects.requireNonNull(follower.endedBy());
      if (!(why instanceof RedisFailure)) {
        throw why;
      }
    }
  }
}
