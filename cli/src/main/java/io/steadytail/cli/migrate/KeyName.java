package io.steadytail.cli.migrate;

import java.util.Arrays;

/** A key in a map or a set. Its order keeps a map quick when many names hash alike. */
record KeyName(byte[] bytes) implements Comparable<KeyName> {
  @Override
  public boolean equals(Object other) {
    return other instanceof KeyName name && Arrays.equals(bytes, name.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public int compareTo(KeyName other) {
    return Arrays.compare(bytes, other.bytes);
  }
}
