package io.steadytail.client.feed;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.feed.FeedEvent.Cause;
import io.steadytail.core.Invariant;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.feed.FeedMessage.Answer;
import io.steadytail.protocol.feed.FeedMessage.Check;
import io.steadytail.protocol.feed.FeedMessage.End;
import io.steadytail.protocol.feed.FeedMessage.Listed;
import io.steadytail.protocol.feed.FeedMessage.Page;
import io.steadytail.protocol.feed.FeedMessage.Question;
import io.steadytail.protocol.feed.FeedMessage.Verdict;
import io.steadytail.protocol.feed.Place;
import io.steadytail.protocol.quorum.Reply.Listed.State;
import io.steadytail.protocol.quorum.ScanMark;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to move a consumer on in one partition, by two of its voters. It has the feed's rules
 * (R15), and knows no time and no network.
 *
 * <ol>
 *   <li>The <i>partner</i> lists its new keys and versions. That is skipped while far behind.
 *   <li>The <i>source</i> lists its own, with values, and says which of the partner's it lacks.
 *   <li>The partner confirms those of the source's entries that it did not list.
 *   <li>Each key on which they differ, or whose value was left out, is read at quorum.
 * </ol>
 *
 * <p>Two votes for one version are a quorum read (R3), so every event is a read made during the
 * pass. An acknowledged write is on one of any two voters, so a pass that reaches both heads has
 * missed none.
 */
final class Pass {
  /** What it waits for. */
  enum Stage {
    /** Both voters' next keys, on a {@link Walk}. */
    KEYS,
    PARTNERS_LIST,
    SOURCES_PAGE,
    CONFIRMATION,
    READS,
    FAILED
  }

  /** How it goes about it. */
  enum Manner {
    USUAL,
    /** Without the partner's list, which is of no use until the source's head is near. */
    FAR_BEHIND,
    /** The source lists no values, so that its page has room to reach the head. */
    KEYS_FIRST,
    /** A step of a {@link Walk}. Of the logs, it asks only where they end. */
    BY_KEY
  }

  final int partition;
  final int source;
  final int partner;
  final Manner manner;

  private final Progress before;
  final boolean skipsExisting;
  private final List<FeedEvent> changes = new ArrayList<>();
  private final List<Listed> unconfirmed = new ArrayList<>();

  /** The keys to read, and the version that each read must reach. */
  private final Map<ByteBuffer, Version> disputed = new LinkedHashMap<>();

  /** Those of them that the source listed without their values. */
  private final Set<ByteBuffer> leftOut = new HashSet<>();

  /** Those of them that it goes on without. No cursor may have its progress until they are read. */
  private final Map<ByteBuffer, Version> unread = new LinkedHashMap<>();

  private Map<ByteBuffer, Version> owed = Map.of();
  private int mostUnread;
  private boolean outlastsPurges;
  private Stage stage;
  private @Nullable Walk walk;
  private @Nullable KeyPage keys;
  private @Nullable Page ofPartner;
  private @Nullable Answer firstVote;
  private @Nullable Answer sourcesVote;
  private int era = Integer.MAX_VALUE;
  private long asOfMillis = Long.MAX_VALUE;
  private int blamed;

  Pass(
      int partition,
      int source,
      int partner,
      Progress before,
      Manner manner,
      boolean skipsExisting) {
    this.partition = partition;
    this.source = source;
    this.partner = partner;
    this.before = before;
    this.skipsExisting = skipsExisting && !before.hasBegun();
    this.manner = manner;
    stage = manner == Manner.FAR_BEHIND ? Stage.SOURCES_PAGE : Stage.PARTNERS_LIST;
  }

  /** Lets it go on without a few keys, and gives it those that the pass before went on without. */
  void tolerate(int most, Map<ByteBuffer, Version> earlier) {
    mostUnread = before.hasBegun() ? most : 0;
    owed = earlier;
  }

