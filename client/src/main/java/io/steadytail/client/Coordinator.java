package io.steadytail.client;

import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.client.Operations.Timed;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.quorum.Context;
import io.steadytail.client.quorum.JointRequests;
import io.steadytail.client.quorum.Read;
import io.steadytail.client.quorum.Scan;
import io.steadytail.client.quorum.TimedRead;
import io.steadytail.client.quorum.Upload;
import io.steadytail.client.quorum.WatchedRead;
import io.steadytail.client.quorum.Write;
import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Loop;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.collection.WholeValues;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.net.Network;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs quorum operations against replicas, for the Java client, the gateway and each node's Redis
 * port. It may be made on any thread. After that only {@link #stats} may be called off its loop.
 */
public final class Coordinator implements Operations {
  private final Context context;
  private final boolean background;
  private final boolean copies;
  private final @Nullable LaneCalls calls;
  private final SharedReads valueReads;
  private final SharedPuts puts;
  private final SharedChanges changes;
  private final JointRequests transactions;

  public Coordinator(Loop loop, Network network, MapSource maps, CoordinatorSettings settings) {
    this(new Context(loop, network, maps, settings), false, false, true, null);
    loop.execute(context.routes()::follow);
  }

  private Coordinator(
      Context context,
      boolean background,
      boolean copies,
      boolean copiesValuesRead,
      @Nullable LaneCalls calls) {
    this.context = context;
    this.background = background;
    this.copies = copies;
    this.calls = calls;
    changes = new SharedChanges(context, background);
    transactions = new JointRequests(context, background);
    valueReads =
        new SharedReads(
            context.loop(),
            copiesValuesRead,
            this::readValue,
            () -> context.onShared(Count.SHARED_READS));
    puts = new SharedPuts(context.loop(), this::write, () -> context.onShared(Count.SHARED_PUTS));
  }

  /**
   * The same coordinator for work that nobody waits for: replicas pace it, and it is not hedged.
   */
  public Coordinator background() {
    return new Coordinator(context, true, copies, true, calls);
  }

  /** The same for an application, which may reuse an array as soon as its operation has ended. */
  Coordinator forBorrowedArrays(LaneCalls open) {
    return new Coordinator(context, background, true, true, open);
  }

  /**
   * The same for a server, which changes no array, and stops if its loop fails. A read's sharers
   * all get the same array.
   */
  public Coordinator sharingArrays() {
    return new Coordinator(context, background, false, false, null);
  }

  @Override
  public void read(
      byte[] key, boolean withValue, long deadlineNanos, Outcome<@Nullable Found> outcome) {
    Sizes.checkKey(key);
    var heard = this.<@Nullable Found>noted(outcome, false);
    if (withValue) {
      valueReads.read(key, List.of(), deadlineNanos, heard);
    } else {
      Read.start(context, key, false, List.of(), 1, background, deadlineNanos, heard);
    }
  }

  @Override
  public void query(
      byte[] key, List<Command> commands, long deadlineNanos, Outcome<@Nullable Found> outcome) {
    var heard = this.<@Nullable Found>noted(outcome, false);
    valueReads.read(Sizes.checkKey(key), commands, deadlineNanos, heard);
  }

  @Override
  public void watch(byte[] key, boolean withValue, long deadlineNanos, Outcome<Watched> outcome) {
    WatchedRead.start(
        context, Sizes.checkKey(key), withValue, background, deadlineNanos, noted(outcome, false));
  }

  @Override
  public void readWithTime(byte[] key, long deadlineNanos, Outcome<Timed> outcome) {
    TimedRead.start(context, Sizes.checkKey(key), background, deadlineNanos, noted(outcome, false));
  }

  @Override
  public void put(
      byte[] key, byte[] value, Expiry expiry, long deadlineNanos, Outcome<Boolean> outcome) {
    Sizes.checkKey(key);
    Sizes.checkValue(value);
    puts.put(
        key,
        copies ? Sizes.detach(value, value) : value,
        expiry,
        deadlineNanos,
        noted(outcome, true));
  }

  @Override
  public void copy(
      byte[] key,
      byte[] value,
      ValueType type,
      Expiry expiry,
      long deadlineNanos,
      Outcome<Boolean> outcome) {
    Outcome<Boolean> heard = noted(outcome, true);
    if (WholeValues.needsParts(type, value)) {
      new Upload(context, key, value, type, expiry, background, deadlineNanos, heard).start();
    } else {
      Write.start(context, key, value, type, expiry, background, deadlineNanos, heard);
    }
  }

  @Override
  public void delete(byte[] key, long deadlineNanos, Outcome<Boolean> outcome) {
    Write.start(
        context,
        Sizes.checkKey(key).clone(), // Its release may be sent seconds after it has ended.
        null,
        ValueType.STRING,
        Expiry.NEVER,
        background,
        deadlineNanos,
        noted(outcome, true));
  }

  @Override
  public void change(
      byte[] key, List<Command> commands, long deadlineNanos, Outcome<List<Answer>> outcome) {
    if (Transactions.isOne(commands)) {
      Sizes.checkTransaction(key, commands);
      boolean writes = !Transactions.onlyReads(commands);
      transactions.start(key, commands, deadlineNanos, noted(outcome, writes));
      return;
    }
    changes.change(
        Sizes.checkKey(key), Sizes.checkCommands(commands), deadlineNanos, noted(outcome, true));
  }

  @Override
  public void scan(
      long cursor, int count, boolean toDelete, long deadlineNanos, Outcome<ScanPage> outcome) {
    Scan.start(context, cursor, count, toDelete, background, deadlineNanos, noted(outcome, false));
  }

  /** A step of a {@link #scan} that lists no key of a later partition than the cursor's. */
  public void scanWithinPartition(
      long cursor, boolean toDelete, long deadlineNanos, Outcome<ScanPage> outcome) {
    Scan.startWithinPartition(
        context, cursor, toDelete, background, deadlineNanos, noted(outcome, false));
  }

  @Override
  public boolean hasTransactions() {
    return context.routes().clusterVersion() >= ClusterVersion.RELEASE_0_6;
  }

  @Override
  public boolean seemsDown(int nodeId) {
    return context.routes().seemsDown(nodeId);
  }

  @Override
  public Optional<Boolean> probe(int nodeId) {
    return context.routes().probe(nodeId);
  }

  private <T extends @Nullable Object> Outcome<T> noted(Outcome<T> outcome, boolean writes) {
    return calls == null ? outcome : calls.add(outcome, writes);
  }

  private void readValue(
      byte[] key,
      List<Command> query,
      int callers,
      long deadlineNanos,
      Outcome<@Nullable Found> outcome) {
    Read.start(context, key, true, query, callers, background, deadlineNanos, outcome);
  }

  private void write(
      byte[] key, byte[] value, Expiry expiry, long deadlineNanos, Outcome<Boolean> outcome) {
    Write.start(context, key, value, ValueType.STRING, expiry, background, deadlineNanos, outcome);
  }

  boolean isIdle() {
    return context.isIdle();
  }

  public CoordinatorStats stats() {
    return context.counters().snapshot();
  }

  /** Fails the operations in progress and closes every link. */
  public void close() {
    context.close();
  }
}
