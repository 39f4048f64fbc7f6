package io.steadytail.redis.lua;

import static java.lang.foreign.FunctionDescriptor.ofVoid;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A Lua 5.1 interpreter, through its C API. Only strings and numbers cross, as {@code byte[]} and
 * {@code Double}. It belongs to one thread.
 */
final class LuaState {
  /** Pointers cross as numbers, which take the least time to link and to pass. */
  private static final ValueLayout POINTER = JAVA_LONG;

  /** Neither io nor package. The sandbox keeps debug to itself, and all of os but its clock. */
  private static final List<String> LIBRARIES =
      List.of("base", "table", "string", "math", "os", "debug");

  /** See sandbox.lua. The C library maps a block of this size by itself, outside its heap. */
  private static final long BALLAST_BYTES = 32 << 20;

  private static final int NUMBER = 3;
  private static final int STRING = 4;
  private static final int FUNCTION = 6;

  private final Native lua;
  private final Function<List<Object>, Object> host;
  private final MethodHandle newState;
  private final MethodHandle close;
  private final MethodHandle loadBuffer;
  private final MethodHandle protectedCall;
  private final MethodHandle getTop;
  private final MethodHandle setTop;
  private final MethodHandle type;
  private final MethodHandle toNumber;
  private final MethodHandle toBytes;
  private final MethodHandle pushNumber;
  private final MethodHandle pushBytes;
  private final MethodHandle pushValue;
  private final MethodHandle pushClosure;
  private final MethodHandle setUpvalue;
  private final MethodHandle newBlock;
  private final MemorySegment memory = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private final MemorySegment length = Arena.global().allocate(JAVA_LONG);
  private final long hostFunction;
  private long state;

  /** {@code host} answers the calls that Lua makes. */
  LuaState(Native lua, Function<List<Object>, Object> host) throws ReflectiveOperationException {
    this.lua = lua;
    this.host = host;
    newState = lua.function("luaL_newstate", FunctionDescriptor.of(POINTER));
    close = lua.function("lua_close", ofVoid(POINTER));
    loadBuffer =
        lua.function(
            "luaL_loadbuffer",
            FunctionDescriptor.of(JAVA_INT, POINTER, POINTER, JAVA_LONG, POINTER));
    protectedCall =
        lua.function(
            "lua_pcall", FunctionDescriptor.of(JAVA_INT, POINTER, JAVA_INT, JAVA_INT, JAVA_INT));
    getTop = lua.function("lua_gettop", FunctionDescriptor.of(JAVA_INT, POINTER));
    setTop = lua.function("lua_settop", ofVoid(POINTER, JAVA_INT));
    type = lua.function("lua_type", FunctionDescriptor.of(JAVA_INT, POINTER, JAVA_INT));
    toNumber = lua.function("lua_tonumber", FunctionDescriptor.of(JAVA_DOUBLE, POINTER, JAVA_INT));
    toBytes =
        lua.function("lua_tolstring", FunctionDescriptor.of(POINTER, POINTER, JAVA_INT, POINTER));
    pushNumber = lua.function("lua_pushnumber", ofVoid(POINTER, JAVA_DOUBLE));
    pushBytes = lua.function("lua_pushlstring", ofVoid(POINTER, POINTER, JAVA_LONG));
    pushValue = lua.function("lua_pushvalue", ofVoid(POINTER, JAVA_INT));
    pushClosure = lua.function("lua_pushcclosure", ofVoid(POINTER, POINTER, JAVA_INT));
    setUpvalue =
        lua.function("lua_setupvalue", FunctionDescriptor.of(POINTER, POINTER, JAVA_INT, JAVA_INT));
    newBlock = lua.function("lua_newuserdata", FunctionDescriptor.of(POINTER, POINTER, JAVA_LONG));
    MethodHandle onCall =
        MethodHandles.lookup().bind(this, "onCall", MethodType.methodType(int.class, long.class));
    hostFunction =
        Linker.nativeLinker()
            .upcallStub(onCall, FunctionDescriptor.of(JAVA_INT, POINTER), Arena.global())
            .address();
  }

