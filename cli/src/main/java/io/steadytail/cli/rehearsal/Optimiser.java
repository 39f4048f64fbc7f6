package io.steadytail.cli.rehearsal;

import static java.util.stream.Collectors.joining;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;

/** The JVM's optimising compiler, whose work is most of a rehearsal's time. */
final class Optimiser {
  /** Busy only while classes load, or only in a rehearsal. */
  private static final List<String> NO_REQUEST_RUNS =
      List.of(
          "io/steadytail/cli",
          "redis/clients",
          "jdk/internal/classfile",
          "jdk/internal/loader",
          "java/lang/classfile",
          "java/util/jar",
          "java/util/zip/Zip",
          "java/lang/invoke/MethodType",
          "tools/jackson");

  private static final List<String> NO_GATEWAY_RUNS =
      Stream.of("replica", "engine", "scheduler", "server/node", "cluster")
          .map("io/steadytail/"::concat)
          .toList();

  private Optimiser() {}

  /** The quick compiler alone keeps up with real traffic. */
  static boolean exists() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return ManagementFactory.getCompilationMXBean() != null
        && jvm.getVMOption("TieredStopAtLevel").getValue().equals("4");
  }

  /** Leaves to the quick compiler, for good, the code that a real server has little use for. */
  static void focus(Cast cast, Path folder) throws IOException, JMException {
    String patterns =
        Stream.concat(
                NO_REQUEST_RUNS.stream(), cast.isGateway() ? NO_GATEWAY_RUNS.stream() : Stream.of())
            .map(start -> '"' + start + "*.*\"")
            .collect(joining(","));
    Path file = folder.resolve("directives.json");
    Files.writeString(file, "[{match: [" + patterns + "], c2: {Exclude: true}}]");
    ManagementFactory.getPlatformMBeanServer()
        .invoke(
            new ObjectName("com.sun.management:type=DiagnosticCommand"),
            "compilerDirectivesAdd",
            new Object[] {new String[] {'"' + file.toString() + '"'}},
            new String[] {String[].class.getName()});
  }
}
