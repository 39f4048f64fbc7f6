package io.steadytail.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.protocol.net.Rights;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.Credentials;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks passwords against the users file.
 *
 * <p>The slow hash runs on one thread, behind a bounded queue. A password that has passed is
 * remembered as a fast hash, so that a flood of wrong guesses can't lock out known clients.
 */
final class PasswordCheck implements Authenticator {
  private static final int MAX_WAITING = 256;

  private final Users users;
  private final byte[] pepper = SecretFiles.newPassword().getBytes(UTF_8);
  private final Map<String, byte[]> passed = new ConcurrentHashMap<>();
  private final Executor hasher =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_WAITING),
          Thread.ofPlatform().name("passwords").daemon().factory());

  PasswordCheck(Users users) {
    this.users = users;
  }

  @Override
  public @Nullable Rights anonymous() {
    return null;
  }

  @Override
  public CompletableFuture<Optional<Rights>> authenticate(Credentials credentials) {
    if (passedBefore(credentials)) {
      return CompletableFuture.completedFuture(check(credentials));
    }
    try {
      return CompletableFuture.supplyAsync(() -> check(credentials), hasher);
    } catch (RejectedExecutionException busy) {
      return CompletableFuture.failedFuture(busy);
    }
  }

  private Optional<Rights> check(Credentials credentials) {
    Users.User user = users.named(credentials.user());
    // An unknown name costs the same time as a known one, so that time doesn't list the users.
    PasswordHash hash = user == null ? PasswordHash.unmatchable() : user.password();
    if (!(passedBefore(credentials) || hash.matches(credentials.password())) || user == null) {
      return Optional.empty();
    }
    passed.put(credentials.user(), fastHash(credentials.password()));
    return Optional.of(user.rights());
  }

  private boolean passedBefore(Credentials credentials) {
    return MessageDigest.isEqual(fastHash(credentials.password()), passed.get(credentials.user()));
  }

  private byte[] fastHash(String password) {
    try {
      var digest = MessageDigest.getInstance("SHA-256");
      digest.update(pepper);
      return digest.digest(password.getBytes(UTF_8));
    } catch (NoSuchAlgorithmException cause) {
      throw new AssertionError("every JDK has SHA-256", cause);
    }
  }
}
