package io.steadytail.replica.rounds;

import io.steadytail.core.Invariant;
import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.change.Sequence;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.collection.Work;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.change.Question;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.Ballot.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.KeyCopy;
import io.steadytail.replica.rounds.Receipts.Receipt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rules that turn two promises and a batch into a {@link Plan}. It has no side effects. */
final class Planner {
  /** No plain write has a lower writer, so none ranks between the floor and the result (C9). */
  private static final long LOWEST_WRITER = Long.MIN_VALUE;

  private final Opening opening;
  private final int mostReceipts;
  private final Eras eras;
  private final int era;
  private final long fence;
  private final List<Long> losses;
  private final Time time;
  private final @Nullable KeyRecord record;
  private final Item item;
  private final Version heldByBoth;
  private final boolean clear;

  /**
   * What a round knew before its prepare. Only that may make a base expired (C8).
   *
   * @param knownExpiry the newest expiry tombstone, or {@link Version#ABSENT}
   */
  record Opening(byte[] key, Ballot ballot, long agreedMillis, Version knownExpiry) {}

  /** {@code time} is what the two promises say together. */
  Planner(Opening opening, Body.Promise one, Body.Promise other, Time time, int mostReceipts) {
    Invariant.check(one.stamp().combinesWith(other.stamp()), "promises combine");
    this.opening = opening;
    this.mostReceipts = mostReceipts;
    this.eras = one.eras().inheriting(other.eras());
    this.era = Math.min(one.stamp().era(), other.stamp().era());
    this.fence = one.stamp().fence();
    this.losses = List.of(one.stamp().loss(), other.stamp().loss());
    this.time = time;
    // Of two that are equal, the first is used.
    KeyCopy a = (one.bare() ? other : one).copy();
    KeyCopy b = (one.bare() ? one : other).copy();
    this.heldByBoth = a.version().isAtLeast(b.version()) ? b.version() : a.version();
    this.clear = one.clear() && other.clear();
    Item higher = (a.rank().isAtLeast(b.rank()) ? a : b).record();
    Item newer = (a.version().isAtLeast(b.version()) ? a : b).item();
    this.record = higher == null ? null : KeyRecord.decode(higher);
    this.item = newer == null ? Item.tombstone(opening.key(), Version.ABSENT) : newer;
    Invariant.check(
        record == null || !record.ballot().isAtLeast(opening.ballot()),
        "a promise is for a ballot above the record's");
  }

  /** Whether a request may be refused or put off, unless the time is settled. */
  boolean needsTime(List<Request.Change> requests) {
    boolean mayHaveExpired = mayHaveExpired(base());
    return requests.stream().map(Request.Change::commands).anyMatch(Commands::haveScript)
        || requests.stream()
            .anyMatch(
                request ->
                    mayHaveExpired
                        || Commands.countFromNow(request.commands())
                        || meetsADoubtfulEnd(request));
  }

  Plan plan(List<Request.Change> requests) {
    if (requests.isEmpty() && record == null) {
      return new Plan.Refuse();
    }
    if (requests.isEmpty() && record != null && record.bounds().isClosedBy(item.version())) {
      // Nothing is left to decide, so this only copies what the promises showed.
      return new Plan.Steps(List.of(commit(item, record)), new TreeMap<>());
    }
    Item base = base();
    Version version = base.version();
    boolean expired =
        (base.expiresAtMillis() != Item.NEVER && base.expiresAtMillis() <= opening.agreedMillis())
            || version.expired().equals(opening.knownExpiry());
    if (version.isExpiry() && !expired) {
      return new Plan.PrepareAgain(version);
    }
    Content found = expired ? Content.ABSENT : Content.of(base);
    if (isTooLarge(found) || (version.equals(Version.ABSENT) && !eras.hasSettledItsPurges())) {
      return new Plan.Refuse();
    }
    Version current = expired ? version.expired() : version;
    Batch draft = new Batch(current, found);
    return draft.apply(requests, 0, (_, _) -> true, () -> ask(requests, base, found, draft));
  }

