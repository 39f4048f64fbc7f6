package io.steadytail.redis.lua;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.SymbolLookup;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Loads Lua 5.1, as the LuaJava project builds it. Only its C functions are used, so Lua has no
 * bridge to Java.
 */
final class LuaLibrary {
  private LuaLibrary() {}

  /** A release has it unpacked, since /tmp may be full or noexec. */
  static Native load() throws IOException {
    boolean arm = System.getProperty("os.arch").equals("aarch64");
    String name = System.mapLibraryName(arm ? "lua51arm64" : "lua5164");
    for (String folder : System.getProperty("java.library.path").split(File.pathSeparator, -1)) {
      if (!folder.isEmpty() && Files.exists(Path.of(folder, name))) {
        return open(Path.of(folder, name));
      }
    }
    Path copy = Files.createTempFile("steadytail-", name);
    try (InputStream packed = ClassLoader.getSystemResourceAsStream(name)) {
      if (packed == null) {
        throw new IOException(name + " is missing");
      }
      return open(Files.write(copy, packed.readAllBytes()));
    } finally {
      Files.delete(copy);
    }
  }

  private static Native open(Path file) {
    return new Native(SymbolLookup.libraryLookup(file, Arena.global()));
  }
}
