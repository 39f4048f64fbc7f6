package io.steadytail.replica.peer;

import io.steadytail.core.Version;
import java.util.List;

/**
 * Reserved versions that only a member which is sealed out may hold (R1).
 *
 * @param rest stands for those that did not fit
 * @param restKeys the keys that {@code rest} applies to
 */
public record Stranded(List<Write> writes, Version rest, KeyFilter restKeys) {
  public static final Stranded NONE = new Stranded(List.of(), Version.ABSENT);

  /** With a rest that applies to every key. */
  public Stranded(List<Write> writes, Version rest) {
    this(writes, rest, KeyFilter.ALL);
  }

  /** Any version of any key, up to this counter. */
  public static Stranded upTo(long counter) {
    return new Stranded(List.of(), new Version(counter, Long.MAX_VALUE, 0));
  }

  /** The same with the results of changes, which alone have a step. */
  public static Stranded withResultsUpTo(long counter) {
    return new Stranded(List.of(), new Version(counter, Long.MAX_VALUE, Long.MAX_VALUE));
  }

  /**
   * One write's version, or the highest of several that share a key.
   *
   * @param soleWriter it stands for no other write, so any stored version of its writer ends it
   */
  public record Write(byte[] key, Version version, boolean soleWriter) {}
}
