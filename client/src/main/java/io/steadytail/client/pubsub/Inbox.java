package io.steadytail.client.pubsub;

import io.steadytail.protocol.pubsub.Topic;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What one subscriber has yet to take. The messenger fills it, and any other thread empties it. */
public final class Inbox {
  /** Redis's default for a subscriber's output. */
  static final long MAX_BYTES = 32 << 20;

  private static final int ENTRY_BYTES = 32;

  public sealed interface Entry {}

  /** A task that its owner is to run between two messages. */
  public record Mark(Runnable task) implements Entry {}

  /**
   * @param topic the channel, or the pattern that matched it
   */
  public record Delivery(Topic topic, Parcel parcel) implements Entry {}

  /** A message, which all of a process's subscribers share. Nobody may change its arrays. */
  public static final class Parcel {
    private final Topic channel;
    private final byte[] payload;
    private final AtomicInteger holders = new AtomicInteger();

    Parcel(Topic channel, byte[] payload) {
      this.channel = channel;
      this.payload = payload;
    }

    public byte[] channel() {
      return channel.name();
    }

    public byte[] payload() {
      return payload;
    }

    private int bytes() {
      return 96 + channel.name().length + payload.length;
    }
  }

  private final AtomicLong allBytes;
  private final Runnable onNews;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>(2);

  /** The messages of a subscription that has yet to be confirmed. */
  private final List<Delivery> early = new ArrayList<>(0);

  private long bytes;
  private volatile @Nullable String ending;

  Inbox(AtomicLong allBytes, Runnable onNews) {
    this.allBytes = allBytes;
    this.onNews = onNews;
  }

  public synchronized @Nullable Entry poll() {
    Entry entry = entries.poll();
    if (entry instanceof Delivery delivery) {
      release(delivery);
    }
    return entry;
  }

  public synchronized boolean isEmpty() {
    return entries.isEmpty();
  }

  public synchronized long bytes() {
    return bytes;
  }

  /** Why it gets no more messages, if so. */
  public @Nullable String ending() {
    return ending;
  }

  public void mark(Runnable task) {
    add(new Mark(task));
  }

  void deliver(Delivery delivery, boolean isEarly) {
    synchronized (this) {
      Parcel parcel = delivery.parcel;
      bytes += ENTRY_BYTES + parcel.bytes();
      allBytes.addAndGet(
          ENTRY_BYTES + (parcel.holders.getAndIncrement() == 0 ? parcel.bytes() : 0));
      if (isEarly) {
        early.add(delivery);
        return;
      }
    }
    add(delivery);
  }

  /** The subscription has been confirmed, or else refused. */
  synchronized void endEarly(boolean keep) {
    early.forEach(keep ? this::add : this::release);
    early.clear();
  }

  void end(String why) {
    synchronized (this) {
      ending = why;
      endEarly(false);
      while (!entries.isEmpty()) {
        var unused = poll();
      }
    }
    onNews.run();
  }

  private void add(Entry entry) {
    boolean wasEmpty;
    synchronized (this) {
      wasEmpty = entries.isEmpty();
      entries.add(entry);
    }
    if (wasEmpty) {
      onNews.run();
    }
  }

  private void release(Delivery delivery) {
    Parcel parcel = delivery.parcel;
    bytes -= ENTRY_BYTES + parcel.bytes();
    allBytes.addAndGet(-ENTRY_BYTES - (parcel.holders.decrementAndGet() == 0 ? parcel.bytes() : 0));
  }
}
