package io.steadytail.protocol.collection;

import java.util.List;

/** The commands that only sets have. */
final class Sets {
  private static final byte[] NO_PAYLOAD = {};

  private Sets() {}

  static Result add(Run run) {
    Table table = run.table();
    int added = 0;
    for (byte[] member : run.wordsFrom(0)) {
      added += !table.has(member) && table.put(member, NO_PAYLOAD) ? 1 : 0;
    }
    return Result.of(added);
  }

  static Result hasEach(Run run) {
    return Members.each(run, 0, (table, member) -> Result.of(table.has(member)));
  }

  static Result all(Run run) {
    return Members.names(run, Result.Shape.SET);
  }

  static Result pop(Run run) {
    if (run.count() > 1) {
      throw Objection.syntax();
    }
    long count = run.count() == 0 ? 1 : run.notNegative(0);
    Rows rows = run.rows();
    List<byte[]> members =
        Members.sample(rows.count(), count, run.random()).mapToObj(rows::name).toList();
    members.forEach(run.table()::remove);
    if (run.count() == 0) {
      return members.isEmpty() ? Result.NIL : Result.of(members.getFirst());
    }
    return new Result.Many(Result.Shape.SET, members.stream().map(Result::of).toList());
  }
}
