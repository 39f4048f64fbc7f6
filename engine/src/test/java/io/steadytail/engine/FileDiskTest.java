package io.steadytail.engine;

import static io.steadytail.engine.StoreRig.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.Version;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.disk.DiskFile;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.files.FileDisk;
import io.steadytail.testkit.UnlimitedPacer;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FileDiskTest {
  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");
  private static final int KEYS = 3000;

  enum Mode {
    BUFFERED,
    DIRECT,
    RING
  }

  @TempDir Path folder;
  @AutoClose final ThreadLoop loop = new ThreadLoop();

  @ParameterizedTest
  @EnumSource
  void truncatingKeepsTheStartOfAFile(Mode mode) throws IOException {
    byte[] bytes = StoreRig.value(1, 16_384);
    Path path = Files.write(folder.resolve("long"), bytes);
    try (var disk = disk(mode, folder)) {
      DiskFile file = loop.await(done -> disk.open("long", done));
      boolean _ = loop.await(done -> file.truncate(4096, Work.COMPACTION, done));
      assertThat(file.sizeBytes()).isEqualTo(4096);
      assertThat(path).hasBinaryContent(Arrays.copyOf(bytes, 4096));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCommitWritesItsBatchAndItsMark(Mode mode) {
    byte[] bytes = StoreRig.value(1, 12_288);
    try (var disk = disk(mode, folder)) {
      DiskFile file = loop.await(done -> disk.open("log", done));
      MemorySegment all = Arena.ofAuto().allocate(bytes.length, disk.alignmentBytes());
      all.copyFrom(MemorySegment.ofArray(bytes));
      boolean _ =
          loop.await(
              done ->
                  file.commit(
                      4096, all.asSlice(4096), 0, all.asSlice(0, 4096), Work.FOREGROUND, done));
      assertThat(file.sizeBytes()).isEqualTo(bytes.length);
      assertThat(folder.resolve("log")).hasBinaryContent(bytes);
    }
  }

  @ParameterizedTest
  @EnumSource
  void readsStopAtTheEndOfAFileOfAnyLength(Mode mode) throws IOException {
    Files.write(folder.resolve("short"), StoreRig.value(1, 5000));
    try (var disk = disk(mode, folder)) {
      DiskFile file = loop.await(done -> disk.open("short", done));
      MemorySegment buffer = Arena.ofAuto().allocate(16_384, disk.alignmentBytes());
      int first = loop.await(done -> file.read(0, buffer, Work.FOREGROUND, done));
      int past = loop.await(done -> file.read(8192, buffer, Work.SCRUB, done));
      assertThat(List.of(first, past)).containsExactly(5000, 0);
      int unit = Math.min(file.readUnitBytes(), disk.alignmentBytes());
      int one =
          loop.await(
              done -> file.read(4096 - unit, buffer.asSlice(0, unit), Work.FOREGROUND, done));
      assertThat(buffer.asSlice(0, one).toArray(ValueLayout.JAVA_BYTE))
          .isEqualTo(Arrays.copyOfRange(StoreRig.value(1, 5000), 4096 - unit, 4096));
      assertThatThrownBy(() -> loop.<Boolean>await(done -> disk.rename("none", "other", done)))
          .hasCauseInstanceOf(NoSuchFileException.class);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aStoreInANewFolderKeepsItsValuesOverARestart(Mode mode) {
    try (var disk = disk(mode, folder.resolve("node/shard-0"))) {
      LsmStore writer = open(disk);
      for (int round = 0; round < 8 * KEYS; round += 100) {
        int first = round;
        loop.await(
            done -> {
              for (int i = first; i < first + 100; i++) {
                var item = new Item(key(i), new Version(i + 1, 1, 0), Item.NEVER, value(i));
                assertThat(writer.put(i % KEYS % 5, item, Work.FOREGROUND))
                    .isEqualTo(Store.Put.ACCEPTED);
              }
              writer.whenDurable(() -> done.succeeded(true));
            });
      }
      close(writer);
    }
    try (var disk = disk(mode, folder.resolve("node/shard-0"))) {
      LsmStore reader = open(disk);
      assertThat(loop.call(reader.integrity()::hasLostKeys)).isFalse();
      for (int last = 7 * KEYS; last < 8 * KEYS; last++) {
        int i = last;
        byte[] read =
            loop.await(
                done ->
                    reader.readValue(
                        i % KEYS % 5, key(i), Work.FOREGROUND, Long.MAX_VALUE, done::succeeded));
        assertThat(read).isEqualTo(value(i));
      }
      close(reader);
    }
  }

  @ParameterizedTest
  @EnumSource
  void manyFilesNeedFewDescriptors(Mode mode) throws Exception {
    assumeTrue(Files.isDirectory(DESCRIPTORS));
    try (var disk = disk(mode, folder)) {
      disk.keepOpenAtMost(8);
      MemorySegment block = Arena.ofAuto().allocate(4096, disk.alignmentBytes());
      var files = new ArrayList<DiskFile>();
      for (int i = 0; i < 100; i++) {
        String name = "log-" + i;
        files.add(loop.await(done -> disk.open(name, done)));
      }
      for (DiskFile file : files) {
        block.fill((byte) files.indexOf(file));
        loop.<Boolean>await(done -> file.write(0, block, true, Work.FOREGROUND, done));
      }
      for (DiskFile file : files) {
        loop.<Integer>await(done -> file.read(0, block, Work.FOREGROUND, done));
        assertThat(block.get(ValueLayout.JAVA_BYTE, 4095)).isEqualTo((byte) files.indexOf(file));
      }

      for (int tries = 0; openInFolder() > 16 && tries < 3000; tries++) {
        Thread.sleep(10);
      }
      assertThat(openInFolder()).isBetween(8L, 16L);
    }
  }

  private long openInFolder() throws IOException {
    String inside = folder.toRealPath() + "/";
    long count = 0;
    for (File link : DESCRIPTORS.toFile().listFiles()) {
      count += link.getCanonicalPath().startsWith(inside) ? 1 : 0;
    }
    return count;
  }

  @Test
  void aDeletedFileLosesItsNameAtOnceAndItsBlocksSoonAfter() throws Exception {
    Path file = Files.write(folder.resolve("old"), new byte[5_000_000]);
    try (var disk = disk(Mode.BUFFERED, folder);
        var watched = FileChannel.open(file)) {
      assertThat(loop.<Boolean>await(done -> disk.delete("old", done))).isTrue();
      assertThat(loop.<Boolean>await(done -> disk.delete("old", done))).isFalse();
      Files.writeString(file, "another of that name");
      for (int tries = 0; watched.size() > 0 && tries < 3000; tries++) {
        Thread.sleep(10);
      }
      assertThat(watched.size()).isZero();
      assertThat(file).hasContent("another of that name");
    }
  }

  @Test
  void aHardLinkToADeletedFileKeepsItsBytes() throws Exception {
    Path file = Files.writeString(folder.resolve("old"), "kept");
    Path link = Files.createLink(folder.resolve("copy"), file);
    Path later = Files.write(folder.resolve("later"), new byte[1]);
    try (var disk = disk(Mode.BUFFERED, folder);
        var watched = FileChannel.open(later)) {
      loop.<Boolean>await(done -> disk.delete("old", done));
      loop.<Boolean>await(done -> disk.delete("later", done));
      // Files are freed in order.
      while (watched.size() > 0) {
        Thread.sleep(1);
      }
      assertThat(link).hasContent("kept");
    }
  }

  private FileDisk disk(Mode mode, Path path) {
    return mode == Mode.RING && System.getProperty("os.name").equals("Linux")
        ? new FileDisk(
            loop, path, true, (_, whenReadable) -> poll(whenReadable, new AtomicBoolean()))
        : new FileDisk(loop, path, mode != Mode.BUFFERED);
  }

  private Runnable poll(Runnable task, AtomicBoolean ended) {
    loop.schedule(
        100_000,
        () -> {
          if (!ended.get()) {
            task.run();
            poll(task, ended);
          }
        });
    return () -> ended.set(true);
  }

  private static byte[] key(int write) {
    return bytes("key" + write % KEYS);
  }

  private static byte[] value(int write) {
    return StoreRig.value(write, write % KEYS == 17 ? Limits.MAX_VALUE_BYTES : 1000);
  }

  private LsmStore open(Disk disk) {
    var settings = EngineSettings.defaults(1 << 20, 64 << 20);
    return loop.await(
        done ->
            LsmStore.open(loop, disk, new UnlimitedPacer(loop), settings, StoreRig.CLUSTER, done));
  }

  private void close(LsmStore store) {
    loop.await(
        done -> {
          store.close();
          done.succeeded(true);
        });
  }
}
