package io.steadytail.redis.lua;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Content;
import io.steadytail.redis.script.Invocation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SandboxTest {
  /** Lua's clock counts the whole process, of which the script has about a tenth here. */
  private static final String SCRIPT =
      "local from = os.clock() while os.clock() < from + 0.4 do end for i = 1, 1e5 do end return 1";

  @Test
  void aScriptIsNotChargedForOtherThreadsSuchAsTheCompilers() throws Exception {
    var sandbox = new Sandbox();
    var call = new Invocation(SCRIPT.getBytes(UTF_8), 1, List.of(), Invocation.Mode.READ, false, 0);
    List<Thread> others =
        Stream.generate(() -> Thread.ofPlatform().start(SandboxTest::spin)).limit(9).toList();
    try {
      Answer answer = sandbox.run(new byte[1], call.toCommand(), Content.ABSENT, 1);

      assertThat(answer.reply()).asString(UTF_8).isEqualTo(":1\r\n");
    } finally {
      others.forEach(Thread::interrupt);
    }
  }

  private static void spin() {
    while (!Thread.interrupted()) {
      Thread.onSpinWait();
    }
  }
}
