package io.steadytail.core.disk;

import java.io.IOException;
import java.util.function.Consumer;

/** Hears how a disk operation ended. Exactly one method is called. */
public interface Completion<T> {
  void succeeded(T result);

  void failed(IOException cause);

  static <T> Completion<T> of(Consumer<T> succeeded, Consumer<IOException> failed) {
    return new Completion<>() {
      @Override
      public void succeeded(T result) {
        succeeded.accept(result);
      }

      @Override
      public void failed(IOException cause) {
        failed.accept(cause);
      }
    };
  }

  /** For an earlier operation: its success runs the next, and its failure ends this one. */
  default <U> Completion<U> afterStep(Runnable next) {
    return of(result -> next.run(), this::failed);
  }
}
