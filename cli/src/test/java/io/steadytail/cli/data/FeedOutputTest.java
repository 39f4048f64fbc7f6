package io.steadytail.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.feed.FeedEvent;
import io.steadytail.core.Version;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FeedOutputTest {
  private static final Path NO_FILE = Path.of("/dev/null");
  private static final FeedEvent EVENT = deletionOf("key");
  private static final String LINE = new String(JsonLines.of(EVENT), UTF_8);

  @TempDir Path folder;
  private final ByteArrayOutputStream pipe = new ByteArrayOutputStream();

  @Test
  void aFileThatWasCutAnywhereGetsTheNextEventOnALineOfItsOwn() throws IOException {
    for (int length = 0; length <= LINE.length(); length++) {
      String kept = LINE.substring(0, length);
      Path file = Files.writeString(folder.resolve("events"), kept);
      try (var out = Files.newOutputStream(file, APPEND)) {
        assertThat(new FeedOutput(out, file, null).print(List.of(EVENT))).isTrue();
      }

      assertThat(Files.readString(file)).isEqualTo(length == 0 ? LINE : kept.strip() + "\n" + LINE);
    }
  }

  @Test
  void aPipeGetsItsFirstLineTwiceAfterARunThatWasStopped() throws IOException {
    FeedEvent next = deletionOf("next");
    var _ = toPipe();
    toPipe().end(); // It prints nothing, so the torn line is still the last.

    assertThat(toPipe().print(List.of(EVENT, next))).isTrue();

    assertThat(pipe.toString(UTF_8)).isEqualTo(LINE + LINE + new String(JsonLines.of(next), UTF_8));
  }

  @Test
  void runsThatEndByThemselvesRepeatNothing() throws IOException {
    for (int run = 0; run < 2; run++) {
      FeedOutput output = toPipe();
      assertThat(output.print(List.of(EVENT))).isTrue();
      output.end();
    }

    assertThat(pipe.toString(UTF_8)).isEqualTo(LINE + LINE);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void everyWriteEndsWithALine() throws IOException {
    List<String> writes = new ArrayList<>();
    var out =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int from, int length) {
            writes.add(new String(bytes, from, length, UTF_8));
          }
        };
    var events = IntStream.range(0, 200).mapToObj(i -> deletionOf("k".repeat(i * 50))).toList();

    assertThat(new FeedOutput(out, NO_FILE, null).print(events)).isTrue();

    assertThat(writes).allMatch(write -> write.endsWith("\n"));
    assertThat(String.join("", writes)).hasLineCount(events.size());
  }

  @Test
  void aStopWaitsForTheLineThatIsBeingPrintedAndLetsNoOtherBegin() throws Exception {
    var began = new Semaphore(0);
    var mayGoOn = new Semaphore(0);
    var slow =
        new OutputStream() {
          @Override
          public void write(int each) {
            pipe.write(each);
            if (pipe.size() == 1) {
              began.release();
              mayGoOn.acquireUninterruptibly();
            }
          }
        };
    var output = new FeedOutput(slow, NO_FILE, null);
    Thread printer = Thread.ofPlatform().daemon().start(() -> output.print(List.of(EVENT)));
    began.acquire();

    Thread stop = Thread.ofPlatform().daemon().start(output::stop);
    while (stop.isAlive() && stop.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    assertThat(stop.isAlive()).as("the stop waits").isTrue();
    mayGoOn.release();
    stop.join();
    printer.join();

    assertThat(output.print(List.of(EVENT))).isFalse();
    assertThat(pipe.toString(UTF_8)).isEqualTo(LINE);
  }

  private FeedOutput toPipe() throws IOException {
    return new FeedOutput(pipe, NO_FILE, folder.resolve("cursor"));
  }

  private static FeedEvent deletionOf(String key) {
    return new FeedEvent.Delete(0, key.getBytes(UTF_8), new Version(1, 1, 0));
  }
}
