package io.steadytail.sim.scenario;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.feed.FeedEvent;
import io.steadytail.core.Item;
import io.steadytail.core.Patch;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.PagedValues.View;
import io.steadytail.engine.Records;
import io.steadytail.engine.Store;
import io.steadytail.engine.WritableStore;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.collection.PagedRows;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.Listings;
import io.steadytail.sim.cluster.SimConsumer;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A sorted set in pages is one key to everything but its replicas' stores (P1 to P5). Each scenario
 * ends with the check that all copies are equal, and that no page is left over.
 */
class PagedScenariosTest extends RoundScene {
  private static final int MEMBERS = 60;

  @Override
  Blueprint blueprint() {
    return super.blueprint().withPageBytes(40);
  }

  @Override
  boolean runsRounds() {
    return false;
  }

  @Scenario
  void aChangeOfOneMemberLogsAFractionOfTheValue() {
    fill();
    long before = c.storeOf(0).stats().ingestedBytes();

    change("ZINCRBY 100 member-7");
    awaitEqualCopies();

    assertThat(c.storeOf(0).stats().ingestedBytes() - before)
        .isLessThan(entryOn(c, KEY).valueBytes() / 4);
    assertEveryPairScores("member-7", 107);
  }

  @Scenario
  void aReplicaWithADamagedPageTakesAWholeCopyInPlaceOfAPatch() {
    damageAPageOnC();
    Gate repair = stop(Gate.body(Body.Fetch.class));
    await(() -> c.storeOf(0).integrity().damagedValues(0) > 0);

    change("ZADD 600 member-2");
    pass(100);

    assertThat(entryOn(c, KEY).version()).isLessThan(entryOn(a, KEY).version());
    repair.lift();
    awaitEqualCopies();
    assertEveryPairScores("member-2", 600);
  }

  @Scenario
  void aRenewalIsStoredThoughTheValueHasMeanwhileExpiredEverywhere() {
    fill();
    saved(client.change(KEY, List.of(expire(Life.after(400))), PATIENT, NOTHING));
    stop(PeerMessage.ToChain.class).to(c);
    Gate decision =
        stop(message -> message instanceof PeerMessage.FromChain(_, ChainMessage.Seconded _));
    Write renewal = hold(a, _ -> expire(Life.ENDLESS)).release();
    decision.awaitCatch();

    // C knows nothing of the renewal, and the others copy its tombstone.
    await(() -> cluster.members().stream().allMatch(node -> entryOn(node, KEY).isTombstone()));
    pass(300);
    decision.deliver();

    saved(renewal.operation());
    assertEveryPairScores("member-7", 7);
  }

  @Scenario
  void aPlainWriteADeleteAndAnExpiryLeaveNoPage() {
    List<Runnable> ends =
        List.of(
            () -> put(KEY),
            () -> delete(KEY),
            () -> saved(client.change(KEY, List.of(expire(Life.after(50))), PATIENT, NOTHING)),
            () -> change("ZREMRANGEBYRANK 0 -1"),
            () -> change("ZREMRANGEBYRANK 1 -1", "ZADD 1 x", "ZADD 2 x", "ZADD 3 x", "ZADD 4 x"));
    for (Runnable end : ends) {
      delete(KEY);
      fill();

      end.run();

      await(() -> cluster.members().stream().allMatch(node -> pagesOn(node) == 0));
    }
  }

  @Scenario
  void aScanAndTheFeedShowOneKeyWithItsWholeValue() {
    SimConsumer consumer = cluster.newConsumer(FeedScenariosTest.QUICK);
    consumer.catchUp();
    fill();
    change("ZADD 500 member-1");
    List<Set<String>> scanned = new ArrayList<>();
    client.scan(5, PATIENT, scanned::add);
    await(() -> !scanned.isEmpty());
    consumer.catchUp();

    assertThat(scanned.getFirst()).containsExactly(KEY);
    assertThat(a.storeOf(0).stats().values()).isEqualTo(1);
    var last =
        (FeedEvent.Put)
            consumer.events().stream().filter(FeedEvent.Put.class::isInstance).toList().getLast();
    assertThat(last.type()).isEqualTo(ValueType.SORTED_SET);
    assertThat(last.value()).isEqualTo(tryRead(a, b, KEY).found().value());
  }

  @Scenario
  void aRebuiltDiskAndARestartedNodeGoOnWithPatches() {
    fill();
    wipeShards(a);
    awaitWhole(a, b, c);
    b.crash();
    change("ZADD 500 member-1");
    b.start();
    awaitWhole(a, b, c);

    change("ZADD 600 member-2");

    assertEveryPairScores("member-1", 500);
    assertEveryPairScores("member-2", 600);
  }

