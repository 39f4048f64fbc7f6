package io.steadytail.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PatienceTest {
  private long now;
  private final List<String> notices = new ArrayList<>();
  private final Patience patience = new Patience(_ -> null, () -> now, notices::add);

  @Test
  void aFirstAttemptSaysWhyItFailedIfItWaitedLong() {
    failAfter(Duration.ofSeconds(1), "busy");
    failAfter(Duration.ofSeconds(10), "an earlier write");

    assertThat(notices).containsExactly("waiting: an earlier write");
  }

  private void failAfter(Duration wait, String reason) {
    var write = new CompletableFuture<Boolean>();
    var _ = patience.start(100, _ -> write.thenApply(done -> done));
    now += wait.toNanos();
    write.completeExceptionally(new IllegalStateException(reason));
  }
}