  /**
   * For a listing that is owed no delete from after it began. A purge then leaves the cursor
   * overtaken, so that the first pass after the listing begins another (R15).
   */
  void outlastPurges() {
    outlastsPurges = true;
  }

  Map<ByteBuffer, Version> unread() {
    return unread;
  }

  void goOnWith(Walk begun) {
    walk = begun;
    stage = Stage.KEYS;
  }

  /** The walk that it is on. Once it has finished, what is left of that, if anything. */
  @Nullable Walk walk() {
    return walk;
  }

  /** The votes that follow show whether a purge had taken any of them. */
  void hearKeys(KeyPage page) {
    keys = page;
    stage = Stage.SOURCES_PAGE;
  }

  Stage stage() {
    return stage;
  }

  /** Where the source's page starts. */
  long sequence() {
    return placeIn(source).sequence();
  }

  /** What its stage asks. The source lists up to that sequence number. */
  Question question(long upTo) {
    return switch (stage) {
      case PARTNERS_LIST -> new Question(partition, placeIn(partner), Long.MAX_VALUE, List.of());
      case SOURCES_PAGE ->
          new Question(
              partition,
              placeIn(source),
              upTo,
              checksOf(keys == null ? partnersEntries() : keys.entries()));
      case CONFIRMATION -> new Question(partition, null, 0, checksOf(unconfirmed));
      case KEYS, READS, FAILED -> throw new IllegalStateException("no question is due");
    };
  }

  boolean asksForValues() {
    return stage == Stage.SOURCES_PAGE && !readsEachValue();
  }

  private boolean readsEachValue() {
    return manner == Manner.KEYS_FIRST || manner == Manner.BY_KEY;
  }

  int whomToAsk() {
    return stage == Stage.SOURCES_PAGE ? source : partner;
  }

  /** Takes the answer to its question, or null if none came. */
  void hear(@Nullable Answer answer) {
    Answer other = stage == Stage.CONFIRMATION ? sourcesVote : firstVote;
    if (answer == null) {
      fail(whomToAsk());
      return;
    } else if (other != null && !combine(other, answer)) {
      fail(0);
      return;
    }
    era = Math.min(era, answer.stamp().era());
    asOfMillis =
        Math.min(asOfMillis, answer.nowMillis() == 0 ? before.asOfMillis() : answer.nowMillis());
    if (stage == Stage.PARTNERS_LIST) {
      firstVote = answer;
      ofPartner = answer.page();
      stage = Stage.SOURCES_PAGE;
    } else if (stage == Stage.SOURCES_PAGE) {
      sourcesVote = answer;
      if (setback(answer) == null) {
        disputed.putAll(owed);
        leftOut.addAll(owed.keySet());
      }
      if (setback(answer) == null && !leavesTheSource()) {
        compare(answer.verdicts());
      }
      stage = firstVote == null || !unconfirmed.isEmpty() ? Stage.CONFIRMATION : Stage.READS;
    } else {
      for (int i = 0; i < unconfirmed.size(); i++) {
        take(unconfirmed.get(i), answer.verdicts().get(i) == Verdict.SAME);
      }
      stage = Stage.READS;
    }
  }

  List<byte[]> keysToRead() {
    return disputed.keySet().stream().map(ByteBuffer::array).toList();
  }

  /** Whether the source's page left the key's value out, so that it may be of any size. */
  boolean lacksValueOf(byte[] key) {
    return leftOut.contains(ByteBuffer.wrap(key));
  }

  /**
   * Returns false if the read is older than the entry that was listed. That write may yet take
   * effect, and no log need show it again, so the cursor must not pass it.
   */
  boolean hearRead(byte[] key, Watched read) {
    Version version = read.watch().version();
    if (!version.isAtLeast(requireNonNull(disputed.get(ByteBuffer.wrap(key))))) {
      return false;
    }
    Found found = read.found();
    give(
        found == null
            ? Item.tombstone(key, version)
            : new Item(key, version, found.expiresAtMillis(), found.value(), found.type()));
    return true;
  }

