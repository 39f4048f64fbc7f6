package io.steadytail.sim.model.plain;

/** The map, which replaces the leaver with the newcomer (R6). */
final class Move {
  static final int HOST = 9;

  private final Model model;
  private Phase phase = Phase.BEFORE;
  private int promotedLife = -1;

  Move(Model model) {
    this.model = model;
  }

  Phase phase() {
    return phase;
  }

  boolean hasPromoted(int life) {
    return promotedLife == life;
  }

  /** The newcomer copies in bulk from one member, and is swapped in some time later. */
  void begin() {
    Replica source = model.replica(model.schedule.below(3));
    if (source.catchUp.isWhole()) {
      newcomer().store(source.disk.copy);
      newcomer().disk.era = source.disk.era;
      newcomer().disk.clean = source.disk.era;
      newcomer().disk.cursors[source.id] = source.disk.head;
    }
    model.schedule.after(
        model.schedule.below(model.schedule.horizon / 4), () -> enter(Phase.SWAPPED));
  }

  void reportReady() {
    int life = newcomer().life;
    model.schedule.send(
        Phase.NEWCOMER,
        HOST,
        () -> {
          if (phase == Phase.SWAPPED) {
            promotedLife = life;
            enter(Phase.PROMOTED);
          }
        });
  }

  void tell(Replica replica) {
    Phase told = phase;
    model.schedule.send(HOST, replica.id, () -> replica.hears(told));
  }

  /** Makes up for the messages that were lost. */
  void remind() {
    Phase.HOLDERS.forEach(id -> tell(model.replica(id)));
    if (phase == Phase.SWAPPED && newcomer().catchUp.isWhole()) {
      reportReady();
    }
  }

  private void enter(Phase next) {
    model.note("the map is %s", next);
    phase = next;
    for (int id : Phase.HOLDERS) {
      if (id == Phase.NEWCOMER || model.schedule.oneIn(2)) {
        tell(model.replica(id));
      }
    }
  }

  private Replica newcomer() {
    return model.replica(Phase.NEWCOMER);
  }
}
