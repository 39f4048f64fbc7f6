package io.steadytail.protocol.collection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.Patch;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A collection in pages must answer, to the byte, as the same collection does in one array. */
class PagedRowsTest {
  private static final Pattern BLANK = Pattern.compile("[@#$~]");

  // @ is a name, # a small number, $ a value and ~ a place. Each list starts with what adds rows.
  private static final Map<ValueType, List<String>> LINES =
      Map.of(
          ValueType.HASH,
          lines(
              """
              HSET @ $ @ # @ $,HDEL @ @ @,HSETNX @ $,HINCRBY @ #,HINCRBYFLOAT @ 0.5,HGET @,HLEN,\
              HGETDEL fields 2 @ @,HMGET @ @,HSTRLEN @,HEXISTS @,HGETALL,HKEYS,HVALS,\
              HRANDFIELD -# withvalues,HSCAN 0 match *1,SADD @"""),
          ValueType.SET,
          lines(
              """
              SADD @ @ @,SREM @ @ @,SPOP,SPOP #,SISMEMBER @,SMISMEMBER @ @,SCARD,SMEMBERS,\
              SRANDMEMBER #,SSCAN 0"""),
          ValueType.SORTED_SET,
          lines(
              """
              ZADD # @ -# @ # @,ZREM @ @ @,GEOADD ~ @ ~ @,ZADD xx gt ch # @,ZINCRBY # @,ZADD inf @,\
              ZREMRANGEBYRANK # #,ZREMRANGEBYSCORE # (#,ZPOPMIN,ZPOPMAX #,ZSCORE @,ZCARD,ZRANK @,\
              ZREVRANK @ withscore,ZCOUNT -# #,ZRANGE 0 -1 withscores,ZRANGE # -# byscore rev,\
              ZRANDMEMBER # withscores,ZSCAN 0,GEODIST @ @,GEOPOS @ @,ZADD 1 @ x @,\
              GEOSEARCH fromlonlat ~ byradius # km asc count 5 withdist,\
              GEOSEARCH frommember @ bybox # # km desc,GEORADIUSBYMEMBER_RO @ # km asc"""));

  private final Random random = new Random(1);
  private int names = 500;

  @ParameterizedTest
  @CsvSource({"HASH,40", "HASH,640", "SET,12", "SET,200", "SORTED_SET,30", "SORTED_SET,640"})
  void randomCommandsAnswerAndLeaveTheSameInBothForms(ValueType type, int pageBytes) {
    var key = new PagedKey(new Paging(pageBytes, 4));
    Content packed = Content.ABSENT;
    int mostPages = 0;
    for (int round = 0; round < 3000; round++) {
      // It grows for a while, and then shrinks to nothing or nearly.
      int usual = round / 500 % 2;
      List<Command> commands = new ArrayList<>();
      for (int left = 1 + random.nextInt(4); left > 0; left--) {
        List<String> lines = LINES.get(type);
        commands.add(
            typed(lines.get(random.nextInt(4) > 0 ? usual : random.nextInt(lines.size()))));
      }
      if (random.nextInt(20) == 0) {
        commands.add(random.nextInt(commands.size()), new Command.Look(true));
      } else if (random.nextInt(20) == 0) {
        commands.addFirst(new Command.AllOrNothing(commands.size()));
      }
      Commands.Applied expected = Commands.apply(commands, packed, 0);
      packed = expected.result();

      Commands.Applied actual = key.run(commands, random.nextInt(15) == 0);

      assertThat(Answers.encode(commands, actual.answers()))
          .as("%s in round %d", commands, round)
          .isEqualTo(Answers.encode(commands, expected.answers()));
      assertThat(key.whole()).isEqualTo(packed.value());
      mostPages = Math.max(mostPages, key.pages.size());
      if (round % 1000 == 999) {
        assertThat(key.pages.size()).as("pages once it has shrunk").isLessThan(mostPages / 2);
      }
    }
    assertThat(mostPages).isGreaterThan(4);
  }

