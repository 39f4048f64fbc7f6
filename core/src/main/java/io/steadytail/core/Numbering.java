package io.steadytail.core;

import java.util.Arrays;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds an enum's constants by the numbers that they travel or are saved as. A constant's position
 * won't do for that, since it changes when two branches merge.
 */
public final class Numbering<E extends Enum<E>> {
  private final String kind;
  private final @Nullable E[] byNumber;

  /** Each constant must have a number of its own, from zero and below {@code limit}. */
  public Numbering(E[] constants, ToIntFunction<E> numberOf, int limit) {
    kind = constants[0].getDeclaringClass().getSimpleName();
    byNumber = Arrays.copyOf(constants, limit);
    Arrays.fill(byNumber, null);
    for (E constant : constants) {
      int number = numberOf.applyAsInt(constant);
      if (number < 0 || number >= limit || has(number)) {
        throw new IllegalArgumentException(constant + " can't have the number " + number);
      }
      byNumber[number] = constant;
    }
  }

  public boolean has(int number) {
    return find(number) != null;
  }

  /** Throws an {@link IllegalArgumentException} if no constant has the number. */
  public E get(int number) {
    E constant = find(number);
    if (constant == null) {
      throw new IllegalArgumentException("unknown " + kind + " " + number);
    }
    return constant;
  }

  private @Nullable E find(int number) {
    return number >= 0 && number < byNumber.length ? byNumber[number] : null;
  }
}