  private Plan ask(List<Request.Change> requests, Item base, Content found, Batch draft) {
    if (draft.answers.isEmpty() && !requests.isEmpty()) {
      return new Plan.AwaitExpiry();
    }
    if (draft.questions.isEmpty()) {
      return draft.sentBack == requests.size() && !requests.isEmpty()
          ? new Plan.SendBack()
          : propose(base, found, draft);
    }
    return new Plan.Ask(
        found.exists() ? null : trace(draft.result),
        request -> request.isUnread() ? request.withMark(heldByBoth, era) : request,
        List.copyOf(draft.questions.values()),
        confirmed -> {
          if (confirmed.cardinality() == draft.questions.size()) {
            return propose(base, found, draft);
          }
          // Without those that are left out, a request may get answers that it was not shown.
          Batch rest = new Batch(draft.base, found);
          rest.interpreted.putAll(draft.interpretedBeforeAnyGap(confirmed));
          Permit permit = (place, needed) -> confirmed.get(place) && draft.shows(place, needed);
          return rest.apply(requests, 0, permit, () -> propose(base, found, rest));
        });
  }

  private Item base() {
    if (record == null || item.version().isAtLeast(record.item().version())) {
      return item;
    }
    Invariant.check(!record.stage().isSpent(), "a spent record's item has been reached");
    Invariant.check(
        record.item().value() != null || !record.item().version().equals(record.pin()),
        "so has the item of a pin without a value");
    return record.item();
  }

  /**
   * Whether the promises show what a read would have made sure of (C12): that two replicas admit
   * the write, that both hold the last plain write that may exist, and that nothing is expiring.
   */
  private boolean standsInForARead() {
    return clear
        && isOfOneWrite(heldByBoth, item.version())
        && time.settled()
        && (item.version().equals(heldByBoth) || !item.version().isExpiry())
        && !mayHaveExpired(item)
        && !mayHaveExpired(base());
  }

  private static boolean isOfOneWrite(Version one, Version other) {
    return one.counter() == other.counter() && one.writer() == other.writer();
  }

  private boolean mayHaveExpired(Item base) {
    return base.expiresAtMillis() != Item.NEVER && base.expiresAtMillis() <= time.millis();
  }

  /** Whether a command follows one that sets an expiry time which may or may not have come. */
  private boolean meetsADoubtfulEnd(Request.Change request) {
    List<Command> commands = request.commands();
    for (Command command : commands.subList(0, commands.size() - 1)) {
      Life life = command.life();
      if (life.endsBy(time.millis()) && !life.endsBy(opening.agreedMillis())) {
        return true;
      }
    }
    return false;
  }

  /**
   * They go by the time that the base does, and not just by their read's. A script sees to that.
   */
  private List<Command> commandsOf(Request.Change request) {
    return request.commands().stream()
        .map(
            each ->
                each instanceof Command.Script ? each : Commands.asOf(opening.agreedMillis(), each))
        .toList();
  }

  /**
   * An open record that leaves the key absent. Once two replicas have it, any two can name the key
   * to a flush, until a higher ballot has chosen this round's result or ruled it out (C11).
   */
  private Body.Step trace(Version result) {
    Item absent = Item.tombstone(opening.key(), result);
    return accept(new KeyRecord(opening.ballot(), Stage.PIN, absent, earlierPin(), earlier()));
  }

