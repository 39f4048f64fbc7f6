package io.steadytail.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.steadytail.protocol.net.Rights;
import io.steadytail.server.security.HashQueue.Source;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Visitor;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks passwords against the users file.
 *
 * <p>The slow hash runs on one thread, behind a {@link HashQueue}, and once for each name and
 * password: all who send the same pair share its verdict, which is remembered under a fast hash. So
 * clients that retry an old password take one place in the queue between them, and only once.
 */
final class PasswordCheck implements Authenticator {
  private static final Logger LOG = LoggerFactory.getLogger(PasswordCheck.class);
  private static final int MAX_REMEMBERED = 16_384;
  private static final long WARNING_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** As long as a slow hash takes, so that a client that retries at once doesn't spin. */
  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS, Runnable::run);

  private final @Nullable Rights anonymous;
  private final Executor hasher;
  private final byte[] pepper = RandomPasswords.draw().getBytes(UTF_8);
  private final HashQueue<Attempt> queue = new HashQueue<>();
  private boolean hashing;
  private long warnedNanos = System.nanoTime() - WARNING_NANOS;

  /** Kept apart, so that no flood of wrong pairs pushes a right one out. */
  private final Map<String, Grant> passed = new HashMap<>();

  /** Pairs whose hash has left the file. It may have the same password under another salt. */
  private final Map<String, Grant> doubted = new HashMap<>();

  private final Map<Holder, AtomicBoolean> standings = new HashMap<>();
  private Users users;

  private final SequencedMap<String, Attempt> attempts = new LinkedHashMap<>(16, 0.75f, true);

  private record Holder(String pair, Rights rights) {}

  /** A pair that was right, and the hash that it matched. */
  private record Grant(Credentials credentials, String hash) {}

  private record Attempt(String pair, Source source, CompletableFuture<Optional<Rights>> verdict) {}

  /** Only those that wait keep their password. */
  private final Map<Attempt, Credentials> unchecked = new HashMap<>();

  /** {@code anonymous} is what a connection may do before it signs in. */
  PasswordCheck(Users users, @Nullable Rights anonymous) {
    this(users, anonymous, task -> Thread.ofPlatform().name("passwords").daemon().start(task));
  }

  /** {@code hasher} is given one task at a time. */
  PasswordCheck(Users users, @Nullable Rights anonymous, Executor hasher) {
    this.users = users;
    this.anonymous = anonymous;
    this.hasher = hasher;
  }

  @Override
  public @Nullable Rights anonymous() {
    return anonymous;
  }

  @Override
  public synchronized CompletableFuture<Optional<Rights>> authenticate(
      Credentials credentials, Visitor visitor) {
    String pair = fastHash(credentials);
    Rights rights = users.rightsOf(credentials.user());
    if (passed.containsKey(pair)) {
      return CompletableFuture.completedFuture(Optional.ofNullable(rights));
    }
    Attempt attempt = attempts.get(pair);
    if (attempt == null) {
      var source = new Source(visitor.address(), rights == null ? null : credentials.user());
      attempt = new Attempt(pair, source, new CompletableFuture<>());
      enqueue(attempt, credentials, visitor);
    } else if (attempt.verdict().isDone()) {
      return attempt.verdict().thenApplyAsync(same -> same, AFTER_A_PAUSE);
    } else {
      queue.join(attempt, visitor);
    }
    return attempt.verdict().copy();
  }

  @Override
  public synchronized BooleanSupplier standing(Credentials credentials, Rights rights) {
    var holder = new Holder(fastHash(credentials), rights);
    return holds(holder)
        ? standings.computeIfAbsent(holder, _ -> new AtomicBoolean(true))::get
        : () -> false;
  }

  /**
   * Passwords that are still right stay remembered, so that a change delays nobody else. Sign-ins
   * with any other end. One thread calls this, and it may take some slow hashes.
   */
  void replace(Users latest) {
    Map<String, Grant> toCheck;
    synchronized (this) {
      if (latest.equals(users)) {
        return;
      }
      users = latest;
      attempts.clear();
      passed.forEach(
          (pair, grant) -> {
            if (!holds(grant) && users.rightsOf(grant.credentials().user()) != null) {
              doubted.put(pair, grant);
            }
          });
      passed.values().removeIf(grant -> !holds(grant));
      reviewStandings();
      toCheck = Map.copyOf(doubted);
    }
    toCheck.forEach(
        (pair, grant) -> {
          var _ = check(grant.credentials(), pair);
          synchronized (this) {
            doubted.remove(pair);
            reviewStandings();
          }
        });
  }

  private void reviewStandings() {
    standings.forEach((holder, standing) -> standing.set(holds(holder)));
    standings.values().removeIf(standing -> !standing.get());
  }

  private void enqueue(Attempt attempt, Credentials credentials, Visitor visitor) {
    attempts.put(attempt.pair(), attempt);
    if (attempts.size() > MAX_REMEMBERED) {
      attempts.pollFirstEntry();
    }
    unchecked.put(attempt, credentials);
    boolean seemsRight =
        users.passwordsOf(credentials.user()).stream()
            .anyMatch(hash -> hash.hintsAt(credentials.password()));
    Attempt loser = queue.add(attempt, attempt.source(), visitor, seemsRight);
    if (loser != null) {
      turnAway(loser);
    }
    if (!hashing) {
      hashing = true;
      hasher.execute(this::hashNext);
    }
  }

  private void turnAway(Attempt attempt) {
    attempts.remove(attempt.pair(), attempt);
    unchecked.remove(attempt);
    attempt.verdict().completeExceptionally(new RejectedExecutionException("too many wait"));
    if (System.nanoTime() - warnedNanos >= WARNING_NANOS) {
      warnedNanos = System.nanoTime();
      LOG.warn(
          "Too many passwords wait to be checked, so sign-ins from {} are turned away",
          attempt.source().address());
    }
  }

  private void hashNext() {
    Attempt attempt;
    Credentials credentials;
    synchronized (this) {
      attempt = queue.take();
      credentials = requireNonNull(unchecked.remove(attempt));
    }
    Optional<Rights> rights = check(credentials, attempt.pair());
    synchronized (this) {
      queue.finish(attempt.source(), rights.isPresent());
      hashing = !unchecked.isEmpty();
      if (hashing) {
        hasher.execute(this::hashNext);
      }
    }
    attempt.verdict().complete(rights);
  }

  private Optional<Rights> check(Credentials credentials, String pair) {
    Users asked;
    synchronized (this) {
      asked = users;
    }
    List<PasswordHash> hashes = asked.passwordsOf(credentials.user());
    // An unknown name costs the same time as a known one, so that time doesn't list the users.
    Optional<Grant> grant =
        (hashes.isEmpty() ? List.of(PasswordHash.unmatchable()) : hashes)
            .stream()
                .filter(hash -> hash.matches(credentials.password()))
                .findFirst()
                .map(hash -> new Grant(credentials, hash.encoded()));
    synchronized (this) {
      if (grant.filter(this::holds).isPresent()) {
        passed.put(pair, grant.get());
        return Optional.ofNullable(users.rightsOf(credentials.user()));
      } else if (asked.equals(users)) {
        return Optional.empty();
      }
    }
    // The users were replaced while the hash was worked out.
    return check(credentials, pair);
  }

  private boolean holds(Grant grant) {
    return users.passwordsOf(grant.credentials().user()).stream()
        .anyMatch(hash -> hash.encoded().equals(grant.hash()));
  }

  private boolean holds(Holder holder) {
    Grant grant = passed.getOrDefault(holder.pair(), doubted.get(holder.pair()));
    Rights now = grant == null ? null : users.rightsOf(grant.credentials().user());
    return now != null && now.include(holder.rights());
  }

  /** Keyed by a secret, so the time that a look-up takes says nothing about a password. */
  private String fastHash(Credentials credentials) {
    try {
      var digest = MessageDigest.getInstance("SHA-256");
      digest.update(pepper);
      String user = credentials.user();
      String pair = user.length() + ":" + user + credentials.password();
      return HexFormat.of().formatHex(digest.digest(pair.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException cause) {
      throw new AssertionError("every JDK has SHA-256", cause);
    }
  }
}