  @Scenario
  void aReplicaThatMissedAFewChangesCopiesOnlyTheirPages() {
    fill(600);
    c.crash();
    change("ZADD 500 member-1", "ZREM member-2");
    restart(a); // So that nobody can fill the gap from memory.
    c.start();
    awaitWhole(a, b, c);
    awaitEqualCopies();

    assertThat(c.storeOf(0).stats().ingestedBytes()).isLessThan(entryOn(c, KEY).valueBytes() / 4);
    assertEveryPairScores("member-1", 500);
  }

  @Scenario
  void aReplicaWithAChangeThatALossHasUndoneMixesNoPages() {
    fill(600);
    Gate toC = stop(PeerMessage.class).to(c);
    Gate fromC = stop(PeerMessage.class).from(c);
    Gate reads = stop(Request.class).to(c);
    plantOnC("ZADD 900 member-300");

    change("ZADD 500 member-1", "ZADD 600 member-2");
    List.of(toC, fromC, reads).forEach(Gate::lift);
    change("ZADD 700 member-3");

    awaitEqualCopies();
    assertThat(sumOn(c)).isEqualTo(sumOn(a));
    assertEveryPairScores("member-300", 300);
  }

  @Scenario
  void aCopyOfAValueThatKeepsGrowingAndShrinkingIsOneVersion() {
    fill(600);
    wipeShards(c);

    for (int i = 0; !c.isWhole(); i++) {
      assertThat(i).as("changes until the copy is done").isLessThan(2000);
      change(i % 2 == 0 ? "ZPOPMIN 9" : addMany(1000 + 10 * i, 10));
    }

    awaitEqualCopies();
    change("ZADD 7 last");
    assertEveryPairScores("last", 7);
  }

  @Scenario
  void aCrashDuringACopyLeavesTheOldValueAndNoStagedPage() {
    fill(300);
    c.crash();
    delete(KEY);
    change(addMany(1000, 400));
    Gate parts =
        stop(
            Gate.exchange(
                call ->
                    call.body() instanceof Body.FetchPart(var ask, _)
                        && ask.after().sequence() > 0));
    c.start();
    parts.awaitCatch();
    pass(50);
    long staged = pagesOn(c);
    c.crash();
    parts.lift();

    c.start();

    assertThat(staged).isPositive();
    awaitWhole(a, b, c);
    assertEveryPairScores("member-1399", 1399);
  }

  @Scenario
  void anOrderThatIsMadeWhileMembersMoveIsThatOfOneVersion() {
    fill(600);
    restart(a);
    awaitWhole(a, b, c);
    List<Operation> all = new ArrayList<>();

    for (int i = 0; i < 40; i++) {
      // These need no order, and so don't wait for it.
      String move = "ZADD %d member-%d %d member-%d".formatted(i * 37 % 600, i * 13, i, 599 - i);
      all.add(client.change(KEY, List.of(Listings.typed(move)), PATIENT, NOTHING));
      all.add(startQuery(i * 13));
      pass(1);
    }

    all.forEach(this::saved);
  }

  @Scenario
  void aDamagedPageIsHealedWhileOtherPagesKeepChanging() {
    damageAPageOnC();
    await(() -> c.storeOf(0).integrity().damagedValues(0) > 0);

    for (int i = 0; c.storeOf(0).integrity().damagedValues(0) > 0; i++) {
      assertThat(i).as("changes until it is healed").isLessThan(300);
      change("ZINCRBY 1 member-7");
    }

    assertEveryPairScores("needle-in-a-page", 500);
  }

  @Scenario
  void aRangeIsAnsweredFromTheOrderOfTheVersionThatTheVoteShows() {
    fill();
    query();
    cluster.members().forEach(node -> dataOf(node).latency(20_000_000, 20_000_000));
    for (int i = 0; i < 5; i++) {
      List<Command> add = List.of(Listings.typed("ZADD -" + i + " new-" + i));
      Operation adding = client.changeListed(KEY, ValueType.SORTED_SET, add, PATIENT, NOTHING);
      List<Operation> queries = new ArrayList<>();
      while (!adding.hasEnded()) {
        List<Command> count = List.of(Listings.typed("ZCARD"));
        queries.add(client.query(KEY, ValueType.SORTED_SET, count, PATIENT, NOTHING));
        pass(5);
      }
      queries.forEach(this::saved);
    }

    assertThat(scoreIn(query().found(), "new-4")).isEqualTo(-4);
  }