  private Plan.Steps propose(Item base, Content found, Batch batch) {
    List<Body.Step> steps = new ArrayList<>();
    Version pin = earlierPin();
    batch.receipts.trim(mostReceipts, batch.result);
    boolean keepsItem = keepsItem(found, batch);
    if (found.expires() && !keepsItem) {
      pin = base.version();
      Item pinned = pin.equals(heldByBoth) ? Item.tombstone(opening.key(), pin) : base;
      steps.add(accept(new KeyRecord(opening.ballot(), Stage.PIN, pinned, pin, earlier())));
    }
    Item result = keepsItem ? item : batch.content.toItem(opening.key(), batch.result);
    var proposal = new KeyRecord(opening.ballot(), Stage.PROPOSAL, result, pin, batch.receipts);
    steps.add(accept(proposal));
    steps.add(commit(result, proposal));
    return new Plan.Steps(steps, batch.answers);
  }

  /**
   * Whether the round proposes the item as it is, which spares the key's watchers. Its ballot alone
   * rules out earlier proposals (C16). Receipts are dropped only once the version has passed them.
   */
  private boolean keepsItem(Content found, Batch batch) {
    Version version = item.version();
    return !batch.changed
        && version.equals(batch.base)
        && version.equals(heldByBoth)
        && !version.isExpiry()
        && (found.exists() || version.counter() > eras.settled())
        && (record == null || record.bounds().isClosedBy(version))
        && batch.receipts.size() <= mostReceipts;
  }

  private Version earlierPin() {
    return record == null ? Version.ABSENT : record.pin();
  }

  private Receipts earlier() {
    return record == null ? new Receipts() : record.receipts();
  }

  private Body.Step accept(KeyRecord proposed) {
    return new Body.Accept(proposed.encode(), era, eras.settled());
  }

  private Body.Step commit(Item result, KeyRecord closed) {
    return new Body.Commit(new KeyCopy(result, closed.spent().encode()), era, fence);
  }

  /**
   * No plain write can rank between a base and this (C2, C9). A tombstone that others may have
   * purged counts as absent, or the result would look as old as the key that it ended (R11).
   */
  private Version after(Version base, Content found) {
    return !found.exists() && base.counter() <= eras.settled()
        ? new Version(eras.settled() + 1, LOWEST_WRITER, 2)
        : new Version(base.counter(), base.writer(), base.expired().step() + 1);
  }

  private static boolean isTooLarge(Content content) {
    return content.valueBytes() > Limits.MAX_CHANGED_VALUE_BYTES;
  }

  /** Whether the request at a place may be applied, if its coordinator will need those answers. */
  private interface Permit {
    boolean allows(int place, byte @Nullable [] needed);
  }

  /** Applies requests one after another. */
  private final class Batch {
    private final Version base;
    private final Version result;
    private final Receipts receipts = earlier().copy();
    private final SortedMap<Integer, Optional<KeptAnswers>> answers = new TreeMap<>();

    /** One for each request that was applied. */
    private final SortedMap<Integer, Question> questions = new TreeMap<>();

    /** What the requests with scripts came to. */
    private final SortedMap<Integer, Applied> interpreted = new TreeMap<>();

    private Content content;
    private boolean changed;
    private int sentBack;
    private long workNanos;
    private long answerBytes;

    Batch(Version base, Content found) {
      this.base = base;
      this.result = after(base, found);
      this.content = found;
    }

    /** Gives {@code then}'s plan, or first one that has a script run. */
    Plan apply(List<Request.Change> requests, int from, Permit permit, Supplier<Plan> then) {
      for (int place = from; place < requests.size() && !isFull(); place++) {
        Request.Change request = requests.get(place);
        Receipt last = receipts.of(request.coordinator());
        if (last != null && last.number() >= request.number()) {
          answers.put(place, Optional.ofNullable(receipts.answersTo(request, eras)));
        } else if (request.isUnread()) {
          applyUnread(place, request, permit);
        } else if (receipts.mayHaveForgotten(request.mark())
            || !eras.admits(request.era())
            || (!time.settled() && Commands.countFromNow(request.commands()))) {
          answers.put(place, Optional.empty());
        } else if (!Commands.haveScript(request.commands())) {
          applyNew(place, request, permit);
        } else if (interpreted.containsKey(place)) {
          take(place, request, interpreted.get(place), permit);
        } else if (mayShow(request) && permit.allows(place, null)) {
          return interpret(requests, place, permit, then);
        }
      }
      return then.get();
    }

