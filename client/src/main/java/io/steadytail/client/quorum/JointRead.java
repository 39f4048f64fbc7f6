package io.steadytail.client.quorum;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.Watched;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.change.Sequence;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.change.Watch;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs commands that only read, on what several keys held at one moment. It reads them all, and
 * then all their versions. If none has changed, they held those values in between. Otherwise their
 * home runs the commands, or if it can't, as on a standby, the reads begin again.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole key.
final class JointRead {
  private static final int KEYS_AT_ONCE = 64;

  /** Nothing tells how large values are before they come, so their first reads are fewer. */
  private static final int VALUES_AT_ONCE = 16;

  private static final int MOST_TRIALS = 64;

  private final Context context;
  private final byte[] first;
  private final List<Command> commands;
  private final boolean background;
  private final long deadlineNanos;
  private final Outcome<List<Answer>> outcome;
  private final SequencedSet<ByteBuffer> keys;
  private final KeptValues.Account kept;

  /** Null once it has been tried. */
  private @Nullable ObjLongConsumer<Outcome<List<Answer>>> throughTheHome;

  private int trials;

  private record Seen(Watch watch, Content content, long nowMillis) {
    boolean isAsIn(Watch earlier) {
      return earlier.isStill(watch.version(), watch.exists(), watch.era(), watch.losses());
    }
  }

  JointRead(
      Context context,
      byte[] first,
      List<Command> commands,
      boolean background,
      long deadlineNanos,
      ObjLongConsumer<Outcome<List<Answer>>> throughTheHome,
      Outcome<List<Answer>> outcome) {
    this.context = context;
    this.first = first;
    this.commands = commands;
    this.background = background;
    this.deadlineNanos = deadlineNanos;
    this.throughTheHome = throughTheHome;
    this.outcome = outcome;
    keys = Transactions.keysOf(first, commands);
    kept = context.keptValues.new Account(background);
  }

  void start() {
    new Pass(Commands.readValue(commands), this::confirm).advance();
  }

  private void confirm(Map<ByteBuffer, Seen> found) {
    if (keys.size() == 1) {
      run(found);
      return;
    }
    Consumer<Map<ByteBuffer, Seen>> compare =
        again -> {
          if (keys.stream().allMatch(key -> of(again, key).isAsIn(of(found, key).watch))) {
            run(found);
          } else {
            onChanged();
          }
        };
    new Pass(false, compare).advance();
  }

  private void onChanged() {
    ObjLongConsumer<Outcome<List<Answer>>> home = throughTheHome;
    throughTheHome = null;
    if (home == null) {
      start();
      return;
    }
    kept.release();
    // The home needs a second and room on two disks, which reads do not.
    long halfwayNanos = deadlineNanos - (deadlineNanos - context.loop.nowNanos()) / 2;
    home.accept(
        new Outcome<>() {
          @Override
          public void succeeded(List<Answer> answers) {
            if (Transactions.isOverLimit(answers)) {
              start(); // An entry holds less than reads can bring.
            } else {
              succeed(answers);
            }
          }

          @Override
          public void failed(Failure failure, String reason) {
            start();
          }
        },
        halfwayNanos);
  }

  private void run(Map<ByteBuffer, Seen> found) {
    if (!Transactions.watchesHold(first, commands, (key, watch) -> of(found, key).isAsIn(watch))) {
      succeed(Transactions.aborted(commands).answers());
      return;
    }
    Map<ByteBuffer, Content> bases = new HashMap<>();
    found.forEach((key, seen) -> bases.put(key, seen.content));
    var job = Interpreter.Job.of(first, commands, bases, of(found, keys.getFirst()).nowMillis);
    long bytes = bases.values().stream().mapToLong(Content::valueBytes).sum();
    if (Commands.haveScript(commands)) {
      context.settings.interpreter().run(job, context.loop, this::conclude);
    } else if (Commands.mayTakeLong(commands, bytes)) {
      context.compute(pause(), () -> conclude(job.apply(Sequence.Scripts.NONE)));
    } else {
      conclude(job.apply(Sequence.Scripts.NONE));
    }
  }

  private void conclude(Applied applied) {
    keys.addAll(applied.missing());
    if (applied.missing().isEmpty()) {
      succeed(applied.answers());
    } else if (++trials > MOST_TRIALS || keys.size() > Transactions.MAX_KEYS) {
      succeed(Transactions.overLimit(commands).answers());
    } else {
      start();
    }
  }

  private Pause pause() {
    int bytes = (int) Commands.bytes(commands);
    return new Pause(bytes, background, deadlineNanos, why -> fail(Failure.REFUSED, why));
  }

  private void succeed(List<Answer> answers) {
    kept.release();
    outcome.succeeded(answers);
  }

  private void fail(Failure failure, String reason) {
    kept.release();
    outcome.failed(failure, reason);
  }

  private static Seen of(Map<ByteBuffer, Seen> found, ByteBuffer key) {
    return Objects.requireNonNull(found.get(key));
  }

  /** Reads each key once. */
  private final class Pass {
    private final boolean withValues;
    private final Consumer<Map<ByteBuffer, Seen>> done;
    private final Iterator<ByteBuffer> unread = List.copyOf(keys).iterator();
    private final Map<ByteBuffer, Seen> found = new HashMap<>();
    private int running;
    private long bytes;
    private boolean hasEnded;

    Pass(boolean withValues, Consumer<Map<ByteBuffer, Seen>> done) {
      this.withValues = withValues;
      this.done = done;
    }

    void advance() {
      int atOnce = withValues && found.isEmpty() ? VALUES_AT_ONCE : KEYS_AT_ONCE;
      while (!hasEnded && unread.hasNext() && running < atOnce) {
        running++;
        ByteBuffer key = unread.next();
        WatchedRead.startEvenByProxy(
            context, key.array(), withValues, background, deadlineNanos, new One(key));
      }
      if (!hasEnded && running == 0) {
        hasEnded = true;
        done.accept(found);
      }
    }

    /** Reads that are still under way must not keep the values alive. */
    private void giveUp() {
      hasEnded = true;
      found.clear();
    }

    private final class One implements Outcome<Watched> {
      private final ByteBuffer key;

      One(ByteBuffer key) {
        this.key = key;
      }

      @Override
      public void succeeded(Watched read) {
        if (hasEnded) {
          return;
        }
        Content content = read.found() == null ? Content.ABSENT : read.found().content();
        found.put(key, new Seen(read.watch(), content, read.nowMillis()));
        running--;
        bytes += withValues ? Math.max(0, content.valueBytes()) : 0;
        if (bytes > Answers.MAX_BYTES || (withValues && content.isOnlyInPages())) {
          giveUp();
          succeed(Transactions.overLimit(commands).answers());
        } else if (kept.growTo(bytes)) {
          advance();
        } else {
          long likelyBytes = Math.min(bytes * keys.size() / found.size(), Answers.MAX_BYTES);
          giveUp();
          kept.await(likelyBytes, pause(), JointRead.this::start);
        }
      }

      @Override
      public void failed(Failure failure, String reason) {
        if (!hasEnded) {
          giveUp();
          fail(failure, reason);
        }
      }
    }
  }
}
