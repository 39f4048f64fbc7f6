package io.steadytail.engine.files;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.core.disk.Completion;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.ThreadLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real kernel declines a read only when its queues are full, so this one is played. */
@EnabledOnOs(OS.LINUX)
class RingTest {
  private static final int EIO = 5;
  private static final int BLOCK = 4096;

  @TempDir Path folder;
  @AutoClose final ThreadLoop loop = new ThreadLoop();
  @AutoClose final IoThreads threads = new IoThreads(loop, "test");

  @ParameterizedTest
  @ValueSource(ints = {Linux.EAGAIN, Linux.EINTR})
  void aReadThatTheKernelDeclinesIsNoErrorOfTheDisk(int error) throws IOException {
    var kernel = new Kernel(error);
    ChannelFile file = open(kernel);
    MemorySegment buffer = Arena.ofAuto().allocate(BLOCK, BLOCK);
    // More than the ring has slots, so a slot that was not given back would show.
    for (int i = 0; i < 300; i++) {
      buffer.fill((byte) 0);
      assertThat(read(file, buffer)).isEqualTo(BLOCK);
      assertThat(buffer.toArray(JAVA_BYTE)).containsOnly(7);
    }
    assertThat(loop.call(() -> kernel.taken)).isEqualTo(300);
  }

  @Test
  void anyOtherErrorReachesTheReader() throws IOException {
    ChannelFile file = open(new Kernel(EIO));
    assertThatThrownBy(() -> read(file, Arena.ofAuto().allocate(BLOCK, BLOCK)))
        .hasCauseInstanceOf(IOException.class);
  }

  @Test
  void aReadThatEndsEarlyIsNotTakenForTheEndOfTheFile() throws IOException {
    ChannelFile file = open(new Kernel(-512));
    MemorySegment buffer = Arena.ofAuto().allocate(BLOCK, BLOCK);

    assertThat(read(file, buffer)).isEqualTo(BLOCK);
    assertThat(buffer.toArray(JAVA_BYTE)).containsOnly(7);
  }

  /** A deleted run is freed in steps, perhaps while the scrub still reads it. */
  @Test
  void aFileThatHasShrunkIsNoErrorOfTheDisk() throws IOException {
    ChannelFile file = open(new Kernel(0));
    Files.write(folder.resolve("log-1"), new byte[0]);

    assertThat(read(file, Arena.ofAuto().allocate(BLOCK, BLOCK))).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 16})
  void aKernelThatIsShortOfMemoryOrBusyIsAskedAgain(int refusal) throws IOException {
    var kernel = new Kernel(-BLOCK);
    kernel.refusal = refusal;

    assertThat(read(open(kernel), Arena.ofAuto().allocate(BLOCK, BLOCK))).isEqualTo(BLOCK);
  }

  private int read(ChannelFile file, MemorySegment into) {
    return loop.await((Completion<Integer> done) -> file.read(0, into, Work.FOREGROUND, done));
  }

  private ChannelFile open(Kernel kernel) throws IOException {
    byte[] sevens = new byte[BLOCK];
    Arrays.fill(sevens, (byte) 7);
    Path path = Files.write(folder.resolve("log-1"), sevens);
    var handles = new Handles(threads, () -> 8);
    var context = new ChannelFile.Context(threads, handles, handles);
    var channel = new Handle<>(null, () -> FileChannel.open(path));
    return new ChannelFile(context, path, channel, loop.call(kernel::newRing));
  }

  /**
   * Turns down every other call to submit, and ends each request with one error, or minus a count.
   */
  private final class Kernel extends Linux {
    private static final int HEAD_AT = 4;
    private static final int TAIL_AT = 8;
    private static final int RESULTS_AT = 64;
    private static final int ORDER_AT = 8192;
    private static final int SLOTS = 256;

    private final MemorySegment queues = Arena.ofAuto().allocate(16_384, Long.BYTES);
    private final MemorySegment requests = Arena.ofAuto().allocate(SLOTS * 64, Long.BYTES);
    private final int error;
    private Runnable whenReadable;
    private int refusal = EAGAIN;
    private int calls;
    private int taken;

    Kernel(int error) {
      this.error = error;
    }

    Ring newRing() {
      try {
        return new Ring(
            loop,
            this,
            (_, task) -> {
              whenReadable = task;
              return () -> {};
            });
      } catch (IOException cause) {
        throw new UncheckedIOException(cause);
      }
    }

    @Override
    int setUpRing(int entries, MemorySegment parameters) {
      parameters.set(JAVA_INT, 4, SLOTS);
      parameters.set(JAVA_INT, 64, ORDER_AT);
      parameters.set(JAVA_INT, 80, HEAD_AT);
      parameters.set(JAVA_INT, 84, TAIL_AT);
      parameters.set(JAVA_INT, 100, RESULTS_AT);
      return -1;
    }

    @Override
    MemorySegment map(int descriptor, long offset, long bytes) {
      return offset == 0 ? queues : requests;
    }

    @Override
    int enterRing(int ring, int toSubmit) {
      if (calls++ % 2 == 0) {
        return -refusal;
      }
      for (int i = 0; i < toSubmit; i++) {
        long slot = taken++ % SLOTS;
        queues.set(JAVA_LONG, RESULTS_AT + 16 * slot, requests.get(JAVA_LONG, 64 * slot + 32));
        queues.set(JAVA_INT, RESULTS_AT + 16 * slot + 8, -error);
      }
      queues.set(JAVA_INT, TAIL_AT, taken);
      loop.execute(whenReadable);
      return toSubmit;
    }
  }
}
