package io.steadytail.engine;

/** Bounds a page of entries by their number and by their keys' bytes, so that it fits a message. */
final class PageRoom {
  private static final int MOST_KEY_BYTES = 512 << 10;

  private int entriesLeft;
  private int keyBytesLeft = MOST_KEY_BYTES;

  PageRoom(int entries) {
    entriesLeft = entries;
  }

  boolean isFull() {
    return entriesLeft <= 0 || keyBytesLeft <= 0;
  }

  void take(int keyBytes) {
    entriesLeft--;
    keyBytesLeft -= keyBytes;
  }
}
