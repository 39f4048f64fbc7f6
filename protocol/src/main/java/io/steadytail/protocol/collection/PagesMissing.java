package io.steadytail.protocol.collection;

import java.util.BitSet;

/** Ends commands that need pages which were not read. They can run again once those have been. */
public final class PagesMissing extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient PagedRows.Source source;
  private final BitSet numbers;

  PagesMissing(PagedRows.Source source, BitSet numbers) {
    super(null, null, false, false);
    this.source = source;
    this.numbers = numbers;
  }

  /** Of the collection that they are pages of. */
  public PagedRows.Source source() {
    return source;
  }

  /** Whether it is the collection's {@link Order} that they lack, and no page as such. */
  public boolean isForOrder() {
    return numbers.isEmpty();
  }

  public BitSet numbers() {
    return numbers;
  }
}
