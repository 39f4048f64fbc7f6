package io.steadytail.transport;

import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Rights;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether a native connection that gave a password may stay. Once that password no longer gives it
 * its rights, it is asked to sign in again, so that a change of password cuts off no request. It
 * lives on the listener's loop.
 */
final class SignIn {
  /** It is served meanwhile, so this also bounds what a leaked password is still good for. */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Loop loop;
  private final Authenticator authenticator;
  private final Visitor visitor;
  private final Rights rights;
  private volatile @Nullable Runnable ask;

  /** Null from the question until a right answer. */
  private @Nullable BooleanSupplier standing;

  private long endNanos;

  SignIn(
      Loop loop, Authenticator authenticator, Visitor visitor, Credentials passed, Rights rights) {
    this.loop = loop;
    this.authenticator = authenticator;
    this.visitor = visitor;
    this.rights = rights;
    standing = authenticator.standing(passed, rights);
  }

  /** Any thread may call it. */
  void askBy(Runnable question) {
    ask = question;
  }

  boolean stands() {
    if (standing != null && !standing.getAsBoolean()) {
      standing = null;
      endNanos = loop.nowNanos();
      Runnable question = ask;
      if (question != null) {
        endNanos += GRACE_NANOS;
        question.run();
      }
    }
    return standing != null || endNanos - loop.nowNanos() > 0;
  }

  /** Any thread may call it, once for each question. */
  void onAnswer(Credentials credentials) {
    loop.execute(
        () -> {
          var unused =
              authenticator
                  .authenticate(credentials, visitor)
                  .exceptionally(busy -> Optional.empty())
                  .thenAcceptAsync(granted -> onVerdict(credentials, granted), loop::execute);
        });
  }

  private void onVerdict(Credentials credentials, Optional<Rights> granted) {
    if (granted.isPresent() && granted.get().include(rights)) {
      standing = authenticator.standing(credentials, rights);
    } else {
      endNanos = loop.nowNanos();
    }
  }
}
