package io.steadytail.redis.resp;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.Limits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads requests, as arrays of bulk strings or as inline lines, from bytes that arrive in any
 * pieces.
 *
 * <p>Each byte is looked at once, and memory follows the bytes that came, never the lengths that
 * were announced.
 */
public final class RequestParser {
  public static final int MAX_REQUEST_BYTES = 32 << 20;
  static final int MAX_INLINE_BYTES = 64 << 10;
  static final int MAX_ANONYMOUS_BYTES = 16 << 10;

  /** What a word costs besides its bytes, which also bounds their number. */
  private static final int WORD_OVERHEAD_BYTES = 32;

  /** A longer string is not worth skipping. Redis draws the same line. */
  private static final int MAX_SKIPPED_BYTES = 512 << 20;

  private static final int LARGE_WORD_BYTES = 256 << 10;
  private static final long INCOMPLETE = Long.MIN_VALUE;
  private static final long INVALID = Long.MIN_VALUE + 1;
  private static final byte[] NO_BYTES = {};
  private static final byte[][] NO_WORDS = {};

  private enum Expecting {
    REQUEST,
    INLINE,
    COUNT,
    DOLLAR,
    LENGTH,
    BYTES,
    CR,
    LF
  }

  private Expecting expecting = Expecting.REQUEST;
  private boolean anonymous;
  private boolean skipping;
  private int requestBytes;

  private byte[][] words = NO_WORDS;
  private int wordCount;
  private int wordsRead;

  private byte[] word = NO_BYTES;
  private int wordLength;
  private int filled;

  private long number;
  private int digits;
  private boolean negative;
  private boolean afterCr;

  /** A connection that has yet to log in may send only small requests. */
  public void setAnonymous(boolean anonymous) {
    this.anonymous = anonymous;
  }

  public boolean isBetweenRequests() {
    return expecting == Expecting.REQUEST;
  }

  /** The memory that the unfinished request takes. */
  public int heldBytes() {
    return requestBytes + word.length;
  }

  /** What it will take once the word that has begun is whole. */
  public int announcedBytes() {
    return expecting == Expecting.BYTES && !skipping ? requestBytes + wordLength : heldBytes();
  }

  /** Consumes bytes up to the end of one request. Null means that all are consumed. */
  public @Nullable Request next(ByteBuf in) {
    Request request = null;
    while (request == null && in.isReadable()) {
      request =
          switch (expecting) {
            case REQUEST -> begin(in);
            case INLINE -> readInline(in);
            case COUNT -> readCount(in);
            case DOLLAR -> readDollar(in.readByte());
            case LENGTH -> readLength(in);
            case BYTES -> readBytes(in);
            case CR -> in.readByte() == '\r' ? expect(Expecting.LF) : unterminated();
            case LF -> in.readByte() == '\n' ? endWord() : unterminated();
          };
    }
    return request;
  }

  private @Nullable Request begin(ByteBuf in) {
    if (in.getByte(in.readerIndex()) != '*') {
      return expect(Expecting.INLINE);
    }
    in.skipBytes(1);
    return expect(Expecting.COUNT);
  }

  private @Nullable Request readInline(ByteBuf in) {
    int beforeLf = in.bytesBefore((byte) '\n');
    int bytes = beforeLf < 0 ? in.readableBytes() : beforeLf;
    int limit = anonymous ? MAX_ANONYMOUS_BYTES : MAX_INLINE_BYTES;
    if (bytes > limit - filled) {
      return malformed("too big inline request");
    }
    append(in, bytes, limit);
    if (beforeLf < 0) {
      return null;
    }
    in.skipBytes(1);
    byte[][] split = InlineWords.split(word, filled);
    reset();
    if (split == null) {
      return malformed("unbalanced quotes in request");
    }
    return split.length == 0 ? null : new Request.Words(split);
  }

  private @Nullable Request readCount(ByteBuf in) {
    long count = readNumber(in);
    if (count == INCOMPLETE) {
      return null;
    } else if (count == INVALID || count > Integer.MAX_VALUE) {
      return malformed("invalid multibulk length");
    } else if (count <= 0) {
      return expect(Expecting.REQUEST);
    }
    wordCount = (int) count;
    words = new byte[Math.min(wordCount, 64)][];
    return expect(Expecting.DOLLAR);
  }

