package io.steadytail.core.pace;

/** How a node's requests have fared for most of the last second. */
public enum Strain {
  NONE,
  /** They are slow enough to hold background work back. */
  SLOW,
  /** They queue, and are refused or soon will be. */
  OVERLOADED
}
