package io.steadytail.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.protocol.net.Rights;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.Credentials;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks passwords against the users file.
 *
 * <p>The slow hash runs on one thread, behind a bounded queue, and once for each name and password:
 * all who send the same pair share its verdict, which is remembered under a fast hash. So clients
 * that retry an old password take one place in the queue between them, and only once.
 */
final class PasswordCheck implements Authenticator {
  private static final int MAX_WAITING = 256;
  private static final int MAX_REMEMBERED = 16_384;

  /** As long as a slow hash takes, so that a client that retries at once doesn't spin. */
  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS, Runnable::run);

  private final @Nullable Rights anonymous;
  private final Executor hasher;
  private final byte[] pepper = SecretFiles.newPassword().getBytes(UTF_8);

  /** Kept apart, so that no flood of wrong pairs pushes a right one out. */
  private final Map<String, Grant> passed = new HashMap<>();

  private final Map<Holder, AtomicBoolean> standings = new HashMap<>();
  private Users users;

  private final SequencedMap<String, CompletableFuture<Optional<Rights>>> verdicts =
      new LinkedHashMap<>(16, 0.75f, true);

  private record Holder(String user, Rights rights) {}

  /** The user whom a pair proves to be, by the hash that it matched. */
  private record Grant(String user, String hash) {}

  /** {@code anonymous} is what a connection may do before it signs in. */
  PasswordCheck(Users users, @Nullable Rights anonymous) {
    this(
        users,
        anonymous,
        new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_WAITING),
            Thread.ofPlatform().name("passwords").daemon().factory()));
  }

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
  public synchronized CompletableFuture<Optional<Rights>> authenticate(Credentials credentials) {
    String pair = fastHash(credentials);
    Grant known = passed.get(pair);
    if (known != null) {
      return CompletableFuture.completedFuture(Optional.ofNullable(users.rightsOf(known.user())));
    }
    var verdict = verdicts.get(pair);
    if (verdict != null) {
      return verdict.isDone()
          ? verdict.thenApplyAsync(same -> same, AFTER_A_PAUSE)
          : verdict.copy();
    }
    try {
      verdict = CompletableFuture.supplyAsync(() -> check(credentials, pair), hasher);
    } catch (RejectedExecutionException busy) {
      return CompletableFuture.failedFuture(busy);
    }
    verdicts.put(pair, verdict);
    if (verdicts.size() > MAX_REMEMBERED) {
      verdicts.pollFirstEntry();
    }
    return verdict.copy();
  }

  @Override
  public synchronized BooleanSupplier standing(String user, Rights rights) {
    var holder = new Holder(user, rights);
    return holds(holder)
        ? standings.computeIfAbsent(holder, _ -> new AtomicBoolean(true))::get
        : () -> false;
  }

  /** Passwords that are still right stay remembered, so that a change delays nobody else. */
  synchronized void replace(Users latest) {
    if (latest.equals(users)) {
      return;
    }
    users = latest;
    verdicts.clear();
    passed.values().removeIf(grant -> !holds(grant));
    standings.forEach((holder, standing) -> standing.set(holds(holder)));
    standings.values().removeIf(standing -> !standing.get());
  }

  private Optional<Rights> check(Credentials credentials, String pair) {
    List<PasswordHash> hashes;
    synchronized (this) {
      hashes = users.passwordsOf(credentials.user());
    }
    // An unknown name costs the same time as a known one, so that time doesn't list the users.
    for (PasswordHash hash : hashes.isEmpty() ? List.of(PasswordHash.unmatchable()) : hashes) {
      if (hash.matches(credentials.password())) {
        return admit(pair, new Grant(credentials.user(), hash.encoded()));
      }
    }
    return Optional.empty();
  }

  /** The users may have been replaced while the hash was worked out. */
  private synchronized Optional<Rights> admit(String pair, Grant grant) {
    if (!holds(grant)) {
      return Optional.empty();
    }
    passed.put(pair, grant);
    return Optional.ofNullable(users.rightsOf(grant.user()));
  }

  private boolean holds(Grant grant) {
    return users.passwordsOf(grant.user()).stream()
        .anyMatch(hash -> hash.encoded().equals(grant.hash()));
  }

  private boolean holds(Holder holder) {
    Rights now = users.rightsOf(holder.user());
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
