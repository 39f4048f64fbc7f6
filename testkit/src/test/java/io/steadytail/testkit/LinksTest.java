package io.steadytail.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every relative link in the documents leads to a file, and to a heading if it names one. */
class LinksTest {
  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^```.*?^```");
  private static final Pattern CODE_SPAN = Pattern.compile("`[^`\n]*`");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");
  private static final Pattern LINK = Pattern.compile("]\\(([^)#\\s]*)(?:#([^)\\s]*))?\\)");

  @Test
  void everyLinkInTheDocumentsResolves() throws IOException {
    List<String> broken = new ArrayList<>();
    for (String root : List.of("README.md", "CHANGELOG.md", "docs", "journal")) {
      try (var files = Files.walk(Shell.HOME.resolve(root))) {
        List<Path> pages = files.filter(file -> file.toString().endsWith(".md")).toList();
        assertThat(pages).as(root).isNotEmpty();
        for (Path page : pages) {
          brokenLinks(page).forEach(link -> broken.add(Shell.HOME.relativize(page) + ": " + link));
        }
      }
    }
    assertThat(broken).isEmpty();
  }

  @Test
  void aMissingFileOrHeadingIsFound(@TempDir Path dir) throws IOException {
    Files.writeString(dir.resolve("b.md"), "# It can't `store`\n## Twice\n## Twice\n");
    Path page =
        Files.writeString(
            dir.resolve("a.md"),
            """
            # Top
            [good](#top) [good](b.md#it-cant-store) [good](b.md#twice-1) [far](https://host/x#y)
            [bad](c.md) [bad](b.md#top) [bad](#comment) `[code](d.md)`
            ```
            # comment
            [code](e.md)
            ```
            """);

    assertThat(brokenLinks(page)).containsExactly("](c.md)", "](b.md#top)", "](#comment)");
  }

  private static List<String> brokenLinks(Path page) throws IOException {
    List<String> broken = new ArrayList<>();
    var link = LINK.matcher(CODE_SPAN.matcher(prose(page)).replaceAll(""));
    while (link.find()) {
      String file = link.group(1);
      String anchor = link.group(2);
      if (file.contains(":")) {
        continue;
      }
      Path target = file.isEmpty() ? page : page.resolveSibling(file);
      if (!Files.exists(target) || (anchor != null && !anchors(target).contains(anchor))) {
        broken.add(link.group());
      }
    }
    return broken;
  }

  /** As GitHub makes them, which numbers a heading that repeats. */
  private static Set<String> anchors(Path page) throws IOException {
    Set<String> anchors = new HashSet<>();
    var heading = HEADING.matcher(prose(page));
    while (heading.find()) {
      String text = LINK.matcher(heading.group(1)).replaceAll("").toLowerCase(Locale.ROOT);
      String anchor = text.replaceAll("(?U)[^\\w -]", "").replace(' ', '-');
      String unique = anchor;
      for (int repeat = 1; !anchors.add(unique); repeat++) {
        unique = anchor + "-" + repeat;
      }
    }
    return anchors;
  }

  private static String prose(Path page) throws IOException {
    return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
  }
}
