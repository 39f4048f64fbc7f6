package io.steadytail.protocol.collection;

import io.steadytail.core.ValueType;
import io.steadytail.protocol.collection.Page.Row;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** {@code HSCAN}, {@code SSCAN} and {@code ZSCAN}. */
final class Scan {
  private static final Pattern CURSOR = Pattern.compile("\\+?\\d{1,20}");
  private static final int USUAL_COUNT = 10;

  /** Redis returns a collection of up to so many members at once, and programs rely on that. */
  private static final int MOST_ROWS_AT_ONCE = 512;

  private static final int MOST_BYTES_AT_ONCE = 128 << 10;

  /**
   * @param next the cursor, which is unsigned. Zero ends the scan
   */
  record Step(List<Row> rows, int next) {}

  /** Some pages that follow each other in a scan, and the cursor after them. */
  record Stretch(BitSet numbers, int next) {}

  private Scan() {}

  /**
   * A cursor is a hash with its bits reversed, as in Redis. Each page is then one range of cursors
   * however pages split and merge, so a scan meets each name that stays exactly once.
   */
  static Stretch pagesFrom(int cursor, int most, int pageCount) {
    var numbers = new BitSet();
    int next = cursor;
    for (int taken = 0; taken == 0 || (taken < most && next != 0); taken++) {
      int number = Page.numberOf(Integer.reverse(next), pageCount);
      numbers.set(number);
      next = (next | (-1 >>> Page.bitsOf(number, pageCount))) + 1;
    }
    return new Stretch(numbers, next);
  }

  static Result run(Run run) {
    if (!CURSOR.matcher(run.quoted(0)).matches()
        || new BigInteger(run.quoted(0)).bitLength() > Long.SIZE) {
      throw new Objection("ERR invalid cursor");
    }
    ValueType type = run.verb.type();
    int size = run.table().size();
    int pattern = 0;
    long count = USUAL_COUNT;
    boolean paired = type != ValueType.SET;
    for (int i = 1; i < run.count() && size > 0; i++) {
      String option = run.keyword(i);
      boolean hasOperand = i + 1 < run.count();
      if (option.equals("match") && hasOperand) {
        pattern = ++i;
      } else if (option.equals("count") && hasOperand && run.integer(i + 1) > 0) {
        count = run.integer(++i);
      } else if (option.equals("novalues") && type != ValueType.HASH) {
        throw new Objection("ERR NOVALUES option can only be used in HSCAN");
      } else if (option.equals("noscores") && type != ValueType.SORTED_SET) {
        throw new Objection("ERR NOSCORES option can only be used in ZSCAN");
      } else if (option.equals("novalues") || option.equals("noscores")) {
        paired = false;
      } else {
        throw Objection.syntax();
      }
    }
    Predicate<byte[]> wanted = pattern == 0 ? name -> true : globOf(run, run.word(pattern));
    Step step = stepOf(run, new BigInteger(run.quoted(0)).intValue(), count);
    if (pattern != 0) {
      long bytes = (long) run.table().valueBytes() * step.rows.size() / Math.max(1, size);
      run.work().add(Work.Step.ITEM, step.rows.size());
      run.work().add(Work.Step.BYTE, (run.word(pattern).length / 64 + 1L) * bytes);
    }
    var items = new Items(run);
    for (Row row : step.rows) {
      if (wanted.test(row.name())) {
        items.add(Result.of(row.name()));
        if (paired) {
          items.add(
              type == ValueType.HASH ? Result.of(row.value()) : Result.of(Scores.text(row.rank())));
        }
      }
    }
    return Result.list(Result.of(Integer.toUnsignedString(step.next)), items.as(Result.Shape.LIST));
  }

  /** Each step would read all of one array, so the first has it all, whatever the cursor. */
  private static Step stepOf(Run run, int cursor, long count) {
    Table table = run.table();
    boolean isSmall = table.size() <= MOST_ROWS_AT_ONCE && table.valueBytes() <= MOST_BYTES_AT_ONCE;
    PagedRows pages = table.pages();
    if (pages != null) {
      return isSmall ? new Step(pages.rows(), 0) : pages.scan(cursor, count);
    }
    Rows rows = run.rows();
    boolean isSorted = table.type() == ValueType.SORTED_SET;
    List<Row> all =
        IntStream.range(0, rows.count()).mapToObj(place -> rows.row(place, isSorted)).toList();
    return new Step(all, 0);
  }

  private static Glob globOf(Run run, byte[] pattern) {
    if (pattern.length > Glob.MAX_BYTES) {
      throw new OverLimit(Glob.TOO_LONG);
    }
    // Filling the pattern's tables takes a step for each of its bytes and each value of a byte.
    run.work().add(Work.Step.BYTE, 256L * pattern.length);
    return new Glob(pattern);
  }
}
