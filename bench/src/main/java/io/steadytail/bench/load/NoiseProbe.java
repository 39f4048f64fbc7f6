package io.steadytail.bench.load;

import io.steadytail.bench.result.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Times a paced echo and a paced direct read that have nothing to do with the store, to tell the
 * machine's stalls from the store's.
 */
final class NoiseProbe implements AutoCloseable {
  private static final long PERIOD_NANOS = 10_000_000;
  private static final int BLOCK = 4096;
  private static final int BLOCKS = 256;

  private interface Step {
    void run() throws IOException;
  }

  private final FileChannel file;
  private final DatagramChannel caller;
  private final DatagramChannel echo;
  private final List<Thread> threads;

  NoiseProbe(Timeline timeline, Path folder) throws IOException {
    Path path = Files.createTempFile(folder, "probe", null);
    Files.write(path, new byte[BLOCK * BLOCKS], StandardOpenOption.SYNC);
    file = FileChannel.open(path, StandardOpenOption.READ, direct());
    Files.delete(path);
    echo = DatagramChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    caller = DatagramChannel.open().connect(echo.getLocalAddress());
    ByteBuffer block = ByteBuffer.allocateDirect(2 * BLOCK).alignedSlice(BLOCK).slice(0, BLOCK);
    ByteBuffer ping = ByteBuffer.allocateDirect(8);
    ByteBuffer pong = ByteBuffer.allocateDirect(8);
    Step read =
        () -> file.read(block.clear(), ThreadLocalRandom.current().nextLong(BLOCKS) * BLOCK);
    Step call =
        () -> {
          caller.write(ping.clear());
          caller.read(ping.clear());
        };
    Step answer =
        () -> {
          var from = echo.receive(pong.clear());
          echo.send(pong.flip(), from);
        };
    threads =
        List.of(
            repeat(paced(timeline, Kind.PROBE_DISK, read)),
            repeat(paced(timeline, Kind.PROBE_ECHO, call)),
            repeat(answer));
  }

  /** Naming this option in source draws a compiler warning that can't be suppressed. */
  private static OpenOption direct() throws IOException {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new IOException("this JDK has no direct I/O", e);
    }
  }

  /** A stall that spans seconds is charged to each of them. */
  private static Step paced(Timeline timeline, Kind kind, Step step) {
    long[] due = {System.nanoTime()};
    return () -> {
      due[0] += PERIOD_NANOS;
      if (Arrivals.sleepUntil(due[0])) {
        Tally tally = timeline.tally(timeline.secondOf(due[0]));
        tally.begin(kind);
        step.run();
        tally.succeeded(kind, due[0]);
      }
    };
  }

  private static Thread repeat(Step step) {
    return Thread.ofPlatform()
        .name("noise-probe")
        .daemon()
        .start(
            () -> {
              try {
                while (!Thread.currentThread().isInterrupted()) {
                  step.run();
                }
              } catch (IOException e) {
                if (!(e instanceof ClosedChannelException) && !Thread.interrupted()) {
                  throw new UncheckedIOException(e);
                }
              }
            });
  }

  @Override
  public void close() throws IOException {
    threads.forEach(Thread::interrupt);
    file.close();
    caller.close();
    echo.close();
  }
}
