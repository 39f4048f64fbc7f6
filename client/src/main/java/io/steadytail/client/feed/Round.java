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
import io.steadytail.protocol.feed.FeedMessage.Page;
import io.steadytail.protocol.feed.FeedMessage.Question;
import io.steadytail.protocol.feed.Place;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Reply.Keys;
import io.steadytail.protocol.quorum.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Takes the passes that share a source through their stages, with one message for each shard. */
final class Round {
  private static final int READS_AT_ONCE = 256;
  private static final int KEYS_PER_PAGE = 256;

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
  private Runnable onAnswered = () -> {};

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
    lookAtHeads();
    passes.forEach(this::listKeys);
    whenAnswered(this::askInTurn);
  }

  /** If no answer comes, the next round asks again. */
  private void lookAtHeads() {
    Map<ShardLinks.Shard, Map<Integer, Chase>> byShard = new LinkedHashMap<>();
    passes.forEach(
        (track, pass) -> {
          for (int node : List.of(pass.source, pass.partner)) {
            Chase chase = track.chaseOf(node);
            if (chase != null && chase.wantsTheHead()) {
              byShard
                  .computeIfAbsent(track.shardOf(node), shard -> new LinkedHashMap<>())
                  .put(pass.partition, chase);
            }
          }
        });
    byShard.forEach(
        (shard, chases) -> {
          List<Question> questions =
              chases.keySet().stream()
                  .map(each -> new Question(each, Place.END, Long.MAX_VALUE, List.of()))
                  .toList();
          call(
              shard,
              id -> new Ask(id, prefix, false, 0, questions),
              reply -> {
                for (Answer answer : answersIn(reply)) {
                  Chase chase = chases.get(answer.partition());
                  Page page = answer.page();
                  if (chase != null && page != null) {
                    chase.hearHead(page.next().sequence());
                  }
                }
              });
        });
  }

  private void listKeys(Track track, Pass pass) {
    Walk walk = pass.walk();
    if (walk == null) {
      return;
    }
    List<Keys> votes = new ArrayList<>();
    for (int node : List.of(pass.source, pass.partner)) {
      call(
          track.shardOf(node),
          id -> new Request.Scan(id, pass.partition, walk.next(), KEYS_PER_PAGE, false),
          reply -> {
            if (!(reply instanceof Keys keys)) {
              pass.fail(node);
            } else if (votes.isEmpty()) {
              votes.add(keys);
            } else if (votes.getFirst().stamp().combinesWith(keys.stamp())) {
              pass.hearKeys(KeyPage.of(votes.getFirst(), keys, prefix));
            } else {
              pass.fail(Member.NONE);
            }
          });
    }
  }

  private void askInTurn() {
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
    byShard.forEach(
        (shard, asking) -> {
          List<Question> questions =
              asking.stream().map(pass -> pass.question(stride.endFor(pass))).toList();
          int bytes = stride.bytes() / byShard.size();
          boolean withValues = asking.getFirst().asksForValues();
          call(
              shard,
              id -> new Ask(id, prefix, withValues, bytes, questions),
              reply -> {
                Map<Integer, Answer> answers = new HashMap<>();
                answersIn(reply).forEach(answer -> answers.put(answer.partition(), answer));
                asking.forEach(pass -> pass.hear(answers.get(pass.partition)));
              });
        });
    whenAnswered(then);
  }

  private static List<Answer> answersIn(@Nullable Message reply) {
    return reply instanceof Answers all ? all.answers() : List.of();
  }

  private void call(
      ShardLinks.Shard shard, LongFunction<Message> request, Consumer<@Nullable Message> hear) {
    awaited++;
    shard.call(
        request,
        reply -> {
          hear.accept(reply);
          if (--awaited == 0) {
            onAnswered.run();
          }
        });
  }

  private void whenAnswered(Runnable then) {
    onAnswered = then;
    if (awaited == 0) {
      then.run();
    }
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
