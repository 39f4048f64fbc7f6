package io.steadytail.core.disk;

import java.io.IOException;

/** Hears how a disk operation ended. Exactly one method is called. */
public interface Completion<T> {
  void succeeded(T result);

  void failed(IOException cause);

  /** For an earlier operation: its success runs the next, and its failure ends this one. */
  default <U> Completion<U> afterStep(Runnable next) {
    return new Completion<>() {
      @Override
      public void succeeded(U result) {
        next.run();
      }

      @Override
      public void failed(IOException cause) {
        Completion.this.failed(cause);
      }
    };
  }
}