  /**
   * Drops all that Lua holds, and runs the first chunk. That is given the host's function, a
   * ballast with its size in KiB and the other chunks, and returns the function for {@link #call}.
   */
  void restart(List<byte[]> chunks) {
    try (var arena = Arena.ofConfined()) {
      if (state != 0) {
        close.invokeExact(state);
      }
      state = (long) newState.invokeExact();
      for (String name : LIBRARIES) {
        pushClosure.invokeExact(state, lua.library().findOrThrow("luaopen_" + name).address(), 0);
        check((int) protectedCall.invokeExact(state, 0, 0, 0));
      }
      long name = arena.allocateFrom("=sandbox").address();
      for (int i = 0; i < chunks.size(); i++) {
        MemorySegment text = arena.allocateFrom(JAVA_BYTE, chunks.get(i));
        check((int) loadBuffer.invokeExact(state, text.address(), text.byteSize(), name));
        if (i == 0) {
          pushClosure.invokeExact(state, hostFunction, 0);
          var _ = (long) newBlock.invokeExact(state, BALLAST_BYTES);
          push(state, BALLAST_BYTES >> 10);
        }
      }
      check((int) protectedCall.invokeExact(state, (int) getTop.invokeExact(state) - 1, 1, 0));
    } catch (Throwable cause) {
      throw new IllegalStateException("Lua does not start", cause);
    }
  }

  /** The string that the function returns, or null if it failed. */
  byte @Nullable [] call(Object... arguments) {
    try {
      pushValue.invokeExact(state, 1);
      for (Object argument : arguments) {
        push(state, argument);
      }
      boolean failed = (int) protectedCall.invokeExact(state, arguments.length, 1, 0) != 0;
      byte[] result = failed ? null : (byte[]) valueAt(state, -1);
      setTop.invokeExact(state, 1);
      return result;
    } catch (Throwable cause) {
      throw Native.unexpected(cause);
    }
  }

  /**
   * Lua calls this. Given a C function and a value, it makes that the function's upvalue, which Lua
   * can't do itself.
   */
  @SuppressWarnings("unused")
  private int onCall(long thread) throws Throwable {
    if ((int) type.invokeExact(thread, 1) == FUNCTION) {
      var _ = (long) setUpvalue.invokeExact(thread, 1, 1);
      return 0;
    }
    int count = (int) getTop.invokeExact(thread);
    List<Object> arguments = new ArrayList<>(count);
    for (int i = 1; i <= count; i++) {
      arguments.add(valueAt(thread, i));
    }
    push(thread, host.apply(arguments));
    return 1;
  }

  private Object valueAt(long thread, int index) throws Throwable {
    return switch ((int) type.invokeExact(thread, index)) {
      case NUMBER -> (double) toNumber.invokeExact(thread, index);
      case STRING -> {
        long start = (long) toBytes.invokeExact(thread, index, length.address());
        byte[] bytes = new byte[Math.toIntExact(length.get(JAVA_LONG, 0))];
        MemorySegment.copy(memory, JAVA_BYTE, start, bytes, 0, bytes.length);
        yield bytes;
      }
      default -> throw new IllegalStateException("only strings and numbers cross");
    };
  }

  private void push(long thread, Object value) throws Throwable {
    if (value instanceof byte[] bytes) {
      try (var arena = Arena.ofConfined()) {
        long start = arena.allocateFrom(JAVA_BYTE, bytes).address();
        pushBytes.invokeExact(thread, start, (long) bytes.length);
      }
    } else {
      pushNumber.invokeExact(thread, ((Number) value).doubleValue());
    }
  }

  private void check(int status) throws Throwable {
    if (status != 0) {
      throw new IllegalStateException(new String((byte[]) valueAt(state, -1), UTF_8));
    }
  }
}