    /** A round takes about as much as one request may. The rest wait for the next (C15). */
    private boolean isFull() {
      return workNanos >= Work.MAX_NANOS / 2 || answerBytes >= Answers.MAX_BYTES;
    }

    private Plan interpret(
        List<Request.Change> requests, int place, Permit permit, Supplier<Plan> then) {
      Request.Change request = requests.get(place);
      return new Plan.Interpret(
          place,
          Interpreter.Job.of(
              opening.key(), commandsOf(request), content, time.knownMillis(), this::isUnchanged),
          applied -> {
            interpreted.put(place, applied);
            take(place, request, applied, permit);
            return apply(requests, place + 1, permit, then);
          });
    }

    /**
     * These still stand. A second run might give other answers, and then one silent coordinator
     * would keep every script out of every round.
     */
    SortedMap<Integer, Applied> interpretedBeforeAnyGap(BitSet confirmed) {
      return interpreted.headMap(
          questions.keySet().stream()
              .filter(place -> !confirmed.get(place))
              .findFirst()
              .orElseThrow());
    }

    boolean shows(int place, byte @Nullable [] needed) {
      Question asked = questions.get(place);
      return needed == null || (asked != null && Arrays.equals(asked.answers(), needed));
    }

    /** Its coordinator confirms the new mark only if it has confirmed no other. */
    private void applyUnread(int place, Request.Change request, Permit permit) {
      if (standsInForARead()
          && !receipts.mayHaveForgotten(heldByBoth)
          && !Commands.haveScript(request.commands())) {
        applyNew(place, request, permit);
      } else {
        sendBack(place);
      }
    }

    private void sendBack(int place) {
      answers.put(place, Optional.empty());
      sentBack++;
    }

    /** Only the request's own read shows that it began before the expiry. */
    private boolean mayShow(Request.Change request) {
      boolean isMark = !changed && content.exists() && base.equals(request.mark());
      boolean inDoubt = !isMark && content.expires() && content.expiresAtMillis() <= time.millis();
      return !inDoubt && !meetsADoubtfulEnd(request);
    }

    private void applyNew(int place, Request.Change request, Permit permit) {
      if (mayShow(request)) {
        Work work = Work.ofARequest();
        var sequence =
            new Sequence(
                content, time.knownMillis(), this::isUnchanged, Sequence.Scripts.NONE, work);
        Applied applied = Commands.apply(commandsOf(request), sequence);
        workNanos += work.spentNanos();
        take(place, request, Answers.fitting(request.commands(), content, applied), permit);
      }
    }

    private void take(int place, Request.Change request, Applied applied, Permit permit) {
      List<Command> commands = request.commands();
      if (request.isUnread() && !applied.changes()) {
        // A read and a check for doubt answer it without the disks (C16).
        sendBack(place);
        return;
      }
      byte[] whole = Answers.encode(commands, applied.answers());
      KeptAnswers kept = KeptAnswers.of(whole);
      byte[] needed = kept.isDigest() ? whole : null;
      if (!permit.allows(place, needed)) {
        return;
      }
      Invariant.check(!isTooLarge(applied.result()), "commands keep a value within the limit");
      Invariant.check(
          applied.result().exists() == (applied.result().value() != null),
          "a result has its value");
      receipts.add(request.coordinator(), new Receipt(request.number(), result, kept));
      answerBytes += whole.length;
      questions.put(place, new Question(place, needed));
      answers.put(place, Optional.of(kept));
      changed |= applied.changes();
      content = applied.result();
    }

    private boolean isUnchanged(Watch watch) {
      return !changed && watch.isStill(base, content.exists(), eras.admission(), losses);
    }
  }
}
