package io.steadytail.client;

import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import java.util.ArrayList;
import java.util.List;

/** What keeps one caller's part of a shared request from deciding another's outcome (C14). */
final class Share {
  /**
   * What commands ask of the replicas. A request is refused as a whole for want of any of it.
   *
   * @param time clocks that agree
   */
  record Needs(int clusterVersion, boolean room, boolean time) {
    static Needs of(List<Command> commands) {
      return new Needs(
          commands.stream().mapToInt(Command::since).max().orElse(0),
          commands.stream().anyMatch(Command::mayGrow),
          Commands.countFromNow(commands));
    }
  }

  private Share() {}

  /** A caller's commands, with no guard that reaches past the last of them. */
  static List<Command> confined(List<Command> commands) {
    List<Command> own = new ArrayList<>(commands);
    for (int i = 0; i < own.size(); i++) {
      int following = own.size() - 1 - i;
      if (own.get(i) instanceof Command.Guard guard && guard.commands() > following) {
        own.set(i, guard.governing(following));
      }
    }
    return own;
  }

  /** Whether a caller changed nothing, and a script was refused, as another's runaway can cause. */
  static boolean lostAScript(List<Answer> own) {
    return own.stream().noneMatch(Answer::isDone)
        && own.stream()
            .anyMatch(each -> each.status() == Answer.Status.ABORTED && each.reply() != null);
  }
}
