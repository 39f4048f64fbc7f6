package io.steadytail.cli.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A play that is stuck would only cost a server its time limit, and nobody would notice. */
class PlayIT {
  @Test
  @Timeout(180)
  void aSecureNodesPlayGetsThroughEveryActAndLeavesNoThread(@TempDir Path folder) throws Exception {
    var play = new Play(new Cast(2, 0, true, true, true), () -> false, new CompletableFuture<>());

    Play.Outcome outcome = play.perform(folder, 0);

    assertThat(outcome.acts())
        .containsExactly("a founding", "a seal", "a catch-up", "a move", "a calm");
    Shell.eventually(
        () ->
            assertThat(Thread.getAllStackTraces().keySet())
                .noneMatch(thread -> thread.getName().contains("scratch")));
  }
}