  @Test
  void allThePagesThatACollectionHasEverHadFitOneBatch() {
    for (int keyBytes = 0; keyBytes <= Limits.MAX_KEY_BYTES; keyBytes++) {
      int pageBytes = Paging.DEFAULT.forKey(new byte[keyBytes]).pageBytes();
      long pages = Math.ceilDiv((long) Limits.MAX_PAGED_BYTES, pageBytes);

      assertThat(Limits.MAX_VALUE_BYTES + (pages + 2) * (keyBytes + Patch.PAGE_HEADER_BYTES))
          .isLessThanOrEqualTo(Patch.MOST_LOGGED_BYTES);
    }
  }

  /** Trimming leaves such a one. Replicas pack a value outside any guard, and would exit. */
  @Test
  void aSmallCollectionWithMorePagesThanCanBeReadIsNotPacked() {
    int pages = Paging.MOST_PAGES_READ + 1;
    byte[] head = new PagedRows.Head(100, 100).encode();
    var read = new Patch(Version.ABSENT, 0, pages, 5000, head, new TreeMap<>(), Patch.NO_NOTES);
    PagedRows rows = PagedRows.of(ValueType.HASH, Version.ABSENT, read, PagedRows.Source.NONE);
    Content trimmed = Content.of(rows.withNoMoreToCome(), Item.NEVER);

    assertThat(trimmed.packed().value()).isNull();
    assertThat(trimmed.isOnlyInPages()).isTrue();
    assertThat(Commands.pagesOf(List.of(new Command.Look(true)), pages, 5000).isEmpty()).isTrue();
  }

  @Test
  void aChangeOfOneMemberReadsAndWritesAboutOnePage() {
    names = 30_000;
    var key = new PagedKey(Paging.DEFAULT);
    IntStream.range(0, 30)
        .forEach(i -> key.run(List.of(typed("GEOADD" + " ~ @".repeat(1000))), false));
    key.pagesRead = 0;
    key.bytesWritten = 0;

    IntStream.range(0, 1000).forEach(i -> key.run(List.of(typed("GEOADD ~ @")), false));

    assertThat(key.pages).hasSizeGreaterThan(500);
    assertThat(key.pagesRead).isLessThan(1300);
    assertThat(key.bytesWritten).isLessThan(1000 * 1000);
  }

  @Test
  void aSearchReadsNoPageOnceTheOrderIsMade() {
    var key = new PagedKey(Paging.DEFAULT);
    List<Command> search = List.of(typed("GEOSEARCH fromlonlat ~ byradius 5 km"));
    key.run(List.of(typed("GEOADD" + " ~ @".repeat(1000))), false);
    key.run(search, false);
    key.run(List.of(typed("GEOADD ~ @")), false);
    key.pagesRead = 0;

    key.run(search, false);

    assertThat(key.pagesRead).isZero();
  }

  @Test
  void aScanMeetsEachNameThatStaysOnceWhilePagesSplitAndMerge() {
    names = 20_000;
    var key = new PagedKey(new Paging(100, 4));
    List<String> stay = IntStream.range(0, 600).mapToObj(i -> "stay" + i).toList();
    key.run(List.of(typed("SADD " + String.join(" ", stay))), false);
    List<String> met = new ArrayList<>();
    List<Integer> pageCounts = new ArrayList<>();
    String cursor = "0";
    do {
      // Others come in crowds, and go again.
      String crowd =
          IntStream.range(0, 400)
              .mapToObj(i -> " c" + pageCounts.size() % 10 + "/" + i)
              .collect(Collectors.joining());
      key.run(List.of(typed((pageCounts.size() / 10 % 2 == 0 ? "SADD" : "SREM") + crowd)), false);
      pageCounts.add(key.pages.size());
      key.pagesRead = 0;
      var scan = List.of(typed("SSCAN " + cursor + " COUNT 20 MATCH stay*"));
      var reply = (Result.Many) key.run(scan, false).answers().getFirst().result();
      assertThat(key.pagesRead).isLessThan(40);
      cursor = textOf(reply.items().getFirst());
      ((Result.Many) reply.items().getLast()).items().forEach(name -> met.add(textOf(name)));
    } while (!cursor.equals("0"));

    assertThat(met).containsExactlyInAnyOrderElementsOf(stay);
    assertThat(pageCounts).hasSizeGreaterThan(40).matches(counts -> counts.get(19) < counts.get(9));
  }

  private static String textOf(Result bytes) {
    return new String(((Result.Bytes) bytes).value(), UTF_8);
  }

