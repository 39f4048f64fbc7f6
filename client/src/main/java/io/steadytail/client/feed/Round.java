package io.steadytail.client.feed;

import io.steadytail.client.Operations;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.feed.Pass.Stage;
import io.steadytail.core.Loop;
import io.steadytail.protocol.feed.FeedMessage.Answer;
import io.steadytail.protocol.feed.FeedMessage.Answers;
import io.steadytail.protocol.feed.FeedMessage.Ask;
import io.steadytail.protocol.feed.FeedMessage.Question;
import io.steadytail.protocol.map.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/** Takes the passes that share a source through their stages, with one message for each shard. */
final class Round {
  private static final int READS_AT_ONCE = 256;

  /** A write that one replica has shown is nearly always about to reach a second. */
  private static final long FIRST_REREAD_NANOS = 2_000_000;

  private static final int MOST_REREADS = 6;

  private final Loop loop;
  private final Operations reads;
  private final LargeReads largeReads;
  private final byte[] prefix;
  private final Map<Track, Pass> passes;
  private final Stride stride;
  private final long readNanos;
  private final Consumer<Pass> onRead;
  private final Runnable done;
  private final Queue<KeyRead> unread = new ArrayDeque<>();
  private int awaited;

  Round(
      Loop loop,
      Operations reads,
      LargeReads largeReads,
      byte[] prefix,
      Map<Track, Pass> passes,
      Stride stride,
      long readNanos,
      Consumer<Pass> onRead,
      Runnable done) {
    this.loop = loop;
    this.reads = reads;
    this.largeReads = largeReads;
    this.prefix = prefix;
    this.passes = passes;
    this.stride = stride;
    this.readNanos = readNanos;
    this.onRead = onRead;
    this.done = done;
  }

  void start() {
    ask(
        Stage.PARTNERS_LIST,
        () -> ask(Stage.SOURCES_PAGE, () -> ask(Stage.CONFIRMATION, this::readDisputedKeys)));
  }

  private void ask(Stage stage, Runnable then) {
    Map<ShardLinks.Shard, List<Pass>> byShard = new LinkedHashMap<>();
    passes.forEach(
        (track, pass) -> {
          if (pass.stage() == stage) {
            byShard
                .computeIfAbsent(track.shardOf(pass.whomToAsk()), shard -> new ArrayList<>())
                .add(pass);
          }
        });
    awaited = byShard.size();
    if (byShard.isEmpty()) {
      then.run();
    }
    byShard.forEach(
        (shard, asking) -> {
          List<Question> questions =
              asking.stream().map(pass -> pass.question(stride.endFor(pass))).toList();
          int bytes = stride.bytes() / byShard.size();
          boolean withValues = asking.getFirst().asksForValues();
          shard.call(
              id -> new Ask(id, prefix, withValues, bytes, questions),
              reply -> {
                Map<Integer, Answer> answers = new HashMap<>();
                if (reply instanceof Answers all) {
                  all.answers().forEach(answer -> answers.put(answer.partition(), answer));
                }
                asking.forEach(pass -> pass.hear(answers.get(pass.partition)));
                if (--awaited == 0) {
                  then.run();
                }
              });
        });
  }

  private void readDisputedKeys() {
    for (Pass pass : passes.values()) {
      pass.keysToRead().forEach(key -> unread.add(new KeyRead(pass, key)));
    }
    readMore();
  }

  private void readMore() {
    while (awaited < READS_AT_ONCE && !unread.isEmpty()) {
      KeyRead next = unread.remove();
      if (next.pass.stage() == Stage.READS) {
        awaited++;
        loop.execute(next::start);
      }
    }
    if (awaited == 0) {
      done.run();
    }
  }

  private final class KeyRead implements Outcome<Watched> {
    private final Pass pass;
    private final byte[] key;
    private int rereads;

    KeyRead(Pass pass, byte[] key) {
      this.pass = pass;
      this.key = key;
    }

    void start() {
      if (pass.lacksValueOf(key)) {
        largeReads.read(pass, key, readNanos, this);
      } else {
        reads.watch(key, true, loop.nowNanos() + readNanos, this);
      }
    }

    @Override
    public void succeeded(Watched read) {
      if (pass.hearRead(key, read)) {
        onRead.accept(pass);
        end();
      } else if (rereads < MOST_REREADS) {
        loop.schedule(FIRST_REREAD_NANOS << rereads++, this::start);
      } else {
        pass.fail(Member.NONE); // Repair will spread the write within seconds.
        end();
      }
    }

    @Override
    public void failed(Failure failure, String reason) {
      pass.hearFailedRead(key);
      end();
    }

    private void end() {
      awaited--;
      readMore();
    }
  }
}
