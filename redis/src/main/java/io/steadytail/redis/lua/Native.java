package io.steadytail.redis.lua;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;

/** Finds C functions. */
record Native(SymbolLookup library) {
  MethodHandle function(String name, FunctionDescriptor signature) {
    return Linker.nativeLinker().downcallHandle(library.findOrThrow(name), signature);
  }

  static AssertionError unexpected(Throwable cause) {
    return new AssertionError("a downcall throws nothing", cause);
  }
}