  private @Nullable Request readDollar(byte type) {
    return type == '$'
        ? expect(Expecting.LENGTH)
        : malformed("expected '$', got '" + (char) (type & 0xff) + "'");
  }

  private @Nullable Request readLength(ByteBuf in) {
    long length = readNumber(in);
    if (length == INCOMPLETE) {
      return null;
    } else if (length < 0 || length > MAX_SKIPPED_BYTES) {
      return malformed("invalid bulk length");
    }
    wordLength = (int) length;
    expecting = Expecting.BYTES;
    long total = requestBytes + length + WORD_OVERHEAD_BYTES;
    if (skipping) {
      return null;
    } else if (anonymous && total > MAX_ANONYMOUS_BYTES) {
      return malformed("unauthenticated bulk length");
    } else if (length > Limits.MAX_VALUE_BYTES) {
      return skipRest("ERR value of " + length + " bytes is over the limit of 4 MiB");
    } else if (total > MAX_REQUEST_BYTES) {
      return skipRest("ERR command is over the limit of 32 MiB; send fewer keys at once");
    }
    return null;
  }

  private @Nullable Request readBytes(ByteBuf in) {
    int bytes = Math.min(in.readableBytes(), wordLength - filled);
    if (skipping) {
      in.skipBytes(bytes);
      filled += bytes;
    } else {
      append(in, bytes, wordLength);
    }
    return filled == wordLength ? expect(Expecting.CR) : null;
  }

  private @Nullable Request endWord() {
    if (!skipping) {
      if (wordsRead == words.length) {
        words = Arrays.copyOf(words, Math.min(wordCount, 2 * wordsRead));
      }
      words[wordsRead] = word;
      requestBytes += wordLength + WORD_OVERHEAD_BYTES;
    }
    word = NO_BYTES;
    filled = 0;
    if (++wordsRead < wordCount) {
      return expect(Expecting.DOLLAR);
    }
    Request request = skipping ? null : new Request.Words(words);
    reset();
    return request;
  }

  /** Reads a decimal number and its line end, resuming where the last call stopped. */
  private long readNumber(ByteBuf in) {
    while (in.isReadable()) {
      byte next = in.readByte();
      if (afterCr) {
        long result = next != '\n' || digits == 0 ? INVALID : negative ? -number : number;
        number = 0;
        digits = 0;
        negative = false;
        afterCr = false;
        return result;
      } else if (next >= '0' && next <= '9' && digits < 18) {
        number = number * 10 + (next - '0');
        digits++;
      } else if (next == '\r') {
        afterCr = true;
      } else if (next == '-' && digits == 0 && !negative) {
        negative = true;
      } else {
        return INVALID;
      }
    }
    return INCOMPLETE;
  }

  private void append(ByteBuf in, int bytes, int maxLength) {
    if (filled + bytes > word.length) {
      // Large steps spare the loop the longest copies.
      long grown = (filled >= LARGE_WORD_BYTES ? 16L : 2L) * word.length;
      word = Arrays.copyOf(word, Math.clamp(grown, filled + bytes, maxLength));
    }
    in.readBytes(word, filled, bytes);
    filled += bytes;
  }

  /**
   * Gives up on the request that has begun, and frees its memory. An inline one has no length to
   * skip by, so it ends the connection.
   */
  public Request abandon(String error) {
    if (expecting == Expecting.INLINE) {
      reset();
      return new Request.Malformed(error);
    }
    word = NO_BYTES;
    return skipRest(error);
  }

  private Request skipRest(String error) {
    skipping = true;
    words = NO_WORDS;
    requestBytes = 0;
    return new Request.TooLarge(error);
  }

  private void reset() {
    expecting = Expecting.REQUEST;
    skipping = false;
    requestBytes = 0;
    words = NO_WORDS;
    wordsRead = 0;
    word = NO_BYTES;
    filled = 0;
  }

  private @Nullable Request expect(Expecting next) {
    expecting = next;
    return null;
  }

  private static Request unterminated() {
    return malformed("bulk string is longer than its length says");
  }

  private static Request malformed(String why) {
    return new Request.Malformed("ERR Protocol error: " + why);
  }
}
