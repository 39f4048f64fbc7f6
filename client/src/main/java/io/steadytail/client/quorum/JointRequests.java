package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.quorum.Request;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Starts a coordinator's requests on several keys. Their callers share nothing. */
public final class JointRequests {
  private final Context context;
  private final boolean background;
  private long id;
  private long requests;

  public JointRequests(Context context, boolean background) {
    this.context = context;
    this.background = background;
  }

  public void start(
      byte[] first, List<Command> commands, long deadlineNanos, Outcome<List<Answer>> outcome) {
    ObjLongConsumer<Outcome<List<Answer>>> throughTheHome =
        (heard, due) -> JointChange.start(context, next(first, commands), background, due, heard);
    if (Transactions.onlyReads(commands)) {
      new JointRead(context, first, commands, background, deadlineNanos, throughTheHome, outcome)
          .start();
    } else {
      context.counters.add(Count.CONDITIONAL_WRITES);
      throughTheHome.accept(outcome, deadlineNanos);
    }
  }

  private Request.Change next(byte[] first, List<Command> commands) {
    if (requests == 0) {
      id = context.loop.random().nextLong();
    }
    return new Request.Change(
        0, first, id, ++requests, Version.ABSENT, Request.Change.UNREAD, commands, 0);
  }
}