  void hearFailedRead(byte[] key) {
    ByteBuffer name = ByteBuffer.wrap(key);
    unread.put(name, requireNonNull(disputed.get(name)));
    if (unread.size() > mostUnread) {
      fail(0);
    }
  }

  /** Nothing comes of it. The node is the one to do without next time, or zero if unknown. */
  void fail(int node) {
    blamed = node;
    stage = Stage.FAILED;
  }

  int blamed() {
    return blamed;
  }

  /** Whether the consumer will have every write that was acknowledged before the pass began. */
  boolean catchesUp() {
    if (manner == Manner.BY_KEY) {
      return keys != null && keys.isLast() && usesThePage();
    }
    return reachesBothHeads() && unread.isEmpty();
  }

  private boolean reachesBothHeads() {
    return ofPartner != null && ofPartner.end() == End.HEAD && end() == End.HEAD && usesThePage();
  }

  /** Whether the source has more to give. */
  boolean staysBehind() {
    return usesThePage() && end() != End.HEAD;
  }

  End end() {
    return page().end();
  }

  /**
   * Moves out its events so far, if no page bounds their size. Each is a quorum read, so it holds
   * even if the pass fails. The cursor stays, and a later pass then gives those keys again.
   */
  void giveEarly(List<FeedEvent> events) {
    if (readsEachValue()) {
      Invariant.check(before.hasBegun(), "a listing is announced before its first key");
      events.addAll(changes);
      changes.clear();
    }
  }

  /** Call it once every read is heard. It adds its events, and returns the progress after them. */
  Progress finish(List<FeedEvent> events) {
    Progress after = advance(requireNonNull(sourcesVote), events);
    return outlastedAPurge()
        ? new Progress(
            before.era(), before.asOfMillis(), after.loss(), after.listing(), after.places())
        : after;
  }

  /** Whether the consumer may lack deletes from after its listing began. */
  boolean outlastedAPurge() {
    return outlastsPurges && isOvertaken(requireNonNull(sourcesVote));
  }

  private Progress advance(Answer vote, List<FeedEvent> events) {
    Cause setback = setback(vote);
    Progress after = before;
    if (setback != null || !before.hasBegun()) {
      after = new Progress(era, asOfMillis, vote.loss(), !skipsExisting, Map.of());
      if (!skipsExisting) {
        events.add(new FeedEvent.Relist(partition, setback == null ? Cause.START : setback));
      }
    }
    if (setback != null) {
      walk = null;
      return after;
    }
    events.addAll(changes);
    if (after.listing() && catchesUp()) {
      events.add(new FeedEvent.Listed(partition));
    }
    if (manner == Manner.BY_KEY) {
      return walkOn();
    } else if (!reachesBothHeads()) {
      return after.at(places());
    }
    return new Progress(era, asOfMillis, vote.loss(), after.listing() && !catchesUp(), places());
  }

  private Progress walkOn() {
    if (keys == null) {
      var heads = Map.of(source, page().next(), partner, requireNonNull(ofPartner).next());
      walk =
          new Walk(new Progress(era, asOfMillis, before.loss(), false, heads), ScanMark.startOf(0));
      return before;
    }
    Walk moved = requireNonNull(walk).past(keys, source, partner);
    walk = keys.isLast() ? null : moved;
    return keys.isLast() ? moved.from(before) : before;
  }

  /**
   * A setback needs both votes. Every later pair then knows of it, so a consumer that has dropped
   * its keys, and resumes from an older cursor, is sure to be given them again.
   */
  private boolean combine(Answer one, Answer other) {
    return one.stamp().combinesWith(other.stamp())
        && one.loss() == other.loss()
        && isOvertaken(one) == isOvertaken(other);
  }

  private @Nullable Cause setback(Answer vote) {
    if (!before.hasBegun()) {
      return null;
    } else if (vote.loss() != before.loss()) {
      return Cause.LOSS;
    }
    return isOvertaken(vote) && !outlastsPurges ? Cause.PURGED : null;
  }

