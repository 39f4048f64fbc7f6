package io.steadytail.replica.peer;

/**
 * The terms on which a replica holds a seal that only a witness can give force to.
 *
 * @param witness a node that is no member
 * @param life tells the witness's process from every other, since it keeps its word only in memory
 * @param pulled whether the replica has pulled its partner's log, and so holds every write
 * @param waived the process that held it has given up opening a new term without its partner, and
 *     no later one can. So this stays true, even if an old disk shows it
 */
public record Escrow(int witness, long life, boolean pulled, boolean waived) {
  public Escrow(int witness, long life, boolean pulled) {
    this(witness, life, pulled, false);
  }

  /** The same terms, as a partner takes them on. */
  public Escrow forPartner() {
    return new Escrow(witness, life, false);
  }

  public Escrow withWaiver() {
    return new Escrow(witness, life, pulled, true);
  }

  public Escrow withPulled(boolean done) {
    return new Escrow(witness, life, done, waived);
  }

  public boolean hasSameWitness(Escrow other) {
    return witness == other.witness && life == other.life;
  }
}
