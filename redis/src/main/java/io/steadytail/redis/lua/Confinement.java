package io.steadytail.redis.lua;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.steadytail.redis.script.WorkerMemory;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The limits that the kernel holds this process to. The sandbox stops most scripts sooner, but it
 * can't see inside one step of Lua, such as a pattern's search.
 */
final class Confinement {
  private static final long CPU_MICROS = 500_000;
  private static final int NICENESS = 5;

  private static final int RLIMIT_FSIZE = 1;
  private static final int RLIMIT_DATA = 2;
  private static final int RLIMIT_CORE = 4;
  private static final int RLIMIT_NOFILE = 7;
  private static final int ITIMER_PROF = 2;
  private static final int[] HUP_INT_TERM = {1, 2, 15};
  private static final long SIG_IGN = 1;

  private final Native libc = new Native(Linker.nativeLinker().defaultLookup());
  private final MethodHandle setTimer =
      libc.function("setitimer", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

  /** A {@code struct itimerval}: the interval and then the value, in seconds and microseconds. */
  private final MemorySegment timer = Arena.global().allocate(JAVA_LONG, 4);

  /** From now on the calling thread gives way to a server's. */
  void enter() throws IOException {
    try {
      var _ = libc.function("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT)).invoke(NICENESS);
    } catch (Throwable cause) {
      throw Native.unexpected(cause);
    }
    for (int signal : HUP_INT_TERM) {
      call("signal", signal, SIG_IGN); // A server that gets these with it has commands to finish.
    }
    if (System.getProperty("os.name").equals("Linux")) {
      // If memory runs out all the same, the kernel should end this process and not its server.
      // That is only a hint, which a sandbox need not take.
      Path score = Path.of("/proc/self/oom_score_adj");
      if (Files.isWritable(score)) {
        Files.writeString(score, "1000");
      }
      limit(RLIMIT_DATA, dataBytes() + WorkerMemory.LUA_BYTES);
      limit(RLIMIT_FSIZE, 0);
      limit(RLIMIT_CORE, 0);
      forbidOpening();
    }
  }

  /**
   * No file or socket can be opened afterwards, unless classes lie in folders, as in unit tests.
   */
  private void forbidOpening() {
    String[] classPath = System.getProperty("java.class.path").split(File.pathSeparator, -1);
    if (Arrays.stream(classPath).allMatch(entry -> entry.endsWith(".jar"))) {
      var _ = ClassLoader.getSystemResource("nothing"); // The search opens every jar for good.
      limit(RLIMIT_NOFILE, 0);
    }
  }

  /** What counts towards {@code RLIMIT_DATA} so far. Much of it, such as stacks, is never used. */
  private static long dataBytes() throws IOException {
    String status = Files.readString(Path.of("/proc/self/status"));
    MatchResult kib =
        Pattern.compile("VmData:\\s*(\\d+)").matcher(status).results().findFirst().orElseThrow();
    return Long.parseLong(kib.group(1)) << 10;
  }

  /** It fails only where the limit is lower already. */
  private void limit(int resource, long most) {
    call("setrlimit", resource, Arena.global().allocateFrom(JAVA_LONG, most, most).address());
  }

  private void call(String function, int first, long second) {
    var signature = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG);
    try {
      var _ = (int) libc.function(function, signature).invokeExact(first, second);
    } catch (Throwable cause) {
      throw Native.unexpected(cause);
    }
  }

  /** The process ends unless this is called again, or {@link #stopClock}, within the CPU time. */
  void startClock() {
    setClock(CPU_MICROS);
  }

  void stopClock() {
    setClock(0);
  }

  private void setClock(long micros) {
    timer.setAtIndex(JAVA_LONG, 3, micros);
    try {
      var _ = (int) setTimer.invokeExact(ITIMER_PROF, timer.address(), 0L);
    } catch (Throwable cause) {
      throw Native.unexpected(cause);
    }
  }
}
