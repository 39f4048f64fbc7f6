package io.steadytail.client;

/** What a coordinator counts. Each request to a replica is counted under exactly one cause. */
public enum Count {
  READS("Quorum reads begun"),
  SHARED_READS("Reads of a hot key that shared another's quorum read"),
  WRITES("Puts and deletes begun"),
  SHARED_PUTS("Puts of a hot key that were overwritten in the client"),
  CONDITIONAL_WRITES("Conditional writes begun"),
  PROPOSALS("Requests for a round of consensus, each for one or more conditional writes"),
  SCANS("Scan pages begun"),
  REFUSED("Operations that failed without being applied"),
  UNCERTAIN("Writes whose outcome is unknown"),
  DISAGREEMENTS("Reads whose first two replies differed"),
  VALUE_REQUESTS("Requests for a value, whatever their cause"),
  HEDGES_DENIED("Late reads that found the hedge budget empty"),

  FIRST_REQUESTS("Requests that an undisturbed operation needs"),
  HEDGES("Requests sent because a read was late"),
  HEDGE_VOTES("Version requests that go with a hedge when there is no third replica"),
  WRITE_HEDGES("Version requests sent because a write's first step was late"),
  RESERVATIONS("Requests sent because a write's first two replicas reserved different versions"),
  THIRD_REPLIES("Requests to the third replica because two disagreed"),
  VALUE_REFETCHES("Requests for the value of the version that a read chose"),
  WRITE_BACKS("Requests that a replica fetch a newer version"),
  REPLACEMENTS("Requests that replace one to a dead or frozen replica"),
  REDIRECTS("Requests that replace one that a replica declined"),
  RESENDS("Requests that replace one that seems lost"),
  STAMP_RETRIES("Requests sent because replies came from different epochs, fences or eras"),
  PROBES("Requests that test whether a silent replica is alive");

  private final String description;

  Count(String description) {
    this.description = description;
  }

  public String description() {
    return description;
  }
}
