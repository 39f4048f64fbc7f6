package io.steadytail.protocol.change;

import java.util.List;

public final class Sharing {
  private Sharing() {}

  public static boolean isVoid(List<Answer> answers) {
    return answers.stream().allMatch(each -> each.status() == Answer.Status.TOO_LARGE);
  }
}
