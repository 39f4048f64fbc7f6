package io.steadytail.transport;

import io.steadytail.protocol.net.Rights;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Decides what a connection without a node's certificate may do. Any thread may call it. */
public interface Authenticator {
  /** Security is off: anybody may do anything. */
  Authenticator OPEN =
      new Authenticator() {
        @Override
        public Rights anonymous() {
          return Rights.NODE;
        }

        @Override
        public CompletableFuture<Optional<Rights>> authenticate(
            Credentials credentials, Visitor visitor) {
          return CompletableFuture.completedFuture(Optional.of(Rights.NODE));
        }
      };

  /** The rights of a connection that names no user, or null if it has to name one. */
  @Nullable Rights anonymous();

  /**
   * Completes, perhaps on another thread, with the user's rights, or with none if the name or the
   * password is wrong. It fails if too many checks are waiting.
   */
  CompletableFuture<Optional<Rights>> authenticate(Credentials credentials, Visitor visitor);

  /** Cheaply says whether credentials that have passed have given these rights ever since. */
  default BooleanSupplier standing(Credentials credentials, Rights rights) {
    return () -> true;
  }
}
