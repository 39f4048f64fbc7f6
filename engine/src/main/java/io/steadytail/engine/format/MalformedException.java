package io.steadytail.engine.format;

/** Bytes whose checksums hold, but which the engine never wrote. They count as damage. */
public final class MalformedException extends Exception {
  private static final long serialVersionUID = 1;

  MalformedException(String what) {
    super(what);
  }

  static void require(boolean holds, String what) throws MalformedException {
    if (!holds) {
      throw new MalformedException(what);
    }
  }
}
