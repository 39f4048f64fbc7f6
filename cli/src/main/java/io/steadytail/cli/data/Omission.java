package io.steadytail.cli.data;

/** Why an import leaves keys out. */
enum Omission {
  OTHER_TYPE("of types that Steadytail lacks"),
  TOO_LARGE(
      "of over 1 KiB, or with values of over 4 MiB (1 MiB or 65,535 members for a collection)"),
  NO_ROOM(
      "that the source might evict others to send (raise its maxmemory, or give --allow-evictions)"),
  UNSTEADY("that kept losing fields while they were read (stop the source's writers)");

  /** It follows the word "keys". */
  final String description;

  Omission(String description) {
    this.description = description;
  }
}
