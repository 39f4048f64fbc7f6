package io.steadytail.core;

import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.jar.JarEntry;

/**
 * Initialises classes before any code is compiled.
 *
 * <p>The compiler leaves out each branch that names a class not yet initialised, and discards the
 * whole method when one is taken. Such classes are mostly those of failures, so the hottest code
 * would go back to the interpreter just when a node is lost.
 *
 * <p>Call it before starting any loop: threads that initialise classes in different orders can
 * deadlock.
 */
public final class Preload {
  private static final String SUFFIX = ".class";
  private static final Set<String> DONE = new HashSet<>();

  /** The JDK's, which were seen to discard hot code when they came late. */
  private static final List<String> RARE =
      List.of(
          "java.util.HashMap$TreeNode",
          "java.util.concurrent.ConcurrentHashMap$CounterCell",
          "java.util.concurrent.ConcurrentHashMap$TreeBin",
          "java.util.concurrent.ConcurrentHashMap$TreeNode",
          "java.util.concurrent.atomic.Striped64$Cell",
          "jdk.internal.foreign.MappedMemorySegmentImpl");

  private Preload() {}

  public static void forClient() {
    modules("core", "protocol", "transport", "client");
  }

  public static void forGateway() {
    RARE.forEach(Preload::initialise);
    forClient();
    modules("redis");
  }

  public static void forNode() {
    forGateway();
    modules("engine", "replica", "scheduler");
  }

  private static synchronized void modules(String... names) {
    String core = Preload.class.getPackageName(); // An application may have moved it.
    for (String name : names) {
      if (DONE.add(name)) {
        classesUnder(core.substring(0, core.lastIndexOf('.') + 1) + name)
            .forEach(Preload::initialise);
      }
    }
  }

  /** Those of a package and of the packages below it, if they are in a jar. */
  static List<String> classesUnder(String packageName) {
    String folder = packageName.replace('.', '/') + "/";
    URL own = Preload.class.getResource("/" + folder);
    try {
      if (own == null || !(own.openConnection() instanceof JarURLConnection jar)) {
        return List.of();
      }
      return jar.getJarFile().stream()
          .map(JarEntry::getName)
          .filter(file -> file.startsWith(folder) && file.endsWith(SUFFIX))
          .map(file -> file.substring(0, file.length() - SUFFIX.length()).replace('/', '.'))
          .toList();
    } catch (IOException unlistable) {
      return List.of(); // They load when they are needed.
    }
  }

  private static void initialise(String name) {
    try {
      Class.forName(name);
    } catch (ClassNotFoundException | LinkageError notForThisPlatform) {
      // Whoever needs it gets the error.
    }
  }
}
