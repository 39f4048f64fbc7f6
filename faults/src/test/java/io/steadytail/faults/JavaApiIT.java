package io.steadytail.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.testkit.process.Shell;
import japicmp.cmp.JApiCmpArchive;
import japicmp.cmp.JarArchiveComparator;
import japicmp.cmp.JarArchiveComparatorOptions;
import japicmp.model.JApiClass;
import japicmp.model.JApiCompatibility;
import japicmp.model.JApiField;
import japicmp.model.JApiMethod;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the types that the previous release's manual names with this build's. */
class JavaApiIT {
  private static final List<String> MANUAL =
      List.of("docs/java-client.md", "docs/reference/java-client.md", "docs/changes.md");

  @Test
  void theChangelogNamesEachCallThatNoLongerCompilesOrLinks() throws Exception {
    Path previous = Builds.previousRelease();
    Set<String> words = new HashSet<>();
    for (String page : MANUAL) {
      words.addAll(List.of(Files.readString(previous.resolve(page)).split("\\W+", -1)));
    }
    words.add("Operations"); // The manual names only the method that returns it.
    var options = new JarArchiveComparatorOptions();
    options.getIgnoreMissingClasses().setIgnoreAllMissingClasses(true);
    List<JApiClass> documented =
        new JarArchiveComparator(options)
            .compare(clientOf(previous), clientOf(Shell.HOME)).stream()
                .filter(type -> words.contains(nameOf(type).replaceFirst("\\..*", "")))
                .toList();
    assertThat(documented)
        .map(JavaApiIT::nameOf)
        .contains("SteadytailClient", "Operations", "Op", "ChangeFeed", "Command.Look");

    String newest = Files.readString(Shell.HOME.resolve("CHANGELOG.md")).split("\n## ", -1)[1];
    assertThat(documented.stream().filter(JavaApiIT::breaks).flatMap(JavaApiIT::brokenCalls))
        .filteredOn(call -> !newest.contains("`" + call + "`"))
        .as("what needs a step in the changelog")
        .isEmpty();
  }

  @Test
  void theCallbackFormScansWithoutSayingWhetherItIsToDelete() throws Throwable {
    var scan = Operations.class.getMethod("scan", long.class, int.class, long.class, Outcome.class);
    List<Object> toDelete = new ArrayList<>();
    Object store =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Operations.class},
            (_, _, arguments) -> toDelete.add(arguments[2]));
    InvocationHandler.invokeDefault(store, scan, 0L, 100, 0L, null);
    assertThat(toDelete).containsExactly(false);
  }

  private static List<JApiCmpArchive> clientOf(Path build) throws IOException {
    return Builds.jarsOf(build).stream()
        .map(Path::toFile)
        .filter(jar -> jar.getName().matches("steadytail-(client|core|protocol|transport)\\.jar"))
        .map(jar -> new JApiCmpArchive(jar, jar.getName()))
        .toList();
  }

  /** A change to a constructor, or to the type itself, goes by the type's name. */
  private static Stream<String> brokenCalls(JApiClass type) {
    List<String> members =
        Stream.concat(
                type.getMethods().stream().filter(JavaApiIT::breaks).map(JApiMethod::getName),
                type.getFields().stream().filter(JavaApiIT::breaks).map(JApiField::getName))
            .toList();
    return members.isEmpty()
        ? Stream.of(nameOf(type))
        : members.stream().map(member -> nameOf(type) + "." + member);
  }

  private static boolean breaks(JApiCompatibility change) {
    return !change.isSourceCompatible() || !change.isBinaryCompatible();
  }

  private static String nameOf(JApiClass type) {
    return type.getFullyQualifiedName().replaceFirst(".*\\.", "").replace('$', '.');
  }
}
