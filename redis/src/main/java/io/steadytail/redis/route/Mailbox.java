package io.steadytail.redis.route;

import io.steadytail.core.Loop;
import java.util.ArrayList;
import java.util.List;

/** Tasks from one loop to another, in order. All that one turn posts costs one wake-up. */
public final class Mailbox {
  private final Loop from;
  private final Loop to;
  private final Runnable send = this::send;
  private List<Runnable> posted = new ArrayList<>();

  public Mailbox(Loop from, Loop to) {
    this.from = from;
    this.to = to;
  }

  /** On the sending loop only. */
  public void post(Runnable task) {
    if (posted.isEmpty()) {
      from.execute(send);
    }
    posted.add(task);
  }

  private void send() {
    List<Runnable> batch = posted;
    posted = new ArrayList<>();
    to.execute(() -> batch.forEach(Runnable::run));
  }
}
