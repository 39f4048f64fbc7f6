package io.steadytail.testkit.order;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request that takes effect on all its keys at one moment, as its client saw it. A refused one
 * has no effect, so it is left out of the history.
 *
 * @param <S> what a key holds. Equal values must behave alike
 */
public interface Action<S> {
  /** No key comes twice. */
  List<String> keys();

  long start();

  /** When its client had the answer or the error, or {@code Long.MAX_VALUE} for never. */
  long end();

  /** Otherwise its outcome is unknown. */
  boolean succeeded();

  /**
   * What its keys hold afterwards, given what they held, both in the order of {@link #keys}. Null
   * if its replies don't fit.
   */
  @Nullable List<S> run(List<S> found);

  /** Whether its replies show that it changed nothing, whatever it found. */
  boolean onlyLooked();

  /**
   * Whether it counts as a write of the key, where it does or does not change it. A failed write
   * can't take effect after a write of one of its keys that began after its error.
   */
  boolean writes(String key, boolean changed);

  /** Equal for actions of unknown outcome that can stand in for each other. */
  default Object likeness() {
    return this;
  }

  /** Successes that it must come after, as in a pipeline. Each shares a key with it. */
  default List<Action<S>> follows() {
    return List.of();
  }

  /** What it is made of. To follow a part is to follow the whole. */
  default List<Action<S>> parts() {
    return List.of(this);
  }
}
