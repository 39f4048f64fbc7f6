package io.steadytail.redis.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.redis.resp.Resp;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A process's latest slow commands, and what each waited for. It keeps no value. Thread-safe. */
public final class SlowLog {
  public static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  public static final int LENGTH = 128;

  private static final int MOST_KEYS = 30;
  private static final int MOST_WORD_BYTES = 128;
  private static final long NOTABLE_NANOS = 500_000;

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long nextId;

  /** A command whose reply is about to leave. */
  public static final class Command {
    private final Call call;
    private final long sentNanos;

    Command(Call call, long sentNanos) {
      this.call = call;
      this.sentNanos = sentNanos;
    }
  }

  /** It is put into words only when asked for, since under overload every command is slow. */
  private record Entry(
      long id,
      long wallMillis,
      String name,
      List<byte[]> keys,
      int keyCount,
      Waits waits,
      InetSocketAddress client,
      byte[] clientName) {
    Resp reply() {
      List<Resp> words = new ArrayList<>(List.of(Resp.of(name.toUpperCase(Locale.ROOT))));
      keys.forEach(key -> words.add(Resp.of(key)));
      if (keyCount > keys.size()) {
        words.add(Resp.of("... (" + (keyCount - keys.size()) + " more keys)"));
      }
      // As a last word, every client shows it. Some would choke on a seventh field.
      words.add(Resp.of(waits.text()));
      return Resp.array(
          Resp.of(id),
          Resp.of(wallMillis / 1000),
          Resp.of(waits.nanos() / 1000),
          new Resp.Array(words),
          Resp.of(client.getHostString() + ":" + client.getPort()),
          Resp.of(clientName));
    }
  }

  private record Waits(
      long turnNanos,
      long orderNanos,
      long replicasNanos,
      long repliesNanos,
      @Nullable String account) {
    long nanos() {
      return turnNanos + orderNanos + replicasNanos + repliesNanos;
    }

    String text() {
      var text = new StringJoiner("; ", "(waited ", ")");
      add(text, turnNanos, "for its turn on this server");
      add(text, orderNanos, "for earlier commands or for memory");
      add(text, replicasNanos, account == null ? "for replicas" : "for replicas: " + account);
      add(text, repliesNanos, "behind earlier replies");
      return text.toString();
    }

    private static void add(StringJoiner text, long nanos, String what) {
      if (nanos >= NOTABLE_NANOS) {
        text.add(String.format(Locale.ROOT, "%.1f ms %s", nanos / 1e6, what));
      }
    }
  }

  public void add(
      Command slow, long wallMillis, InetSocketAddress client, byte @Nullable [] clientName) {
    Call call = slow.call;
    var waits =
        new Waits(
            call.addedNanos - call.arrivedNanos,
            call.startedNanos - call.addedNanos,
            call.finishedNanos - call.startedNanos,
            slow.sentNanos - call.finishedNanos,
            call.account);
    List<byte[]> keys = new ArrayList<>();
    for (int i = 0; i < Math.min(call.keys.length, MOST_KEYS); i++) {
      keys.add(shortened(call.keys[i]));
    }
    byte[] name = clientName == null ? new byte[0] : shortened(clientName);
    synchronized (this) {
      entries.addFirst(
          new Entry(nextId++, wallMillis, call.name, keys, call.keys.length, waits, client, name));
      if (entries.size() > LENGTH) {
        entries.removeLast();
      }
    }
  }

  /** The newest first. */
  public Resp latest(long count) {
    List<Entry> latest;
    synchronized (this) {
      latest = entries.stream().limit(count).toList();
    }
    return new Resp.Array(latest.stream().map(Entry::reply).toList());
  }

  public synchronized int length() {
    return entries.size();
  }

  /** How many it has ever taken. */
  public synchronized long total() {
    return nextId;
  }

  public synchronized void reset() {
    entries.clear();
  }

  private static byte[] shortened(byte[] word) {
    if (word.length <= MOST_WORD_BYTES) {
      return word;
    }
    byte[] note = ("... (" + (word.length - MOST_WORD_BYTES) + " more bytes)").getBytes(UTF_8);
    byte[] shown = Arrays.copyOf(word, MOST_WORD_BYTES + note.length);
    System.arraycopy(note, 0, shown, MOST_WORD_BYTES, note.length);
    return shown;
  }
}