  @Test
  void aScriptsResultIsStoredAsThePagesThatDiffer() {
    var key = new PagedKey(Paging.DEFAULT);
    key.run(List.of(typed("HSET" + " @ #".repeat(1000))), false);
    key.bytesWritten = 0;

    key.run(List.of(typed("HSET new 1")), true);

    assertThat(key.bytesWritten).isLessThan(key.whole().length / 3);
  }

  private static List<String> lines(String all) {
    return List.of(all.split(","));
  }

  private Command typed(String line) {
    List<String> words = List.of(BLANK.matcher(line).replaceAll(at -> fill(at.group())).split(" "));
    return new Command.Typed(
        Verb.valueOf(words.getFirst()),
        words.stream().skip(1).map(word -> word.getBytes(UTF_8)).toList(),
        random.nextLong());
  }

  private String fill(String blank) {
    int name = random.nextInt(names);
    return switch (blank) {
      case "@" -> "m".repeat(name < 3 ? 253 + name : 1) + name;
      case "#" -> "" + random.nextInt(12);
      case "~" -> (13 + random.nextDouble(0.2)) + " " + (52 + random.nextDouble(0.2));
      default -> "v".repeat(random.nextInt(40) == 0 ? 253 + random.nextInt(4) : 1 + name % 9);
    };
  }

  /** Does for one key what a replica and its store do. */
  private static final class PagedKey implements PagedRows.Source {
    final Paging paging;
    final SortedMap<Integer, byte[]> pages = new TreeMap<>();
    Item item = Item.tombstone(new byte[0], new Version(1, 1, 0));
    Patch last;
    Order order;
    int pagesRead;
    long bytesWritten;

    PagedKey(Paging paging) {
      this.paging = paging;
    }

    /** A script gets the value as one array, and returns one. */
    Commands.Applied run(List<Command> commands, boolean asScript) {
      BitSet wanted = new BitSet();
      if (last != null) {
        wanted = asScript ? all() : Commands.pagesOf(commands, pages.size(), last.length());
      }
      if (last != null && !Commands.onlyLook(commands)) {
        paging.addPagesToResize(pages.size(), last.length(), 2 * Commands.bytes(commands), wanted);
      }
      while (true) {
        Content base = read(wanted);
        pagesRead += wanted.cardinality();
        try {
          Content given = asScript ? base.withValue(base.packed().value()) : base;
          Commands.Applied applied = Commands.apply(commands, given, 0);
          if (applied.changes()) {
            var next = new Version(1, 1, item.version().step() + 2);
            store(applied.result().toItem(item.key(), next, base, paging));
          }
          return applied;
        } catch (PagesMissing missing) {
          int before = wanted.cardinality();
          wanted.or(missing.isForOrder() ? all() : missing.numbers());
          assertThat(wanted.cardinality()).isGreaterThan(before);
        }
      }
    }

    byte[] whole() {
      return read(all()).packed().value();
    }

    private BitSet all() {
      var all = new BitSet();
      all.set(0, pages.size());
      return all;
    }

    private Content read(BitSet wanted) {
      if (last == null) {
        return Content.of(item);
      }
      SortedMap<Integer, byte[]> some = new TreeMap<>();
      wanted.stream().forEach(number -> some.put(number, pages.get(number)));
      var read = new Patch(item.version(), 0, pages.size(), last.length(), last.head(), some, null);
      return Content.of(PagedRows.of(item.type(), item.version(), read, this), Item.NEVER);
    }

    private void store(Item next) {
      last = next.type().isPaged() ? Patch.decode(next.value()) : null;
      byte[] moves = last == null ? null : Paging.movesIn(next.value());
      order = moves == null || order == null ? null : order.after(List.of(moves));
      if (last == null || last.isWhole()) {
        pages.clear();
      }
      if (last != null) {
        assertThat(last.base()).isIn(Version.ABSENT, item.version());
        pages.putAll(last.pages());
        pages.tailMap(last.pageCount()).clear();
        assertThat(pages).hasSize(last.pageCount());
        bytesWritten += next.value().length;
      }
      item = next;
    }

    @Override
    public Order order() {
      return order;
    }

    @Override
    public void keep(Order made) {
      order = made;
    }
  }
}
