package io.steadytail.core;

/**
 * Tells lasting trouble from a hiccup. What piles up during a pause is better served late, so
 * nothing is refused or rerouted for trouble until it has lasted.
 *
 * <p>A spell begins with a sign of trouble, and has lasted once the signs span some time. Until
 * then one sign of calm ends it. After that only a time without trouble does, since the response to
 * trouble hides it for a while. Times are in any one unit.
 */
public final class Spell {
  private final long lasting;
  private final long memory;
  private boolean begun;
  private boolean troubled;
  private long began;
  private long last;

  /**
   * @param lasting how far the first and last signs of trouble must be apart
   * @param memory how long after the last one the spell is over
   */
  public Spell(long lasting, long memory) {
    this.lasting = lasting;
    this.memory = memory;
  }

  public void note(boolean trouble, long now) {
    troubled = trouble;
    if (trouble) {
      began = isOn(now) ? began : now;
      begun = true;
      last = now;
    } else {
      begun = hasLasted(now);
    }
  }

  public boolean isOn(long now) {
    return begun && now - last < memory;
  }

  public boolean hasLasted(long now) {
    return isOn(now) && last - began >= lasting;
  }

  /** Whether it has lasted, and the latest sign was of trouble too. */
  public boolean isAcute(long now) {
    return troubled && hasLasted(now);
  }
}
