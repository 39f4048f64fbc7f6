package io.steadytail.core.disk;

import java.io.IOException;

/** Hears how a disk operation ended. Exactly one method is called. */
public interface Completion<T> {
  void succeeded(T result);

  void failed(IOException cause);
}
