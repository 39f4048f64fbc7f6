package io.steadytail.transport;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Finds how long a client loop's datagrams queue, for {@link FlushSpacing}.
 *
 * <p>The kernel measures it only on connections that carry something, so a busy loop pings a few of
 * its trunks in every tick. It is the whole loop that must be busy: among sixty nodes no one trunk
 * is, just when the client's host is short of packets.
 */
final class Soundings {
  /** A quieter loop has too few requests to gather. */
  private static final int BUSY_DATAGRAMS_PER_TICK = 200;

  /** Their median ignores one slow node. */
  private static final int SOUNDED = 3;

  /** The way to one node. */
  interface Path {
    /** Fixed and random, so that the kernel's estimate settles and clients choose apart. */
    long rank();

    int datagramsInLastTick();

    int links();

    void ping();

    /** Zero if it has been too quiet to tell. */
    long recentQueueingNanos();
  }

  private List<? extends Path> sounded = List.of();
  private int linksInUse;

  void tick(Collection<? extends Path> paths) {
    int datagrams = 0;
    linksInUse = 0;
    for (Path path : paths) {
      datagrams += path.datagramsInLastTick();
      linksInUse += path.datagramsInLastTick() > 0 ? path.links() : 0;
    }
    sounded =
        datagrams < BUSY_DATAGRAMS_PER_TICK
            ? List.of()
            : paths.stream()
                .filter(path -> path.datagramsInLastTick() > 0)
                .sorted(Comparator.comparingLong(Path::rank))
                .limit(SOUNDED)
                .toList();
    sounded.forEach(Path::ping);
  }

  /** The wait, once for each link that is in use. Empty while it is unknown. */
  LongStream queueingNanos() {
    long[] heard =
        sounded.stream()
            .mapToLong(Path::recentQueueingNanos)
            .filter(nanos -> nanos > 0)
            .sorted()
            .toArray();
    return LongStream.generate(() -> heard[(heard.length - 1) / 2])
        .limit(heard.length == 0 ? 0 : linksInUse);
  }
}
