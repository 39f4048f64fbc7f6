package io.steadytail.engine.index;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes the chunks of all partitions, and finds the one that holds an entry. */
final class Chunks {
  private final Pages pages;
  private @Nullable Chunk[] byPage = new Chunk[0];

  Chunks(Pages pages) {
    this.pages = pages;
  }

  Chunk allocate(long firstSequence) {
    var chunk = new Chunk(pages.allocate(), firstSequence);
    int page = chunk.page / Pages.REFS;
    if (page >= byPage.length) {
      byPage = Arrays.copyOf(byPage, page + page / 2 + 8);
    }
    byPage[page] = chunk;
    return chunk;
  }

  Chunk holding(int ref) {
    return Objects.requireNonNull(byPage[ref / Pages.REFS]);
  }

  void free(Chunk chunk) {
    byPage[chunk.page / Pages.REFS] = null;
    pages.free(chunk.page);
  }
}
