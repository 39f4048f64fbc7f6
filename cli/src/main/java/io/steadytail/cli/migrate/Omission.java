package io.steadytail.cli.migrate;

/** Why an import leaves keys out. */
enum Omission {
  OTHER_TYPE("type", "of types that Steadytail lacks"),
  EXPIRING_FIELDS("type", "that are hashes whose fields expire"),
  TOO_LARGE(
      "size",
      "of over 1 KiB, or with values of over 4 MiB (64 MiB, 2,000,000 members or 1 MiB a member for a collection)"),
  NO_ROOM(
      "the source's memory",
      "that the source might evict others to send (raise its maxmemory, or give --allow-evictions)"),
  UNSTEADY(
      "changing",
      "that kept changing their type or losing fields while they were read (stop the source's writers)"),
  RESERVED("name", "with the names that a migration uses itself");

  final String label;

  /** It follows the word "keys". */
  final String description;

  Omission(String label, String description) {
    this.label = label;
    this.description = description;
  }

  boolean isOfAType() {
    return this == OTHER_TYPE || this == EXPIRING_FIELDS;
  }

  /** Whether such a key may come to fit, though nobody writes it. */
  boolean mayLapse() {
    return this == EXPIRING_FIELDS || this == NO_ROOM || this == UNSTEADY;
  }
}
