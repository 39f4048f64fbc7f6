package io.steadytail.faults.history;

/**
 * One command of a {@link Call}. Values are short texts, and those that a verb doesn't use are
 * empty.
 *
 * @param ttlMillis the life that it gives the key, or 0 for an endless one
 */
public record Step(Verb verb, String value, String expected, long ttlMillis) {
  public static final Step GET = new Step(Verb.GET, "", "", 0);

  public static final String ABSENT = "nil";
  public static final String GARBLED = "?";
  public static final String YES = "yes";
  public static final String NO = "no";

  /** What a reply holds. */
  public enum Shows {
    /** Always {@link #YES}. The count from DEL is not atomic, so it is left out. */
    NOTHING,
    WHETHER_DONE,
    VALUE_FOUND,
    NEW_LENGTH,
    SUM
  }

  public enum Verb {
    GET(Shows.VALUE_FOUND),
    SET(Shows.NOTHING),
    DEL(Shows.NOTHING),
    SET_NX(Shows.WHETHER_DONE),
    SET_XX(Shows.WHETHER_DONE),
    SET_XX_KEEPTTL(Shows.WHETHER_DONE),
    SET_IFEQ(Shows.WHETHER_DONE),
    SET_GET(Shows.VALUE_FOUND),
    GETDEL(Shows.VALUE_FOUND),
    DELIFEQ(Shows.WHETHER_DONE),
    APPEND(Shows.NEW_LENGTH),
    INCRBY(Shows.SUM),
    EXPIRE(Shows.WHETHER_DONE),
    EXPIRE_NX(Shows.WHETHER_DONE),
    PERSIST(Shows.WHETHER_DONE),
    GETEX(Shows.VALUE_FOUND);

    private final Shows shows;

    Verb(Shows shows) {
      this.shows = shows;
    }

    public Shows shows() {
      return shows;
    }

    public boolean isPlain() {
      return this == GET || this == SET || this == DEL;
    }
  }

  @Override
  public String toString() {
    return verb + ":" + value + ":" + expected + ":" + ttlMillis;
  }

  static Step parse(String text) {
    String[] fields = text.split(":", -1);
    return new Step(Verb.valueOf(fields[0]), fields[1], fields[2], Long.parseLong(fields[3]));
  }
}
