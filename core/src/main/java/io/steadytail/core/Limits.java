package io.steadytail.core;

/** The sizes that every interface accepts. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 1024;
  public static final int MAX_VALUE_BYTES = 4 << 20;

  /** Of a value that a conditional write finds or leaves. It is stored again with the receipts. */
  public static final int MAX_CHANGED_VALUE_BYTES = 1 << 20;

  /** Of a collection in pages, as one array would have it. */
  public static final int MAX_PAGED_BYTES = 64 << 20;

  private Limits() {}
}