  private boolean isOvertaken(Answer vote) {
    return before.hasBegun()
        && vote.loss() == before.loss()
        && FeedMessage.overtakes(vote.purged(), before.era());
  }

  /** A source with a new log would repeat every key, where the partner can just go on. */
  private boolean leavesTheSource() {
    return page().restarted() && before.places().containsKey(partner);
  }

  private boolean usesThePage() {
    return setback(requireNonNull(sourcesVote)) == null && !leavesTheSource();
  }

  private void compare(List<Verdict> ofSource) {
    for (int i = 0; keys != null && i < keys.entries().size(); i++) {
      Listed listed = keys.entries().get(i);
      leftOut.add(ByteBuffer.wrap(listed.item().key()));
      if (ofSource.get(i) == Verdict.SAME) {
        unconfirmed.add(listed);
      } else {
        take(listed, false);
      }
    }
    Map<ByteBuffer, Version> vouched = new HashMap<>();
    for (int i = 0; i < partnersEntries().size(); i++) {
      Listed theirs = partnersEntries().get(i);
      if (theirs.state() != State.UNSURE) {
        vouched.put(ByteBuffer.wrap(theirs.item().key()), theirs.item().version());
      }
      if (ofSource.get(i) == Verdict.OLDER && end() == End.HEAD) {
        take(theirs, false);
      }
    }
    for (Listed own : page().entries()) {
      if (own.state() != State.GONE && own.item().value() == null) {
        leftOut.add(ByteBuffer.wrap(own.item().key()));
      }
      if (!vouched.isEmpty()
          && own.item().version().equals(vouched.get(ByteBuffer.wrap(own.item().key())))) {
        take(own, true);
      } else {
        unconfirmed.add(own);
      }
    }
  }

  private void take(Listed listed, boolean confirmed) {
    Item item = listed.item();
    boolean whole = listed.state() == (item.value() == null ? State.GONE : State.LIVE);
    if (confirmed && whole) {
      give(item);
    } else {
      disputed.merge(ByteBuffer.wrap(item.key()), item.version(), Version::orNewer);
    }
  }

  private void give(Item item) {
    byte[] value = item.value();
    changes.add(
        value == null
            ? new FeedEvent.Delete(partition, item.key(), item.version())
            : new FeedEvent.Put(
                partition, item.key(), item.version(), item.type(), value, item.expiresAtMillis()));
  }

  private Map<Integer, Place> places() {
    Map<Integer, Place> places = new TreeMap<>(before.places());
    if (leavesTheSource()) {
      places.remove(source);
      return places;
    }
    if (end() == End.HEAD) {
      // The consumer has all that the source has, and so all that the source has pulled.
      Map<Integer, Place> pulled = page().pulled();
      places.keySet().retainAll(pulled.keySet());
      pulled.forEach(
          (peer, place) -> {
            if (place.opening() != 0) {
              places.merge(peer, place, Pass::laterOrElseSecond);
            }
          });
      if (ofPartner != null) {
        places.merge(partner, ofPartner.next(), Pass::laterOrElseSecond);
      }
    }
    places.put(source, page().next());
    return places;
  }

  private static Place laterOrElseSecond(Place first, Place second) {
    return first.opening() == second.opening() && first.sequence() > second.sequence()
        ? first
        : second;
  }

  private Place placeIn(int node) {
    return skipsExisting || manner == Manner.BY_KEY
        ? Place.END
        : before.places().getOrDefault(node, Place.START);
  }

  private Page page() {
    return requireNonNull(requireNonNull(sourcesVote).page());
  }

  private List<Listed> partnersEntries() {
    return ofPartner == null ? List.of() : ofPartner.entries();
  }

  private static List<Check> checksOf(List<Listed> entries) {
    List<Check> checks = new ArrayList<>(entries.size());
    entries.forEach(entry -> checks.add(entry.asCheck()));
    return checks;
  }
}
