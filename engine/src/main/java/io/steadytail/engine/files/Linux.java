package io.steadytail.engine.files;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.Collections;

/** The system calls that the JDK doesn't offer, for Linux on x86-64 and ARM64. */
class Linux {
  static final int EINTR = 4;
  static final int EAGAIN = 11;
  static final int ENOMEM = 12;
  static final int EBUSY = 16;

  private static final boolean X86 = System.getProperty("os.arch").equals("amd64");
  private static final long OPENAT = X86 ? 257 : 56;
  private static final long CLOSE = X86 ? 3 : 57;
  private static final long MMAP = X86 ? 9 : 222;
  private static final long MUNMAP = X86 ? 11 : 215;
  private static final long PREAD = X86 ? 17 : 67;
  private static final long IOCTL = X86 ? 16 : 29;
  private static final long STATX = X86 ? 332 : 291;
  private static final long IO_URING_SETUP = 425;
  private static final long IO_URING_ENTER = 426;
  private static final long AT_FDCWD = -100;
  private static final long AT_EMPTY_PATH = 0x1000;
  private static final int STATX_DIOALIGN = 0x2000;
  private static final int STATX_BYTES = 256;
  private static final int STATX_DIO_OFFSET_ALIGN_AT = 156;
  private static final long O_RDONLY = 0;
  private static final long O_DIRECT = X86 ? 0x4000 : 0x10000;
  private static final long O_CLOEXEC = 0x80000;
  private static final long FS_IOC_GETFLAGS = 0x80086601L;
  private static final long FS_IOC_SETFLAGS = 0x40086602L;
  private static final int FS_NOCOW_FL = 0x800000;
  private static final long PROT_READ_WRITE = 3;
  private static final long MAP_SHARED_POPULATE = 0x8001;

  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(
                  JAVA_LONG, Collections.nCopies(7, JAVA_LONG).toArray(MemoryLayout[]::new)),
              Linker.Option.captureCallState("errno"),
              Linker.Option.firstVariadicArg(1));
  private static final MethodHandle STRERROR =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("strerror"),
              FunctionDescriptor.of(ADDRESS, JAVA_INT));

  /** Receives errno, so an instance serves one thread at a time. */
  private final MemorySegment state = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());

  int openDirect(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(file.toString()).address();
      return (int) checked(call(OPENAT, AT_FDCWD, name, O_RDONLY | O_DIRECT | O_CLOEXEC, 0, 0, 0));
    }
  }

  /** Has the files that are made in a folder from now on overwritten in place, as chattr +C. */
  void forbidCopyOnWrite(Path folder) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(folder.toString()).address();
      int descriptor = (int) checked(call(OPENAT, AT_FDCWD, name, O_RDONLY | O_CLOEXEC, 0, 0, 0));
      try {
        MemorySegment flags = arena.allocate(JAVA_LONG);
        checked(call(IOCTL, descriptor, FS_IOC_GETFLAGS, flags.address(), 0, 0, 0));
        flags.set(JAVA_INT, 0, flags.get(JAVA_INT, 0) | FS_NOCOW_FL);
        checked(call(IOCTL, descriptor, FS_IOC_SETFLAGS, flags.address(), 0, 0, 0));
      } finally {
        close(descriptor);
      }
    }
  }

  /** The least that direct I/O can read of a file. Kernels before 6.1 don't tell. */
  int directUnitBytes(int descriptor, int ifUntold) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
      long noName = arena.allocateFrom("").address();
      call(STATX, descriptor, noName, AT_EMPTY_PATH, STATX_DIOALIGN, status.address(), 0);
      int unit = status.get(JAVA_INT, STATX_DIO_OFFSET_ALIGN_AT);
      return unit == 0 ? ifUntold : unit;
    }
  }

  int read(int descriptor, long offset, MemorySegment into) throws IOException {
    try {
      return (int) checked(call(PREAD, descriptor, into.address(), into.byteSize(), offset, 0, 0));
    } finally {
      Reference.reachabilityFence(into);
    }
  }

  void close(int descriptor) {
    call(CLOSE, descriptor, 0, 0, 0, 0, 0);
  }

  int setUpRing(int entries, MemorySegment parameters) throws IOException {
    return (int) checked(call(IO_URING_SETUP, entries, parameters.address(), 0, 0, 0, 0));
  }

  /** Returns how many it submitted, or minus the error's number. */
  int enterRing(int ring, int toSubmit) {
    return (int) call(IO_URING_ENTER, ring, toSubmit, 0, 0, 0, 0);
  }

  MemorySegment map(int descriptor, long offset, long bytes) throws IOException {
    long address =
        checked(call(MMAP, 0, bytes, PROT_READ_WRITE, MAP_SHARED_POPULATE, descriptor, offset));
    return MemorySegment.ofAddress(address).reinterpret(bytes);
  }

  void unmap(MemorySegment mapped) {
    call(MUNMAP, mapped.address(), mapped.byteSize(), 0, 0, 0, 0);
  }

  static IOException error(int number) {
    try {
      var text = (MemorySegment) STRERROR.invokeExact(number);
      return new IOException(text.reinterpret(Integer.MAX_VALUE).getString(0));
    } catch (Throwable impossible) {
      throw new LinkageError("strerror", impossible);
    }
  }

  private static long checked(long result) throws IOException {
    if (result < 0) {
      throw error((int) -result);
    }
    return result;
  }

  private long call(long number, long a, long b, long c, long d, long e, long f) {
    try {
      long result = (long) SYSCALL.invokeExact(state, number, a, b, c, d, e, f);
      return result == -1 ? -state.get(JAVA_INT, 0) : result;
    } catch (Throwable impossible) {
      throw new LinkageError("syscall", impossible);
    }
  }
}
