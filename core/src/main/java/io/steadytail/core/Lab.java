package io.steadytail.core;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Throwaway switches and a trace, both in mapped files that lab/rig.py sets and reads. */
public final class Lab {
  public static final int TRACE = 0;
  public static final int COMMIT = 1; // A fixed interval, in microseconds.
  public static final int NOMARK = 2; // Unsafe, and only a bound.
  public static final int NODISK = 3; // The same.
  public static final int ORDER = 4; // Replies to Redis clients go last, for so many microseconds a turn.
  public static final int SLICE = 5;
  public static final int NOHOP = 6;
  public static final int QUANTUM = 7;
  public static final int NOMETRO = 8;
  public static final int LEAD = 9;
  public static final int MORE = 10;
  public static final int E = 11;

  private static final int RECORDS = 1 << 21;
  private static final VarHandle INTS =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final String FILE = System.getenv("KNOBS");
  private static final ByteBuffer KNOBS = map(FILE, 256);
  private static final ByteBuffer EVENTS =
      map(FILE + ".trace." + ProcessHandle.current().pid(), 64 + RECORDS * 64);

  private Lab() {}

  public static int get(int knob) {
    return (int) INTS.getOpaque(KNOBS, 4 * knob);
  }

  public static boolean on(int knob) {
    return get(knob) != 0;
  }

  public static long now() {
    return on(TRACE) ? System.nanoTime() : 0;
  }

  public static void event(int type, long id) {
    event(type, id, 0, 0, 0, 0);
  }

  public static void event(int type, long id, long a, long b, long c, long d) {
    if (on(TRACE)) {
      int at = 64 + 64 * ((int) INTS.getAndAdd(EVENTS, 0, 1) & (RECORDS - 1));
      EVENTS.putLong(at, type | (long) get(TRACE) << 8);
      EVENTS.putLong(at + 8, Thread.currentThread().threadId());
      EVENTS.putLong(at + 16, System.nanoTime()).putLong(at + 24, id);
      EVENTS.putLong(at + 32, a).putLong(at + 40, b).putLong(at + 48, c).putLong(at + 56, d);
    }
  }

  public static void longTask(Runnable task, long nanos) {
    var name = ByteBuffer.allocate(32).order(ByteOrder.LITTLE_ENDIAN);
    byte[] text = task.getClass().getName().replaceAll(".*\\.|\\$\\$.*", "").getBytes(java.nio.charset.StandardCharsets.UTF_8);
    name.put(text, 0, Math.min(32, text.length));
    event(23, nanos, name.getLong(0), name.getLong(8), name.getLong(16), name.getLong(24));
  }

  private static ByteBuffer map(String name, int bytes) {
    if (FILE == null) {
      return ByteBuffer.allocateDirect(256);
    }
    try (var file =
        FileChannel.open(
            Path.of(name),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes).order(ByteOrder.LITTLE_ENDIAN);
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
  }
}
