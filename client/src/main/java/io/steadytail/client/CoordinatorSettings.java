package io.steadytail.client;

import io.steadytail.protocol.change.Interpreter;
import org.jspecify.annotations.Nullable;

/**
 * How a coordinator keeps its tail flat. The defaults suit production; the alternatives exist so
 * that a benchmark can show what each control is worth.
 *
 * @param keyAffinity whether a key's value is read from the same replica while that one is well, so
 *     that the three caches hold different keys
 * @param maxPending operations in progress, past which new ones are refused
 * @param maxPendingBytes the same for the values being written
 * @param zone where the coordinator runs, or empty. Values are read there unless that is slow
 * @param interpreter tries the scripts of a Redis port
 * @param ownership what every write needs, or null
 */
public record CoordinatorSettings(
    Choice choice,
    boolean keyAffinity,
    Hedging hedging,
    int maxPending,
    long maxPendingBytes,
    String zone,
    Interpreter interpreter,
    @Nullable Ownership ownership) {

  /** How replicas are ranked. */
  public enum Choice {
    /** By what they say of their load, and how long they have lately taken. */
    PEAK_EWMA,
    /** The map's order, whatever the replicas do. */
    FIXED
  }

  /** Whether a late read is also sent to the third replica. */
  public enum Hedging {
    BUDGETED,
    OFF,
    UNBUDGETED
  }

  public CoordinatorSettings {
    if (maxPending < 1 || maxPendingBytes < 1) {
      throw new IllegalArgumentException("the limits on pending work must be positive");
    }
  }

  public static CoordinatorSettings defaults() {
    return new CoordinatorSettings(
        Choice.PEAK_EWMA, true, Hedging.BUDGETED, 32_768, 64L << 20, "", Interpreter.NONE, null);
  }

  public CoordinatorSettings withChoice(Choice choice) {
    return new CoordinatorSettings(
        choice, keyAffinity, hedging, maxPending, maxPendingBytes, zone, interpreter, ownership);
  }

  public CoordinatorSettings withKeyAffinity(boolean keyAffinity) {
    return new CoordinatorSettings(
        choice, keyAffinity, hedging, maxPending, maxPendingBytes, zone, interpreter, ownership);
  }

  public CoordinatorSettings withHedging(Hedging hedging) {
    return new CoordinatorSettings(
        choice, keyAffinity, hedging, maxPending, maxPendingBytes, zone, interpreter, ownership);
  }

  public CoordinatorSettings withZone(String zone) {
    return new CoordinatorSettings(
        choice, keyAffinity, hedging, maxPending, maxPendingBytes, zone, interpreter, ownership);
  }

  public CoordinatorSettings withInterpreter(Interpreter interpreter) {
    return new CoordinatorSettings(
        choice, keyAffinity, hedging, maxPending, maxPendingBytes, zone, interpreter, ownership);
  }

  public CoordinatorSettings withOwnership(Ownership ownership) {
    return new CoordinatorSettings(
        choice, keyAffinity, hedging, maxPending, maxPendingBytes, zone, interpreter, ownership);
  }

  public CoordinatorSettings withMaxPending(int maxPending, long maxPendingBytes) {
    return new CoordinatorSettings(
        choice, keyAffinity, hedging, maxPending, maxPendingBytes, zone, interpreter, ownership);
  }
}
