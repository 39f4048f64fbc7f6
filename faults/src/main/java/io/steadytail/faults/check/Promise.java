package io.steadytail.faults.check;

/** What a record is checked against. */
public enum Promise {
  NOTHING_INVENTED("Nothing returned was never written"),
  REFUSED_NOT_APPLIED("A refused or redirected write is never read"),
  WRITES_SURVIVE("A read returns the last acknowledged write, or a newer one"),
  DELETES_STAY("Deleted and expired keys never reappear"),
  LINEARIZABLE("Operations on one key are linearizable"),
  CONDITIONAL("Conditional writes are linearizable too, and none applies twice, or if refused"),
  ATOMIC("Transactions over several keys are strictly serializable, and no cut holds half of one"),
  SETTLED("An acknowledged write stands against those that had failed before it"),
  PLANNED_CHANGES("Planned changes fail no request"),
  SHEDS_IN_ORDER("No node was seen to refuse before it shed hedges and background work"),
  HEALS("The cluster heals by itself, and every key can be read at the end");

  private final String text;

  Promise(String text) {
    this.text = text;
  }

  public String text() {
    return text;
  }
}