  @Scenario
  void aRangeReadThatMeetsADeleteWaitsForItsSync() {
    fill(600);
    cluster.members().forEach(node -> dataOf(node).latency(20_000_000, 20_000_000));
    byte[] key = entryOn(a, KEY).key();
    Version old = entryOn(a, KEY).version();
    Operation delete = client.delete(KEY, PATIENT, NOTHING);
    await(
        () ->
            cluster.members().stream()
                .noneMatch(node -> old.equals(node.storeOf(0).newestAccepted(0, key))));

    query();

    saved(delete);
  }

  @Scenario
  void queriesThatAreSentTogetherEachGetTheirOwnAnswers() {
    fill();

    List<Operation> queries = IntStream.range(0, 20).mapToObj(this::startQuery).toList();

    // The client checks each answer against the value that the same query has listed.
    queries.forEach(this::saved);
  }

  @Scenario
  void aQueryIsAnsweredByAReplica() {
    fill();
    List<Reply.Held> votes = new ArrayList<>();
    stop(message -> message instanceof Reply.Held vote && !votes.add(vote));

    query();

    assertThat(votes)
        .filteredOn(vote -> vote.value() != null)
        .isNotEmpty()
        .allMatch(vote -> vote.type() == ValueType.REPLY);
  }

  private void damageAPageOnC() {
    fill();
    change("ZADD 500 needle-in-a-page");
    putMany("ballast", 60, 900);
    pass(2000);
    restart(c);
    awaitWhole(a, b, c);
    Damage.toText(this, c, "log", "needle-in-a-page");
  }

  /** Only a loss of disks leaves such a change. This puts it straight into the store. */
  private void plantOnC(String line) {
    var store = (WritableStore) c.storeOf(0);
    Entry held = entryOn(c, KEY);
    List<byte[]> read = new ArrayList<>();
    store.readValue(0, held.key(), Work.FOREGROUND, Long.MAX_VALUE, read::add);
    await(() -> !read.isEmpty());
    Version from = held.version();
    var rows =
        PagedRows.of(held.type(), from, Patch.decode(read.getFirst()), PagedRows.Source.NONE);
    Content base = Content.of(rows, Item.NEVER);
    var next = new Version(from.counter(), from.writer(), from.step() + 2);
    Content left = Commands.apply(List.of(Listings.typed(line)), base, 0).result();
    store.put(
        0, left.toItem(held.key(), next, base, blueprint().replica().paging()), Work.FOREGROUND);
  }

  private long sumOn(SimNode node) {
    return node.storeOf(0).paged().layout(0, entryOn(node, KEY).key(), View.DURABLE).root().sum();
  }

  private static String addMany(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(i -> i + " member-" + i)
        .collect(joining(" ", "ZADD ", ""));
  }

  private void fill() {
    fill(MEMBERS);
  }

  private void fill(int members) {
    change(addMany(0, members));
    awaitEqualCopies();
    assertThat(cluster.members()).allMatch(node -> pagesOn(node) > 20);
  }

  private void change(String... lines) {
    for (String line : lines) {
      List<Command> commands = List.of(Listings.typed(line));
      saved(client.changeListed(KEY, ValueType.SORTED_SET, commands, PATIENT, NOTHING));
    }
  }

  private Operation query() {
    return saved(startQuery(3));
  }

  private Operation startQuery(int member) {
    List<Command> rank = List.of(Listings.typed("ZRANK member-" + member));
    return client.query(KEY, ValueType.SORTED_SET, rank, PATIENT, NOTHING);
  }

  private static Command expire(Life life) {
    return new Command.Expire(life, 0, false);
  }

  private void awaitEqualCopies() {
    await(
        () ->
            cluster.members().stream()
                    .map(node -> entryOn(node, KEY))
                    .map(entry -> entry == null ? "none" : entry.version())
                    .distinct()
                    .count()
                == 1);
  }

  private static long pagesOn(SimNode node) {
    Store.PartitionSize size = node.storeOf(0).size(Records.pagesOf(0));
    return size.values() + size.tombstones();
  }

  private void assertEveryPairScores(String member, double score) {
    for (List<SimNode> pair : List.of(List.of(a, b), List.of(a, c), List.of(b, c))) {
      Operation read = saved(tryRead(pair.getFirst(), pair.getLast(), KEY));
      assertThat(scoreIn(read.found(), member)).as("through %s", pair).isEqualTo(score);
    }
  }

  private static double scoreIn(Content found, String member) {
    return ((Result.Score) Listings.typed("ZSCORE " + member).lookAt(found)).value();
  }
}
