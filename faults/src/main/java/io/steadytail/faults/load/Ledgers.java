package io.steadytail.faults.load;

import io.steadytail.core.ValueType;
import io.steadytail.faults.check.Ledger;
import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/** Clients that race on a hash, a set and a sorted set, each of which has a {@link Ledger}. */
final class Ledgers {
  private static final List<ValueType> TYPES =
      List.of(ValueType.HASH, ValueType.SET, ValueType.SORTED_SET);
  private static final int WRITES_PER_KEY = 500;

  record Book(String key, ValueType type, Ledger ledger) {}

  private final Recorder recorder;
  private final String prefix;
  private final List<Book> books = new ArrayList<>();
  private final Map<ValueType, Book> open = new EnumMap<>(ValueType.class);

  Ledgers(Recorder recorder, String prefix) {
    this.recorder = recorder;
    this.prefix = prefix + "ledger/";
  }

  boolean owns(String key) {
    return key.startsWith(prefix);
  }

  /** Returns false after a failure. */
  boolean takeTurn(LedgerWay way, SplittableRandom random) {
    Book book = bookOf(TYPES.get(random.nextInt(TYPES.size())));
    return switch (random.nextInt(3)) {
      case 0 -> read(way, book, false) >= 0;
      case 1 -> add(way, book, -1);
      default -> {
        int size = read(way, book, true);
        yield size >= 0 && add(way, book, size);
      }
    };
  }

  /** Returns the size, or -1 after a failure. */
  int read(LedgerWay way, Book book, boolean watch) {
    int leastSize = book.ledger().knownSize();
    Optional<Map<String, Integer>> found = way.read(book.key(), book.type(), watch);
    found.ifPresent(times -> book.ledger().read(leastSize, times));
    return found.map(Map::size).orElse(-1);
  }

  synchronized List<Book> books() {
    return List.copyOf(books);
  }

  String summary() {
    List<Book> all = books();
    return "checked %d writes of %d collections"
        .formatted(all.stream().mapToInt(book -> book.ledger().knownSize()).sum(), all.size());
  }

  private static boolean add(LedgerWay way, Book book, int watchedSize) {
    String name = book.ledger().begin(watchedSize);
    int size = way.add(book.key(), book.type(), name, watchedSize >= 0);
    if (size == LedgerWay.NOT_APPLIED) {
      book.ledger().notApplied(name);
    } else if (size != LedgerWay.UNKNOWN) {
      book.ledger().applied(name, size);
    }
    return size != LedgerWay.UNKNOWN;
  }

  private synchronized Book bookOf(ValueType type) {
    Book book = open.get(type);
    if (book == null || book.ledger().attempts() >= WRITES_PER_KEY) {
      String key = prefix + type.redisName() + books.size();
      book =
          new Book(
              key, type, new Ledger(what -> recorder.note(Note.Kind.BROKEN, key + ": " + what)));
      books.add(book);
      open.put(type, book);
    }
    return book;
  }
}
